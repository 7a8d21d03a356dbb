package content

import "context"

type urgentKey struct{}

// Urgently returns a context for calls that somebody waits for by the millisecond. A Store may spend spare requests
// on them.
func Urgently(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

// IsUrgent reports whether a call is one of those.
func IsUrgent(ctx context.Context) bool { return ctx.Value(urgentKey{}) != nil }
