package blobs

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/builder/priority"
)

const (
	// A prefetch claims its files in rounds, so a step that needs some of them waits behind no more than that.
	roundBytes = parallelFetches * batchBytes
	// parallelRounds lets one round's tail overlap the next, and a short prefetch pass a long one.
	parallelRounds = 2
)

// Prefetch brings files into the cache, in the background.
func (c *Cache) Prefetch(ctx context.Context, keys []Key) error {
	h := c.hold(keys)
	defer h.Release()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRounds)
	for _, round := range h.cutAbsent(keys) {
		group.Go(func() error {
			if err := c.rounds.Acquire(ctx, 1); err != nil {
				return err
			}
			defer c.rounds.Release(1)
			part := c.hold(round)
			defer part.Release()
			return part.fill(priority.With(ctx, priority.Background)) // a step that waits for it hurries this round alone
		})
	}
	return group.Wait()
}

// cutAbsent groups those of the held files that the cache lacks into rounds.
func (h *Hold) cutAbsent(keys []Key) (rounds [][]Key) {
	h.cache.mu.Lock()
	defer h.cache.mu.Unlock()
	room := int64(0)
	for _, key := range keys {
		if h.entries[key].whole {
			continue
		}
		if room <= 0 {
			rounds, room = append(rounds, nil), roundBytes
		}
		rounds[len(rounds)-1], room = append(rounds[len(rounds)-1], key), room-max(key.Size, blockBytes)
	}
	return rounds
}
