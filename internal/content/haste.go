package content

import "context"

type hasteKey struct{}

// InHaste returns a context for calls that can be done without. They still wait for a slow cache, but only briefly for one that they do not reach.
func InHaste(ctx context.Context) context.Context { return context.WithValue(ctx, hasteKey{}, true) }

// IsInHaste reports whether a call is one of those.
func IsInHaste(ctx context.Context) bool { return ctx.Value(hasteKey{}) != nil }
