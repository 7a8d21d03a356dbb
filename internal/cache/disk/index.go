package disk

import (
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// A location says where one copy of a blob is. It holds no pointer, so the
// garbage collector never walks the index.
type location struct {
	pack     packID // for a large blob, only the salt is set, to tell copies apart
	offset   uint32
	checksum uint32
	packed   uint32 // a small blob's length if it is compressed; for a large one, 1 if its chunks may be
}

type entry struct {
	content.Ref
	location
	stamp  content.Period
	ends   uint32 // how far back the entry lies that this one makes stale, if any
	marked bool   // as whole, in the period of stamp
	void   bool   // it is in the log only to end another
}

// A damage is a copy that has left the index.
type damage struct {
	entry
	chunk  int64 // that failed
	unread bool  // it could not be read, so its bytes may be good
}

// An index is a log of the blobs held, in the order in which they arrived, or were stamped, marked or moved.
// So what is not stamped again drifts to the front, where collection cuts it off, and what one build uses lies
// together near the end. The table has exactly the entries that are not stale, at most one for a blob.
type index struct {
	mu sync.RWMutex
	log
	table   table
	seed    uint64
	latest  content.Period // of all stamps
	damaged map[content.Digest]damage
	losses  uint64
	unsaved []content.Stamp // marks that are not yet in a pack
	eclipse eclipse
}

// reset makes the index empty. Nobody else may be using it.
func (x *index) reset() {
	x.closeSegments()
	*x = index{
		log: log{broken: make(chan struct{})}, seed: rand.Uint64(),
		damaged: map[content.Digest]damage{}, eclipse: newEclipse(0, 0),
	}
}

// hash is seeded, so that nobody can choose blobs that crowd one part of the table.
func (x *index) hash(digest content.Digest) uint32 {
	high, low := bits.Mul64(order.Uint64(digest[:])^x.seed, order.Uint64(digest[8:])^0x9e3779b97f4a7c15)
	return uint32((high ^ low) * 0xbf58476d1ce4e5b9 >> 32)
}

// locate returns a blob's entry, and its position.
func (x *index) locate(digest content.Digest) (_ entry, _ uint64, held bool) {
	for low := range x.table.positions(x.hash(digest)) {
		position := x.first + uint64(low-uint32(x.first))
		if found := x.stretch(position, 1); len(found) > 0 && found[0].Digest == digest {
			return found[0], position, true
		}
	}
	return entry{}, 0, false
}

// Period returns the latest stamp that any blob has had.
func (x *index) Period() content.Period {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.latest
}

// Sizes returns the size of each blob, or -1 if it is not held, or has an earlier
// stamp than is asked for, or is not marked though onlyMarked is set.
func (x *index) Sizes(asked []content.Stamp, onlyMarked bool) []int64 {
	sizes := make([]int64, len(asked))
	for i := range asked { // each takes the lock, since it may wait for the disk
		sizes[i] = -1
		if e, held := x.find(asked[i].Digest); held && e.stamp >= asked[i].Period && (!onlyMarked || e.marked) {
			sizes[i] = e.Size
		}
	}
	return sizes
}

// IsUnread reports whether there is a copy that cannot be read for now.
func (x *index) IsUnread(digest content.Digest) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.damaged[digest].unread
}

// Has reports whether the blob is held.
func (x *index) Has(ref content.Ref) bool {
	e, ok := x.find(ref.Digest)
	return ok && e.Size == ref.Size
}

// Mark notes that trees are whole, if they are held with just those stamps. A later
// stamp ends a mark, and a crash may forget it.
func (x *index) Mark(trees []content.Stamp) {
	for _, tree := range trees {
		x.mu.Lock()
		if e, position, held := x.locate(tree.Digest); held && !e.marked && e.stamp == tree.Period {
			e.marked, x.unsaved = true, append(x.unsaved, tree)
			x.replace(position, e)
		}
		x.mu.Unlock()
	}
}

// Damaged returns the blobs that were found bad and have not been written again.
func (x *index) Damaged() []content.Ref {
	x.mu.RLock()
	defer x.mu.RUnlock()
	refs := make([]content.Ref, 0, len(x.damaged))
	for _, e := range x.damaged {
		refs = append(refs, e.Ref)
	}
	slices.SortFunc(refs, func(a, b content.Ref) int { return a.Digest.Compare(b.Digest) })
	return refs
}

// DamagedCount returns the length of Damaged, and one more if the index itself is broken.
func (x *index) DamagedCount() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.check() != nil {
		return len(x.damaged) + 1
	}
	return len(x.damaged)
}

// MayHaveLost reports whether a blob is among the damaged, or the index itself is broken.
func (x *index) MayHaveLost(digest content.Digest) bool {
	_, damaged := x.damageOf(digest)
	return damaged || x.check() != nil
}

// Losses counts the copies that have been dropped.
func (x *index) Losses() uint64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.losses
}

func (x *index) damageOf(digest content.Digest) (damage, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	d, ok := x.damaged[digest]
	return d, ok
}

// takeBack undoes a drop, unless the blob has been written again or collected.
func (x *index) takeBack(d damage) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.damaged[d.Digest] == d {
		delete(x.damaged, d.Digest)
		x.add(d.entry)
	}
}

// WriteOff takes a blob that cannot be repaired off the list of Damaged.
func (x *index) WriteOff(digest content.Digest) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.damaged, digest)
}

func (x *index) find(digest content.Digest) (entry, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	e, _, held := x.locate(digest)
	return e, held
}

// publish takes copies that have been synced. Each keeps the stamp and the mark of the one that it replaces.
func (x *index) publish(entries ...entry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range entries {
		before, position, held := x.locate(e.Digest)
		if !held {
			before = x.damaged[e.Digest].entry
		}
		if e.stamp = max(e.stamp, before.stamp); before.marked && e.stamp == before.stamp {
			e.marked, x.unsaved = true, append(x.unsaved, content.Stamp{Digest: e.Digest, Period: e.stamp})
		}
		if delete(x.damaged, e.Digest); held {
			x.replace(position, e)
		} else {
			x.add(e)
		}
	}
}

// raise takes stamps that have been synced.
func (x *index) raise(stamps ...content.Stamp) {
	for _, stamp := range stamps {
		x.mu.Lock()
		x.latest = max(x.latest, stamp.Period)
		if e, position, held := x.locate(stamp.Digest); held && e.stamp < stamp.Period {
			e.stamp, e.marked = stamp.Period, false
			x.replace(position, e)
		}
		x.mu.Unlock()
	}
}

// stampOf returns the stamp of a blob that is held or damaged, or else 0.
func (x *index) stampOf(digest content.Digest) content.Period {
	e, _ := x.heldOrDamaged(digest)
	return e.stamp
}

func (x *index) heldOrDamaged(digest content.Digest) (entry, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if e, _, held := x.locate(digest); held {
		return e, true
	}
	d, damaged := x.damaged[digest]
	return d.entry, damaged
}

// add appends the entry of a blob that is not held. The caller holds the lock, as for the next two.
func (x *index) add(e entry) {
	e.ends = 0
	x.enter(e)
}

// replace ends the entry at a position with another of the same blob, which may be void.
func (x *index) replace(position uint64, e entry) {
	x.forget(position, e.Digest)
	e.ends = uint32(x.end() - position)
	x.enter(e)
}

// discard ends the entry at a position, and cuts it off if it is the first.
func (x *index) discard(position uint64, digest content.Digest) {
	if position > x.first {
		x.replace(position, entry{Ref: content.Ref{Digest: digest}, void: true})
		return
	}
	x.forget(position, digest)
	x.cutFirst()
}

func (x *index) enter(e entry) {
	if !e.void {
		x.table.insert(x.hash(e.Digest), uint32(x.end()))
	}
	x.latest = max(x.latest, e.stamp)
	x.push(e)
}

func (x *index) forget(position uint64, digest content.Digest) {
	x.table.remove(x.hash(digest), uint32(position))
	x.setStale(position)
	x.eclipse.add(position)
}

// drop forgets a bad copy, unless a new one has already replaced it.
func (x *index) drop(bad entry, chunk int64, cause error) {
	x.mu.Lock()
	e, position, held := x.locate(bad.Digest)
	ok := held && e.location == bad.location
	if ok {
		x.damaged[bad.Digest] = damage{e, chunk, !isBad(cause)}
		x.losses++
		if x.discard(position, e.Digest); isBad(cause) {
			x.eclipse.waive(position) // or followers would wait for it
		}
	}
	x.mu.Unlock()
	if ok {
		slog.Warn("dropped a damaged blob", "digest", bad.Digest, "cause", cause)
	}
}

func (x *index) takeUnsavedMarks() []content.Stamp {
	x.mu.Lock()
	defer x.mu.Unlock()
	marks := x.unsaved
	x.unsaved = nil
	return marks
}
