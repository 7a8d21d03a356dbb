package ledger

import (
	"context"
	"time"
)

const (
	// scrubInterval finds rot long before a second copy is likely to have any.
	scrubInterval = 6 * time.Hour
	// A scrub rests after every scrubBurst keys, and so takes a small part of one core.
	scrubBurst = 10_000
	scrubRest  = 20 * time.Millisecond
)

// scrub reads the store whenever the replica suspects it, and now and then besides.
func (l *Ledger) scrub(ctx context.Context) {
	keys := 0
	pace := func() error {
		if keys++; keys%scrubBurst != 0 {
			return nil
		}
		time.Sleep(scrubRest)
		return ctx.Err()
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.suspect:
		case <-time.After(scrubInterval):
		}
		_ = l.replica.Scrub(pace) // the replica's next flush acts on damage
	}
}
