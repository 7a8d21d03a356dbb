package blobs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
)

// One call has at most parallelFetches × batchBytes in memory.
const (
	parallelFetches = 16
	batchBytes      = 4 << 20
	streamBytes     = 512 << 10 // a larger blob goes to its pack as it arrives
	batchBlobs      = 512
)

// worthyShare is the part of a retired pack that a hold must need, or else it fetches those blobs again.
const worthyShare = 4

// Acquire returns a Hold that has fetched refs.
func (c *Cache) Acquire(ctx context.Context, refs []content.Ref) (*Hold, error) {
	h := c.Hold()
	if err := h.Fetch(ctx, refs); err != nil {
		h.Release()
		return nil, err
	}
	return h, nil
}

// Fetch holds blobs, and fetches those that the cache lacks, roughly in order. It claims a batch only when it asks for
// it, so that nobody waits behind a long call. A *content.MissingError lists all that the store lacks.
func (h *Hold) Fetch(ctx context.Context, refs []content.Ref) error {
	var mu sync.Mutex
	missing := map[content.Ref]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(priority.Workers(ctx, parallelFetches))
	absent := h.take(refs)
	for len(absent) > 0 && ctx.Err() == nil {
		count, bytes := 1, absent[0].Size
		for ; count < min(len(absent), batchBlobs) && max(absent[0].Size, absent[count].Size) <= streamBytes; count++ {
			if bytes += absent[count].Size; bytes > batchBytes {
				break
			}
		}
		batch := absent[:count]
		absent = absent[count:]
		group.Go(func() error {
			lacking, err := h.fetchBatch(ctx, batch)
			mu.Lock()
			defer mu.Unlock()
			for _, ref := range lacking {
				missing[ref] = true
			}
			return err
		})
	}
	if len(absent) > 0 {
		group.Go(ctx.Err)
	}
	if err := group.Wait(); err != nil || len(missing) == 0 {
		return err
	}
	return &content.MissingError{Refs: slices.Collect(maps.Keys(missing))}
}

// take holds those of refs that are here, and returns the others.
func (h *Hold) take(refs []content.Ref) (absent []content.Ref) {
	c := h.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := map[*pack]int64{}
	for _, ref := range refs {
		if e := c.entries[ref]; e != nil {
			h.pin(e.pack)
		} else if _, kept := c.kept[ref]; !kept {
			if absent, e = append(absent, ref), c.find(ref); e != nil {
				wanted[e.pack] += max(ref.Size, leastWeight)
			}
		}
	}
	for p, weight := range wanted {
		if weight >= p.weight/worthyShare {
			h.pin(p)
		}
	}
	return slices.DeleteFunc(absent, func(ref content.Ref) bool { e := c.find(ref); return e != nil && h.packs[e.pack] })
}

// claim holds those of refs that have come meanwhile. It makes the caller the fetcher of those that have none, and
// returns the others apart.
func (h *Hold) claim(refs []content.Ref, done chan struct{}) (mine []content.Ref, others arrivals) {
	c := h.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	others = arrivals{}
	for _, ref := range refs {
		if e := c.entries[ref]; e != nil {
			h.pin(e.pack)
		} else if other := c.arriving[ref]; other == nil {
			c.arriving[ref], mine = done, append(mine, ref)
		} else if other != done {
			others[ref] = other
		}
	}
	return mine, others
}

func (h *Hold) fetchBatch(ctx context.Context, batch []content.Ref) (missing []content.Ref, _ error) {
	for len(batch) > 0 {
		done := make(chan struct{})
		mine, others := h.claim(batch, done)
		err := h.download(ctx, mine)
		h.cache.mu.Lock()
		for _, ref := range mine {
			delete(h.cache.arriving, ref)
		}
		h.cache.mu.Unlock()
		close(done)
		if lacking, ok := errors.AsType[*content.MissingError](err); ok {
			missing = append(missing, lacking.Refs...)
		} else if err != nil {
			return nil, err
		}
		// What the others fail to fetch, perhaps only because they were cancelled, is claimed on the next round.
		batch = nil
		for ref, other := range others {
			select {
			case <-other:
				batch = append(batch, ref)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return missing, nil
}

// download relies on the store to check each blob's digest.
func (h *Hold) download(ctx context.Context, refs []content.Ref) error {
	switch store := h.cache.store; {
	case len(refs) == 0:
		return nil
	case refs[0].Size > streamBytes:
		return h.stream(refs[0], func(w io.Writer) error { return store.Copy(ctx, refs[0], w) })
	default:
		buffer := buffers.Get().(*[bufferBytes]byte)
		defer buffers.Put(buffer)
		g := &gatherer{hold: h, left: len(refs), data: buffer[:0]}
		err := store.Fetch(ctx, refs, g.receive)
		return cmp.Or(g.flush(), err)
	}
}

// Adopt takes a blob that a step wrote, so that later steps need not fetch it. It may decline.
// The sums must be of the same bytes as the digest. The file need not be, since each read is checked.
func (c *Cache) Adopt(ref content.Ref, sums Sums, open func() (io.ReadCloser, error)) {
	h := c.Hold()
	defer h.Release()
	if len(sums) != Chunks(ref.Size) || len(h.take([]content.Ref{ref})) == 0 || !c.Fits(1, ref.Size) {
		return
	}
	file, err := open()
	if err != nil {
		return
	}
	defer file.Close()
	_ = h.add([]content.Ref{ref}, func(w io.Writer, entries []entry) error {
		entries[0].sums = sums
		buffer := buffers.Get().(*[bufferBytes]byte)
		defer buffers.Put(buffer)
		_, err := io.CopyBuffer(w, io.LimitReader(file, ref.Size), buffer[:])
		return err
	})
}
