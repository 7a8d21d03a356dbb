package disk

import (
	"hash/maphash"
	"log/slog"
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
}

type entry struct {
	content.Ref
	location
	stamp  content.Period
	marked bool // as whole, in the period of stamp
	stale  bool // dropped, or moved further down the log
}

// A damage is a copy that has left the index.
type damage struct {
	entry
	chunk  int64 // that failed
	unread bool  // it could not be read, so its bytes may be good
}

// An index is a log of the blobs held, in the order in which they arrived, were stamped or were marked.
// So what is not stamped again drifts to the front, where collection cuts it off.
type index struct {
	mu        sync.RWMutex
	log       []entry
	first     uint64         // the position of log[0]
	latest    content.Period // of all stamps
	seed      maphash.Seed
	positions map[uint32]uint32 // of each blob's last entry, modulo 2^32, by the key that locate gives
	damaged   map[content.Digest]damage
	losses    uint64
	unsaved   []content.Stamp // marks that are not yet in a pack
}

func newIndex() index {
	return index{seed: maphash.MakeSeed(), positions: map[uint32]uint32{}, damaged: map[content.Digest]damage{}}
}

// reserve makes room in an empty index, so that filling it copies nothing.
func (x *index) reserve(blobs int) {
	x.log, x.positions = make([]entry, 0, blobs+blobs/8), make(map[uint32]uint32, blobs)
}

// locate returns a blob's key, and its entry if it is held. The key is a short hash,
// or the next number that no other blob has, so that only the log pays for whole digests.
func (x *index) locate(digest content.Digest) (key uint32, held *entry) {
	for key = x.home(digest); ; key++ {
		position, taken := x.positions[key]
		if !taken {
			return key, nil
		}
		if e := x.at(position); e.Digest == digest {
			if e.stale {
				return key, nil
			}
			return key, e
		}
	}
}

func (x *index) home(digest content.Digest) uint32 { return uint32(maphash.Bytes(x.seed, digest[:])) }

func (x *index) at(position uint32) *entry { return &x.log[position-uint32(x.first)] }

func (x *index) end() uint64 { return x.first + uint64(len(x.log)) }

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
	x.mu.RLock()
	defer x.mu.RUnlock()
	for i := range asked {
		sizes[i] = -1
		if _, e := x.locate(asked[i].Digest); e != nil && e.stamp >= asked[i].Period && (!onlyMarked || e.marked) {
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
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, tree := range trees {
		if _, held := x.locate(tree.Digest); held != nil && !held.marked && held.stamp == tree.Period {
			e := *held
			e.marked = true
			x.appendLocked(e)
			x.unsaved = append(x.unsaved, tree)
		}
	}
}

// A Listing is a stretch of the log.
type Listing struct {
	Refs   []content.Ref
	Stamps []content.Stamp
	Marked []bool
	Next   uint64 // where to go on
	End    uint64 // of the log
}

// List returns up to limit blobs from a position on. Positions last until Close.
func (x *index) List(position uint64, limit int) Listing { return x.list(position, limit, false) }

// ListWithUnread also lists the copies that were dropped since they cannot be read for now.
// It is for those who must account for every blob, since such a copy may be the only one.
func (x *index) ListWithUnread(position uint64, limit int) Listing {
	return x.list(position, limit, true)
}

func (x *index) isUnread(e *entry) bool {
	d := x.damaged[e.Digest]
	return d.unread && d.location == e.location && d.stamp == e.stamp
}

func (x *index) list(position uint64, limit int, withUnread bool) Listing {
	x.mu.RLock()
	defer x.mu.RUnlock()
	listing := Listing{End: x.end()}
	for listing.Next = min(max(position, x.first), listing.End); listing.Next < listing.End && len(listing.Refs) < limit; listing.Next++ {
		if e := &x.log[listing.Next-x.first]; !e.stale || withUnread && x.isUnread(e) {
			listing.Refs, listing.Marked = append(listing.Refs, e.Ref), append(listing.Marked, e.marked)
			listing.Stamps = append(listing.Stamps, content.Stamp{Digest: e.Digest, Period: e.stamp})
		}
	}
	return listing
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

// DamagedCount returns the length of Damaged.
func (x *index) DamagedCount() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.damaged)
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
		x.appendLocked(d.entry)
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
	if _, e := x.locate(digest); e != nil {
		return *e, true
	}
	return entry{}, false
}

func (x *index) publish(entries ...entry) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range entries {
		before := x.damaged[e.Digest].entry
		if _, held := x.locate(e.Digest); held != nil {
			before = *held
		}
		if e.stamp = max(e.stamp, before.stamp); before.marked && e.stamp == before.stamp {
			e.marked, x.unsaved = true, append(x.unsaved, content.Stamp{Digest: e.Digest, Period: e.stamp})
		}
		delete(x.damaged, e.Digest)
		x.appendLocked(e)
	}
}

// raise takes stamps that have been synced. With relist, peers will see the blobs again.
func (x *index) raise(stamps []content.Stamp, relist bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, stamp := range stamps {
		x.latest = max(x.latest, stamp.Period)
		if _, e := x.locate(stamp.Digest); e != nil && e.stamp < stamp.Period {
			if e.stamp, e.marked = stamp.Period, false; relist {
				x.appendLocked(*e)
			}
		}
	}
}

// stampOf returns the stamp of a blob that is held or damaged, or else 0.
func (x *index) stampOf(digest content.Digest) content.Period {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if _, e := x.locate(digest); e != nil {
		return e.stamp
	}
	return x.damaged[digest].stamp
}

func (x *index) appendLocked(e entry) {
	key, held := x.locate(e.Digest)
	if held != nil {
		held.stale = true
	}
	x.positions[key], x.latest = uint32(x.end()), max(x.latest, e.stamp)
	x.log = append(x.log, e)
}

// drop forgets a bad copy, unless a new one has already replaced it.
func (x *index) drop(bad entry, chunk int64, cause error) {
	x.mu.Lock()
	_, held := x.locate(bad.Digest)
	ok := held != nil && held.location == bad.location
	if ok {
		x.damaged[bad.Digest] = damage{*held, chunk, !isBad(cause)}
		x.losses++
		held.stale = true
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
