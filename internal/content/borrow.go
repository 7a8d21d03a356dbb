package content

import "context"

type borrowKey struct{}

// Borrowing returns a context for a Fetch whose receiver keeps no part of the bytes, so the Store may use them again.
func Borrowing(ctx context.Context) context.Context { return context.WithValue(ctx, borrowKey{}, true) }

// IsBorrowing reports whether a call is one of those.
func IsBorrowing(ctx context.Context) bool { return ctx.Value(borrowKey{}) != nil }
