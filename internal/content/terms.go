package content

import "context"

// Terms say for whom a Store keeps blobs, and for how long.
type Terms struct {
	// User is the one to whom new bytes count. If it is empty, a user's credential stands for its owner.
	User string
	// Backdate, unless it is 0, stands for the present period in stamps and marks, so that the blobs go sooner.
	// Whoever relies on them for longer must retain them.
	Backdate Period
	// Relying says that the caller will count on the blobs that Sizes finds, which therefore retains any with an
	// earlier stamp. Knowing that it was once stamped is not enough: it may have been lost, and written again backdated.
	Relying bool
}

type termsKey struct{}

// WithTerms returns a context for calls that write or retain blobs on those terms.
func WithTerms(ctx context.Context, terms Terms) context.Context {
	return context.WithValue(ctx, termsKey{}, terms)
}

// Backdated changes only the Terms' Backdate.
func Backdated(ctx context.Context, period Period) context.Context {
	terms := TermsOf(ctx)
	terms.Backdate = period
	return WithTerms(ctx, terms)
}

// Relying is Backdated that also sets Terms.Relying.
func Relying(ctx context.Context, backdate Period) context.Context {
	return WithTerms(ctx, Terms{User: TermsOf(ctx).User, Backdate: backdate, Relying: true})
}

// TermsOf returns a call's Terms, which are zero by default.
func TermsOf(ctx context.Context) Terms {
	terms, _ := ctx.Value(termsKey{}).(Terms)
	return terms
}
