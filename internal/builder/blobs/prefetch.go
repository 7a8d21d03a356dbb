package blobs

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A prefetch goes in rounds, so a step that needs its files never waits behind more than one.
	roundBytes = parallelFetches * batchBytes
	// parallelRounds lets one round's tail overlap the next, and a short prefetch pass a long one.
	parallelRounds = 2
	// maxYield is how long a round waits for steps' fetches to end, which on a busy builder they never do.
	maxYield = 100 * time.Millisecond
)

// Prefetch brings files into the cache, giving way to Acquire.
func (c *Cache) Prefetch(ctx context.Context, keys []Key) error {
	h := c.hold(keys)
	defer h.Release()
	var rounds [][]Key
	room := int64(0)
	c.mu.Lock()
	for _, key := range keys {
		if h.entries[key].whole {
			continue
		}
		if room <= 0 {
			rounds, room = append(rounds, nil), roundBytes
		}
		rounds[len(rounds)-1], room = append(rounds[len(rounds)-1], key), room-max(key.Size, blockBytes)
	}
	c.mu.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRounds)
	for _, round := range rounds {
		group.Go(func() error { return c.prefetchRound(ctx, round) })
	}
	return group.Wait()
}

func (c *Cache) prefetchRound(ctx context.Context, keys []Key) error {
	if err := c.rounds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.rounds.Release(1)
	select {
	case <-c.demand.over():
	case <-time.After(maxYield):
	case <-ctx.Done():
		return ctx.Err()
	}
	h := c.hold(keys)
	defer h.Release()
	return h.fill(ctx)
}

// A demand counts the fetches that steps wait for.
type demand struct {
	mu      sync.Mutex
	fetches int
	ended   chan struct{} // closed when there are none
}

func (d *demand) add(change int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fetches += change; d.fetches == 0 && d.ended != nil {
		close(d.ended)
		d.ended = nil
	}
}

// over returns a channel that is closed once no step waits.
func (d *demand) over() <-chan struct{} {
	d.mu.Lock()
	if d.ended == nil {
		d.ended = make(chan struct{})
	}
	ended := d.ended
	d.mu.Unlock()
	d.add(0)
	return ended
}

// fillOnDemand is fill for a step.
func (h *Hold) fillOnDemand(ctx context.Context) error {
	h.cache.demand.add(1)
	defer h.cache.demand.add(-1)
	return h.fill(ctx)
}
