package rpc

import (
	"context"
	"time"
)

type lullKey struct{}

// WithLull returns a context for which Lull calls lull.
func WithLull(ctx context.Context, lull func() time.Duration) context.Context {
	return context.WithValue(ctx, lullKey{}, lull)
}

// Lull returns how long ago bytes of some answer last came by the connection of a call, or Forever if none are known of.
func Lull(ctx context.Context) time.Duration {
	if lull, ok := ctx.Value(lullKey{}).(func() time.Duration); ok {
		return lull()
	}
	return Forever
}
