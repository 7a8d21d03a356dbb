package builder

import (
	"context"
	"log/slog"
	"slices"
	"sync"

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
			answer := sync.OnceFunc(func() {
				b.update(func() {
					if ctx.Err() == nil {
						b.table.Prefetched(prefetch.GetSerial())
					}
				})
			})
			inputs := wire.ToMounts(slices.Concat(prefetch.GetInputs(), prefetch.GetSkimmed()))
			if err := r.Prefetch(ctx, inputs, wire.ToMounts(prefetch.GetSample()), answer); err != nil {
				slog.Debug("a prefetch has ended early", "error", err) // a lease will meet any fault itself
			}
			answer()
			b.update(func() { b.prefetching-- })
		})
	}
}
