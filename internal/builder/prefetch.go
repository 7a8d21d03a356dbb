package builder

import (
	"context"
	"log/slog"

	"github.com/quarrylabs/quarry/internal/wire"
)

// maxPrefetches bounds those under way. Further ones are dropped, since they are only advice.
const maxPrefetches = 64

// prefetch starts on the leader's advice, with b.mu held. ctx ends with the stream that brought it.
func (b *builder) prefetch(ctx context.Context, prefetches []*wire.Prefetch) {
	for _, prefetch := range prefetches {
		r := b.runner
		if r == nil || b.prefetching >= maxPrefetches {
			b.table.Prefetched(prefetch.GetSerial())
			continue
		}
		b.prefetching++
		r.jobs.Go(func() {
			if err := r.Prefetch(ctx, wire.ToMounts(prefetch.GetInputs())); err != nil {
				slog.Debug("a prefetch failed", "error", err) // a lease will meet the error itself
			}
			b.update(func() {
				if b.prefetching--; ctx.Err() == nil {
					b.table.Prefetched(prefetch.GetSerial())
				}
			})
		})
	}
}
