package content

import "context"

type proofKey struct{}

// AwaitingProof returns a context for calls that wait for a silent cache node, since what was presumed missing could not be made again.
func AwaitingProof(ctx context.Context) context.Context {
	return context.WithValue(WithPresumption(ctx, nil), proofKey{}, true)
}

// AwaitsProof reports whether a call is one of those.
func AwaitsProof(ctx context.Context) bool { return ctx.Value(proofKey{}) != nil }

type replacingKey struct{}

// Replacing returns a context for calls whose asker has a missing blob made or sent again. To them a copy that cannot
// be read is none, since it may never be readable again. They wait for silent nodes as other calls do.
func Replacing(ctx context.Context) context.Context {
	return context.WithValue(ctx, replacingKey{}, true)
}

// Replaces reports whether a call is one of those.
func Replaces(ctx context.Context) bool { return ctx.Value(replacingKey{}) != nil }

type readingBackKey struct{}

// ReadingBack returns a context in which Sizes counts a bucket's object only once all its bytes have just been read.
// A bucket has the only copy, and tells nobody of rot.
func ReadingBack(ctx context.Context) context.Context {
	return context.WithValue(ctx, readingBackKey{}, true)
}

// ReadsBack reports whether a call is one of those.
func ReadsBack(ctx context.Context) bool { return ctx.Value(readingBackKey{}) != nil }
