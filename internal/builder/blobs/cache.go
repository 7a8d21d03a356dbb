// Package blobs is a builder's bounded cache of blobs, which lie in append-only packs.
// It never syncs, and never reads what an earlier process left.
//
// Invariants:
//   - A blob is known only once it is whole, and its Sums were taken from bytes that matched its digest.
//   - No byte leaves the cache before it has matched those Sums, which are in memory. So the disk is not trusted.
//   - A pack's bytes are written once. Packs are evicted whole, and never while held, so steps can pass the budget.
package blobs

import (
	"container/list"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// FixedTime is the time of everything that a step is given, in Unix seconds:
// the start of 2000, since some archive formats cannot hold 1970.
const FixedTime = 946684800

const (
	// A pack takes blobs until it weighs maxPackBytes, or a minPacks'th of the budget.
	maxPackBytes = 128 << 20
	minPacks     = 16
	// leastWeight is what a small blob counts for, so that the budget bounds the index in memory too.
	leastWeight = 8 << 10
)

type pack struct {
	file   *os.File
	size   int64 // with what is still being written
	weight int64
	refs   []content.Ref
	holds  int
	use    *list.Element
}

// An entry is immutable.
type entry struct {
	pack   *pack
	offset int64
	sums   Sums
}

// arrivals has a channel for each blob that is being fetched, which is closed when that ends, however it does.
type arrivals map[content.Ref]chan struct{}

// A Cache is safe for concurrent use.
type Cache struct {
	dir    string
	store  content.Store
	budget int64

	mu       sync.Mutex
	entries  map[content.Ref]*entry
	kept     map[content.Ref][]byte
	arriving arrivals
	packs    list.List // least recently used first
	open     *pack     // takes the next blob; may be nil
	weight   int64
}

// New creates dir, and an empty Cache in it.
func New(dir string, store content.Store, budget int64) (*Cache, error) {
	return &Cache{
		dir: dir, store: store, budget: budget, entries: map[content.Ref]*entry{},
		kept: map[content.Ref][]byte{content.Empty: {}}, arriving: arrivals{},
	}, os.MkdirAll(dir, 0o700)
}

// Close follows the release of every Hold, and removes the packs.
func (c *Cache) Close() { c.evict(-1) }

// Fits reports whether so many blobs, of so many bytes together, would leave half of the budget to others.
func (c *Cache) Fits(count, bytes int64) bool { return max(bytes, count*leastWeight) <= c.budget/2 }

// Keep makes a small blob that no store holds readable for good.
func (c *Cache) Keep(data []byte) content.Ref {
	ref := content.RefOf(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept[ref] = data
	return ref
}

// A Hold keeps the blobs that were fetched through it on the disk. It is safe for concurrent use.
type Hold struct {
	cache *Cache
	packs map[*pack]bool // nil once it is released, after which it holds nothing
}

// Hold returns a Hold of nothing yet.
func (c *Cache) Hold() *Hold { return &Hold{c, map[*pack]bool{}} }

// pin needs the cache's lock.
func (h *Hold) pin(p *pack) {
	if h.packs != nil && !h.packs[p] {
		h.packs[p] = true
		p.holds++
		h.cache.packs.MoveToBack(p.use)
	}
}

// Release ends the hold, and evicts what the budget no longer covers.
func (h *Hold) Release() {
	h.cache.mu.Lock()
	for p := range h.packs {
		p.holds--
	}
	h.packs = nil
	h.cache.mu.Unlock()
	h.cache.evict(h.cache.budget)
}

func (c *Cache) evict(budget int64) {
	var evicted []*pack
	c.mu.Lock()
	for use := c.packs.Front(); use != nil && c.weight > budget; {
		p := use.Value.(*pack)
		if use = use.Next(); p.holds > 0 {
			continue
		}
		for _, ref := range p.refs {
			if e := c.entries[ref]; e != nil && e.pack == p {
				delete(c.entries, ref)
			}
		}
		if c.open == p {
			c.open = nil
		}
		c.packs.Remove(p.use)
		c.weight, evicted = c.weight-p.weight, append(evicted, p)
	}
	c.mu.Unlock()
	for _, p := range evicted {
		_, _ = os.Remove(p.file.Name()), p.file.Close() // whatever stays goes with the directory, at the next start
	}
}

// reserve returns room for a blob, in a pack that is then held once more. A large blob has a pack to itself.
func (c *Cache) reserve(size int64) (*entry, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, full := c.open, min(maxPackBytes, c.budget/minPacks)
	if p == nil || p.weight >= full || size >= full/2 {
		file, err := os.CreateTemp(c.dir, "pack")
		if err != nil {
			return nil, err
		}
		p = &pack{file: file}
		if p.use = c.packs.PushBack(p); size < full/2 {
			c.open = p
		}
	}
	e, weight := &entry{pack: p, offset: p.size}, max(size, leastWeight)
	p.size, p.weight, c.weight = p.size+size, p.weight+weight, c.weight+weight
	p.holds++
	return e, nil
}

// write adds and holds a blob. fill must fail unless what it wrote has the blob's digest.
func (h *Hold) write(ref content.Ref, fill func(io.Writer) error) error {
	c := h.cache
	e, err := c.reserve(ref.Size)
	if err != nil {
		return err
	}
	c.evict(c.budget)
	var summer Summer
	err = fill(io.MultiWriter(&summer, io.NewOffsetWriter(e.pack.file, e.offset)))
	if err == nil && summer.size != ref.Size {
		err = errors.New("a blob has another size than its reference says")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.pack.holds--; err == nil {
		e.sums, e.pack.refs, c.entries[ref] = summer.Sums(), append(e.pack.refs, ref), e
		h.pin(e.pack)
	}
	return err
}
