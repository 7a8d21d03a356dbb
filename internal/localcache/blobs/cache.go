// Package blobs is a builder's bounded cache of blobs, which lie in append-only packs.
// It never syncs, and never reads what an earlier process left.
//
// Invariants:
//   - A blob is known only once it is whole, and its Sums were taken from bytes that matched its digest.
//   - No byte leaves the cache before it has matched those Sums, which are in memory. So the disk is not trusted.
//   - A pack's bytes are written once. Packs are evicted whole.
//   - A held blob stays readable without a fetch, unless it is damaged. So steps can pass the budget.
package blobs

import (
	"container/list"
	"os"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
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
	// Under steady load a pack with one popular blob is always held. So once its turn to go has come it is retired:
	// these are then its blobs, and only a hold that needs a good share of it may join.
	retired map[content.Ref]*entry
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
	packs    list.List            // least recently used first
	open     *pack                // takes the next blob; may be nil
	weight   int64                // of packs
	retired  []*pack              // which are still held
	places   *memo.Table[[]*pack] // by directory: where all of the files below it were
}

// New creates dir, and an empty Cache in it.
func New(dir string, store content.Store, budget int64) (*Cache, error) {
	return &Cache{
		dir: dir, store: store, budget: budget, entries: map[content.Ref]*entry{},
		kept: map[content.Ref][]byte{content.Empty: {}}, arriving: arrivals{}, places: newPlaces(),
	}, os.MkdirAll(dir, 0o700)
}

// Close follows the release of every Hold, and removes the packs.
func (c *Cache) Close() { c.evict(-1) }

// Weight is about what so many blobs, of so many bytes together, take of a budget.
func Weight(count, bytes int64) int64 { return max(bytes, count*leastWeight) }

// Fits reports whether such blobs would leave half of the budget to others.
func (c *Cache) Fits(count, bytes int64) bool { return Weight(count, bytes) <= c.budget/2 }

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
		h.cache.packs.MoveToBack(p.use) // unless it is retired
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
	for c.packs.Len() > 0 && c.weight > budget {
		c.retire(c.packs.Front().Value.(*pack))
	}
	c.retired = slices.DeleteFunc(c.retired, func(p *pack) bool {
		if p.holds == 0 {
			evicted = append(evicted, p)
			p.retired = map[content.Ref]*entry{} // places may name it for long
		}
		return p.holds == 0
	})
	c.mu.Unlock()
	for _, p := range evicted {
		_, _ = os.Remove(p.file.Name()), p.file.Close() // whatever stays goes with the directory, at the next start
	}
}

func (c *Cache) retire(p *pack) {
	p.retired = map[content.Ref]*entry{}
	for _, ref := range p.refs {
		if e := c.entries[ref]; e != nil && e.pack == p {
			p.retired[ref] = e
			delete(c.entries, ref)
		}
	}
	if c.open == p {
		c.open = nil
	}
	c.packs.Remove(p.use)
	p.refs, c.weight, c.retired = nil, c.weight-p.weight, append(c.retired, p)
}

// find looks in retired packs too. It needs the cache's lock.
func (c *Cache) find(ref content.Ref) *entry {
	e := c.entries[ref]
	for i := len(c.retired) - 1; i >= 0 && e == nil; i-- {
		e = c.retired[i].retired[ref]
	}
	return e
}
