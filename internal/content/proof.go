package content

import "context"

type proofKey struct{}

// AwaitingProof returns a context for calls that wait for a silent cache node, since what was presumed missing could not be made again.
func AwaitingProof(ctx context.Context) context.Context {
	return context.WithValue(WithPresumption(ctx, nil), proofKey{}, true)
}

// AwaitsProof reports whether a call is one of those.
func AwaitsProof(ctx context.Context) bool { return ctx.Value(proofKey{}) != nil }
