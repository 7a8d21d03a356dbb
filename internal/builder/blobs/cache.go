// Package blobs is a builder's bounded cache of files, from which steps get copies.
// It never syncs, and never reads what an earlier process left.
//
// Invariants:
//   - A file is visible only once it is whole, verified and closed, and has no name while it is written.
//   - Each file has a checksum that was taken in memory, together with its digest.
//   - Each entry has a file name of its own, so eviction cannot race with a refetch.
//   - A held entry is never evicted, so the budget can be passed while steps need more.
package blobs

import (
	"container/list"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
)

// blockBytes is the least that a file is taken to occupy. It makes the budget bound inodes too.
const blockBytes = 16 << 10

// A Key names a cached file. The executable bit is part of it.
type Key struct {
	content.Ref
	Executable bool
}

// KeyOf returns the Key of a file's Node.
func KeyOf(node content.Node) Key { return Key{node.Ref, node.Executable} }

type entry struct {
	File    // its Key is always set, and the rest before whole
	serial  uint64
	holds   int
	idle    *list.Element // set while whole and not held
	arrival *arrival      // set while it is being written
	whole   bool
}

// A Cache is safe for concurrent use.
type Cache struct {
	dir      string
	store    content.Store
	budget   int64
	guard    *guard.Guard
	turns    *priority.Queue
	small    *memo.Table[[]byte]
	fetched  *memo.Table[struct{}] // into small
	shards   [shardCount]lazyDirectory
	tempDirs [parallelFetches]lazyDirectory
	// descriptors is /proc/self/fd, through which a file gets its first name.
	descriptors *os.File
	needsProc   atomic.Bool         // the kernel refuses to link a descriptor itself, as it does before 6.10 unless for root
	rounds      *semaphore.Weighted // of prefetches

	mu      sync.Mutex
	entries map[Key]*entry
	idle    list.List // least recently used first
	bytes   int64     // with lent
	lent    int64
	serial  uint64
}

// New creates dir, and a Cache in it.
func New(dir string, store content.Store, budget int64, g *guard.Guard, turns *priority.Queue) (*Cache, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	descriptors, err := os.Open("/proc/self/fd")
	if err != nil {
		return nil, err
	}
	SpreadChildren(dir)
	small := memo.New(smallBudget, func(data []byte) int64 { return int64(len(data)) + smallOverhead })
	return &Cache{
		dir: dir, store: store, budget: budget, guard: g, turns: turns, small: small, descriptors: descriptors,
		fetched: memo.New(rememberedFetches, func(struct{}) int64 { return 1 }),
		entries: map[Key]*entry{}, rounds: semaphore.NewWeighted(parallelRounds),
	}, nil
}

// A Hold keeps files in the cache until it is released.
type Hold struct {
	cache   *Cache
	entries map[Key]*entry
	// small is nil unless the files are only to be copied. It then has the bytes of those that need not be on the disk.
	small map[content.Ref][]byte
}

func (c *Cache) hold(keys []Key) *Hold {
	h := &Hold{cache: c, entries: make(map[Key]*entry, len(keys))}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range keys {
		if h.entries[key] != nil {
			continue
		}
		e := c.entries[key]
		if e == nil {
			c.serial++
			e = &entry{File: File{Key: key}, serial: c.serial}
			c.entries[key] = e
		} else if e.idle != nil {
			c.idle.Remove(e.idle)
			e.idle = nil
		}
		e.holds++
		h.entries[key] = e
	}
	return h
}

// An arrival is one writer's claim on some files.
type arrival struct {
	level *priority.Level
	done  chan struct{}
}

// claim makes the caller the writer of the held files that are absent, until it
// calls land. It also returns the claims of other writers.
func (h *Hold) claim(own *arrival) (mine []*entry, others map[*arrival]bool) {
	h.cache.mu.Lock()
	defer h.cache.mu.Unlock()
	for _, e := range h.entries {
		switch _, inMemory := h.small[e.Ref]; {
		case e.whole || inMemory:
		case e.arrival == nil:
			e.arrival = own
			mine = append(mine, e)
		case others == nil:
			others = map[*arrival]bool{e.arrival: true}
		default:
			others[e.arrival] = true
		}
	}
	return mine, others
}

// arrived marks a claimed file as whole.
func (c *Cache) arrived(e *entry, sum Checksum) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.whole, e.location, e.sum, e.verified = true, c.path(e), sum, time.Now()
	c.bytes += max(e.Size, blockBytes)
}

// land ends a claim, whether or not its files arrived.
func (c *Cache) land(mine []*entry, own *arrival) {
	c.mu.Lock()
	for _, e := range mine {
		e.arrival = nil
	}
	c.mu.Unlock()
	close(own.done)
}

// Release ends the hold, and evicts what the budget no longer covers.
func (h *Hold) Release() {
	c := h.cache
	c.mu.Lock()
	for _, e := range h.entries {
		if e.holds--; e.holds == 0 && e.whole {
			e.idle = c.idle.PushBack(e)
		} else if e.holds == 0 {
			delete(c.entries, e.Key)
		}
	}
	var evicted []*entry
	for c.bytes > c.budget && c.idle.Len() > 0 {
		e := c.idle.Remove(c.idle.Front()).(*entry)
		delete(c.entries, e.Key)
		c.bytes -= max(e.Size, blockBytes)
		evicted = append(evicted, e)
	}
	c.mu.Unlock()
	h.entries = nil
	for _, e := range evicted {
		_ = os.Remove(e.location) // whatever stays goes with the directory, at the next start
	}
}

// Lend counts bytes of copies towards the budget, until giveBack is called.
func (c *Cache) Lend(bytes int64) (giveBack func()) {
	add := func(bytes int64) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bytes, c.lent = c.bytes+bytes, c.lent+bytes
	}
	add(bytes)
	return func() { add(-bytes) }
}

// Overfull reports whether copies should go: they are far more than the cache's own files, leave
// those less than a quarter of the budget, or pass it together with those that are held.
func (c *Cache) Overfull() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	const fewBytes = 256 << 20
	return c.lent > min(fewBytes+2*(c.bytes-c.lent), c.budget-c.budget/4) || c.bytes > c.budget && c.idle.Len() == 0
}
