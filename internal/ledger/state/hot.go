package state

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/step"
)

// mostHot bounds one generation of the hot set. It counts in hotBytes, which an entry with one output takes.
const mostHot, hotBytes = 1 << 19, 400

func hotWeight(entry *step.Entry) int {
	const ownBytes = 272
	return (ownBytes + int(content.Footprint(entry.Outputs)) + hotBytes - 1) / hotBytes
}

// LimitHot makes the entries that are kept in memory take so many bytes at most. It comes before Load.
func (s *State) LimitHot(bytes int64) {
	capacity := mostHot
	for capacity > 1 && int64(2*capacity*hotBytes) > bytes {
		capacity /= 2
	}
	s.hot = newHotSet(capacity)
}

// firstSlots spares a small trace a full-sized table, which every garbage collection would scan.
const firstSlots = 1 << 12

// A hotSet holds the entries that were last added or found, in two generations.
// When the young one is full it becomes the old, and a hit in the old is copied
// to the young. Each is an open-addressed table that is at most half full and
// whose slots are written once, so readers need no lock.
type hotSet struct {
	capacity int // the weight at which the young generation is full
	seed     maphash.Seed
	current  atomic.Pointer[generations]
	epoch    atomic.Uint64 // counts calls of clear

	mu     sync.Mutex
	weight int // of the young generation
	// The highest ledger index of the entries in each generation.
	newestYoung, newestOld uint64
}

// maxAbsent bounds the ids that are remembered to have had no entry.
const maxAbsent = 1 << 18

type generations struct {
	young, old hotTable
	// completeAfter is a ledger index. Every entry that was recorded after it is in young or old.
	completeAfter uint64
	// absent has ids that the disk lacked while these were current. While they still are, an entry recorded since is in young.
	absent *memo.Table[struct{}]
}

func newGenerations(young, old hotTable, completeAfter uint64) *generations {
	return &generations{young, old, completeAfter, memo.New(maxAbsent, func(struct{}) int64 { return 1 })}
}

type hotTable []atomic.Pointer[step.Entry]

// newHotSet takes a power of two.
func newHotSet(capacity int) *hotSet {
	h := &hotSet{capacity: capacity, seed: maphash.MakeSeed()}
	h.clear(math.MaxUint64)
	return h
}

// clear takes an index after which the disk has no entry.
func (h *hotSet) clear(completeAfter uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.weight, h.newestYoung, h.newestOld = 0, 0, 0
	h.current.Store(newGenerations(make(hotTable, min(firstSlots, 2*h.capacity)), make(hotTable, 1), completeAfter))
	h.epoch.Add(1)
}

// find returns the entry for id, or nil and the slot where it would go.
func (t hotTable) find(hash uint64, id *step.ID) (*step.Entry, uint64) {
	for mask := uint64(len(t) - 1); ; hash++ {
		if entry := t[hash&mask].Load(); entry == nil || entry.ID == *id {
			return entry, hash & mask
		}
	}
}

func (h *hotSet) get(id step.ID) *step.Entry {
	epoch := h.epoch.Load()
	hash, tables := maphash.Bytes(h.seed, id[:]), h.current.Load()
	entry, _ := tables.young.find(hash, &id)
	if entry == nil {
		if entry, _ = tables.old.find(hash, &id); entry != nil {
			h.add(epoch, entry)
		}
	}
	return entry
}

// add takes the epoch from before the entries were read, and drops those of a store that has since been replaced.
func (h *hotSet) add(epoch uint64, entries ...*step.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if epoch != h.epoch.Load() {
		return
	}
	for _, entry := range entries {
		if tables := h.current.Load(); h.weight >= h.capacity {
			h.current.Store(newGenerations(make(hotTable, 2*h.capacity), tables.young, max(tables.completeAfter, h.newestOld)))
			h.weight, h.newestYoung, h.newestOld = 0, 0, h.newestYoung
		} else if 2*h.weight >= len(tables.young) {
			h.current.Store(newGenerations(h.enlarge(tables.young), tables.old, tables.completeAfter))
		}
		young := h.current.Load().young
		if found, slot := young.find(maphash.Bytes(h.seed, entry.ID[:]), &entry.ID); found == nil {
			young[slot].Store(entry)
			h.weight, h.newestYoung = h.weight+hotWeight(entry), max(h.newestYoung, entry.Index)
		}
	}
}

// enlarge copies the first table into one of full size.
func (h *hotSet) enlarge(small hotTable) hotTable {
	large := make(hotTable, 2*h.capacity)
	for i := range small {
		if entry := small[i].Load(); entry != nil {
			_, slot := large.find(maphash.Bytes(h.seed, entry.ID[:]), &entry.ID)
			large[slot].Store(entry)
		}
	}
	return large
}

// hasAllSince reports whether it has every entry that was recorded after an index. Ask after the miss that this is to
// explain, since a turnover may have caused that.
func (h *hotSet) hasAllSince(index uint64) bool { return h.current.Load().completeAfter < index }
