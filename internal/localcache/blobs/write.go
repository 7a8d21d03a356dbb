package blobs

import (
	"errors"
	"io"
	"os"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

var errSize = errors.New("a blob has another size than its reference says")

func (c *Cache) packWeight() int64 { return min(maxPackBytes, c.budget/minPacks) }

// reserve returns adjacent room for some blobs, in a pack that is then held once more.
// Heavy ones have a pack to themselves.
func (c *Cache) reserve(refs []content.Ref) (*pack, []entry, error) {
	entries, weight := make([]entry, len(refs)), int64(0)
	for _, ref := range refs {
		weight += max(ref.Size, leastWeight)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p, full := c.open, c.packWeight()
	if p == nil || p.weight >= full || weight >= full/2 {
		file, err := os.CreateTemp(c.dir, "pack")
		if err != nil {
			return nil, nil, err
		}
		p = &pack{file: file}
		if p.use = c.packs.PushBack(p); weight < full/2 {
			c.open = p
		}
	}
	for i, ref := range refs {
		entries[i] = entry{pack: p, offset: p.size}
		p.size += ref.Size
	}
	p.weight, c.weight = p.weight+weight, c.weight+weight
	p.holds++
	return p, entries, nil
}

// add holds new blobs. fill writes them one after another, and gives each entry its sums.
func (h *Hold) add(refs []content.Ref, fill func(io.Writer, []entry) error) error {
	c := h.cache
	p, entries, err := c.reserve(refs)
	if err != nil {
		return err
	}
	c.evict(c.budget)
	err = fill(io.NewOffsetWriter(p.file, entries[0].offset), entries)
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.holds--; err != nil {
		return err
	}
	h.pin(p)
	for i, ref := range refs {
		if p.retired != nil {
			p.retired[ref] = &entries[i]
		} else if first := c.entries[ref]; first != nil { // others may hold that one
			h.pin(first.pack)
		} else {
			p.refs, c.entries[ref] = append(p.refs, ref), &entries[i]
		}
	}
	return nil
}

// stream adds one blob. fill must fail unless what it wrote has the blob's digest.
func (h *Hold) stream(ref content.Ref, fill func(io.Writer) error) error {
	return h.add([]content.Ref{ref}, func(w io.Writer, entries []entry) error {
		var summer Summer
		err := fill(io.MultiWriter(&summer, w))
		if entries[0].sums = summer.Sums(); err == nil && summer.size != ref.Size {
			return errSize
		}
		return err
	})
}

// A gatherer adds small blobs many at a time, since a write costs a file system as much as some kilobytes do.
type gatherer struct {
	hold *Hold
	mu   sync.Mutex
	left int // how many more are to come
	refs []content.Ref
	data []byte // a buffer, which never grows
}

func (g *gatherer) receive(ref content.Ref, data []byte) error {
	if int64(len(data)) != ref.Size {
		return errSize
	}
	alone := len(data) > bufferBytes/2
	if alone {
		if err := g.hold.addBytes([]content.Ref{ref}, data); err != nil {
			return err
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.left--; !alone {
		g.refs, g.data = append(g.refs, ref), append(g.data, data...)
	}
	weight := int64(len(g.data) + len(g.refs)*leastWeight)
	if g.left == 0 || len(g.data) > bufferBytes/2 || weight >= g.hold.cache.packWeight()/4 {
		return g.flush()
	}
	return nil
}

func (g *gatherer) flush() error {
	refs, data := g.refs, g.data
	if g.refs, g.data = refs[:0], data[:0]; len(refs) == 0 {
		return nil
	}
	return g.hold.addBytes(refs, data)
}

func (h *Hold) addBytes(refs []content.Ref, data []byte) error {
	return h.add(refs, func(w io.Writer, entries []entry) error {
		rest := data
		for i, ref := range refs {
			var summer Summer
			_, _ = summer.Write(rest[:ref.Size])
			entries[i].sums, rest = summer.Sums(), rest[ref.Size:]
		}
		_, err := w.Write(data)
		return err
	})
}
