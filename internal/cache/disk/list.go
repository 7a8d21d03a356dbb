package disk

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

// entriesPerTurn bounds the time for which a walk of the log holds up writers.
const entriesPerTurn = 4096

func (e entry) logged(position uint64) storage.Logged {
	return storage.Logged{Ref: e.Ref, Position: position, Stamp: e.stamp, Marked: e.marked}
}

// Walk shows visit the blobs from a position on, until it declines one or so many positions have passed.
// It returns where to go on, and the log's end. visit must not use the store.
//
// It also shows the entries in the eclipse. So a blob may come twice, or until the next checkpoint after it has gone.
func (x *index) Walk(position, span uint64, visit func(storage.Logged) bool) (next, end uint64) {
	return x.walk(position, span, true, visit)
}

func (x *index) walk(next, span uint64, withEclipsed bool, visit func(storage.Logged) bool) (_, end uint64) {
	turn := func() (more bool) {
		x.mu.RLock()
		defer x.mu.RUnlock()
		end = x.end()
		front := x.first
		if withEclipsed {
			front = x.eclipse.front
		}
		next = min(max(next, front), end)
		entries := x.stretch(next, int(min(span, entriesPerTurn)))
		for _, e := range entries {
			listed := next >= x.first && !x.isStale(next) || withEclipsed && x.eclipse.has(next)
			if listed && !visit(e.logged(next)) {
				return false
			}
			next, span = next+1, span-1
		}
		return len(entries) > 0 && next < end
	}
	for turn() {
	}
	return next, end
}

// List returns up to limit blobs from a position on. Its positions last until Close.
func (x *index) List(position uint64, limit int) (listing storage.Listing) {
	listing.Next, listing.End = x.walk(position, ^uint64(0), false, func(e storage.Logged) bool {
		if len(listing.Refs) == limit {
			return false
		}
		listing.Add(e)
		return true
	})
	return listing
}

// Unread returns the copies that were dropped since they cannot be read for now, and the log's end at that moment.
// It is for those who must account for every blob, since such a copy may be the only one.
func (x *index) Unread() (unread []storage.Logged, end uint64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, d := range x.damaged {
		if d.unread {
			unread = append(unread, d.logged(x.end()))
		}
	}
	slices.SortFunc(unread, func(a, b storage.Logged) int { return a.Digest.Compare(b.Digest) })
	return unread, x.end()
}

// Epoch names the positions of this opening.
func (s *Store) Epoch() uint64 { return s.epoch }

// Resume returns the position from which the holder of a cursor misses nothing.
func (s *Store) Resume(cursor storage.Cursor) uint64 {
	if cursor.Epoch == s.epoch {
		return cursor.Position
	}
	for _, past := range s.pastEpochs {
		if past.Epoch == cursor.Epoch {
			return min(cursor.Position, past.Position)
		}
	}
	return 0
}

// Firm reports whether all that the log lists is known to be on the disk.
func (s *Store) Firm() bool { return !s.loose.some.Load() }
