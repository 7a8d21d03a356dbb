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
			inputs := wire.ToMounts(prefetch.GetInputs())
			err := r.Prefetch(ctx, inputs)
			b.update(func() {
				if ctx.Err() == nil {
					b.table.Prefetched(prefetch.GetSerial())
				}
			})
			if err != nil {
				slog.Debug("a prefetch failed", "error", err) // a lease will meet the error itself
			} else {
				r.ReadAhead(ctx, inputs) // which the leader need not wait for, since it takes nothing from the cache
			}
			b.update(func() { b.prefetching-- })
		})
	}
}
