package content

import "context"

type gatherKey struct{}

// Gathering returns a context for a Fetch of directories, which may then also deliver any directories below them.
func Gathering(ctx context.Context) context.Context { return context.WithValue(ctx, gatherKey{}, true) }

// IsGathering reports whether a call is one of those.
func IsGathering(ctx context.Context) bool { return ctx.Value(gatherKey{}) != nil }
