package blobs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/content"
)

// One Acquire has at most parallelFetches × batchBytes in memory.
const (
	parallelFetches = 16
	batchBytes      = 4 << 20 // a larger blob streams
	batchFiles      = 512
)

// Acquire holds files, and fetches those that the cache lacks, unless another
// call is fetching them. A *content.MissingError lists all that the store lacks.
func (c *Cache) Acquire(ctx context.Context, keys []Key) (*Hold, error) {
	h := c.hold(keys)
	if err := h.fill(ctx); err != nil {
		h.Release()
		return nil, err
	}
	return h, nil
}

func (h *Hold) fill(ctx context.Context) error {
	var missing Missing
	for {
		own := &arrival{priority.Of(ctx), make(chan struct{})}
		mine, others := h.claim(own)
		var err error
		if len(mine) > 0 {
			err = h.fetch(ctx, mine, &missing)
		}
		h.cache.land(mine, own)
		if err != nil {
			return err
		}
		if len(others) == 0 {
			return missing.Err()
		}
		// What the others fail to fetch, or keep in memory, is claimed on the next round.
		if err := await(ctx, others); err != nil {
			return err
		}
	}
}

func await(ctx context.Context, arrivals map[*arrival]bool) error {
	for other := range arrivals {
		other.level.Inherit(ctx)
	}
	for other := range arrivals {
		select {
		case <-other.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (h *Hold) fetch(ctx context.Context, entries []*entry, missing *Missing) error {
	batches := cutBatches(entries)
	if len(batches) == 1 {
		return missing.Absorb(h.fetchBatch(ctx, batches[0]))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(priority.Workers(ctx, parallelFetches))
	for _, batch := range batches {
		group.Go(func() error { return missing.Absorb(h.fetchBatch(ctx, batch)) })
	}
	return group.Wait()
}

func bySerial(a, b *entry) int { return cmp.Compare(a.serial, b.serial) }

// cutBatches groups entries so that batches share no shard. One that streams is a batch alone.
func cutBatches(entries []*entry) (batches [][]*entry) {
	slices.SortFunc(entries, bySerial)
	var batch []*entry
	var bytes int64
	for _, e := range entries {
		if e.Size > batchBytes {
			batches = append(batches, []*entry{e})
			continue
		}
		if len(batch) == batchFiles || bytes+e.Size > batchBytes {
			batches, batch, bytes = append(batches, batch), nil, 0
		}
		batch, bytes = append(batch, e), bytes+e.Size
	}
	if len(batch) > 0 {
		batches = append(batches, batch)
	}
	return batches
}

// A turnWriter takes a turn for each write.
type turnWriter struct {
	ctx   context.Context
	turns *priority.Queue
	w     io.Writer
}

func (t turnWriter) Write(data []byte) (int, error) {
	defer t.turns.Take(t.ctx).End()
	return t.w.Write(data)
}

func (h *Hold) fetchBatch(ctx context.Context, batch []*entry) error {
	c := h.cache
	if e := batch[0]; e.Size > batchBytes {
		return c.write(e, func(w io.Writer) error { return c.store.Copy(ctx, e.Ref, turnWriter{ctx, c.turns, w}) })
	}
	twins := make(map[content.Ref][]*entry, len(batch))
	refs := make([]content.Ref, 0, len(batch))
	for _, e := range batch {
		if data, ok := c.inMemory(e.Ref); ok {
			if err := h.recall(ctx, e, data); err != nil {
				return err
			}
			continue
		}
		if twins[e.Ref] == nil {
			refs = append(refs, e.Ref)
		}
		twins[e.Ref] = append(twins[e.Ref], e)
	}
	if len(refs) == 0 {
		return nil
	}
	return c.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		for _, e := range twins[ref] {
			if err := h.receive(ctx, e, data); err != nil {
				return err
			}
		}
		return nil
	})
}

// Missing gathers the blobs of several *content.MissingErrors. Its zero value is
// ready, and it is safe for concurrent use.
type Missing struct {
	mu   sync.Mutex
	refs []content.Ref
	seen map[content.Ref]bool
}

// Absorb takes a *content.MissingError, and returns any other error.
func (m *Missing) Absorb(err error) error {
	missing, ok := errors.AsType[*content.MissingError](err)
	if !ok {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.seen == nil {
		m.seen = map[content.Ref]bool{}
	}
	for _, ref := range missing.Refs {
		if !m.seen[ref] {
			m.seen[ref], m.refs = true, append(m.refs, ref)
		}
	}
	return nil
}

// Err returns one error for all that was absorbed, or nil.
func (m *Missing) Err() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.refs) == 0 {
		return nil
	}
	return &content.MissingError{Refs: m.refs}
}
