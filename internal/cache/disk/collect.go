package disk

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// Invariants of collection:
//   - A blob leaves the index under the turn, which stamping holds too. Its file goes afterwards.
//   - A pack is deleted only if all its stamps are before the horizon. So the record of
//     a living blob's stamp is in a pack that stays, and never needs to be moved.
//   - A pack is deleted only once its living blobs are synced in another.

const (
	// entriesPerTurn bounds the time for which collection holds up writers and readers.
	entriesPerTurn    = 4096
	movedBytesPerTurn = 1 << 20

	// A pack is rewritten once one part in so many is dead.
	wasteShare         = 4
	wasteShareWhenFull = 64
)

// Collect deletes the blobs that are stamped before horizon. One call may run at a time.
func (s *Store) Collect(ctx context.Context, horizon content.Period) error {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	var spent []packID
	_ = s.withTurn(func() error {
		s.endPack() // so that a pack holds about one period's blobs, and most of them die together
		for id, latest := range s.commits.latest {
			if latest < horizon {
				spent = append(spent, id)
			}
		}
		return nil
	})
	living := s.expire(horizon, spent)
	err := s.removeLarge(ctx)
	// The emptiest go first, to make room for moving the others.
	slices.SortFunc(spent, func(a, b packID) int {
		return cmp.Or(cmp.Compare(living[a].bytes, living[b].bytes), cmp.Compare(a.number, b.number))
	})
	for _, id := range spent {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = cmp.Or(err, s.reclaim(id, living[id]))
	}
	return err
}

// survivors are the living blobs of a pack. One may be counted twice.
type survivors struct {
	digests []content.Digest
	bytes   int64
}

// expire takes the dead out of the index, and returns what lives on in each of the packs.
func (s *Store) expire(horizon content.Period, packs []packID) map[packID]survivors {
	living := make(map[packID]survivors, len(packs))
	for _, id := range packs {
		living[id] = survivors{}
	}
	// To the very end, since a blob that is stamped meanwhile moves there.
	for position, more := uint64(0), true; more; {
		_ = s.withTurn(func() error {
			position, more = s.expireFrom(position, horizon, living)
			return nil
		})
	}
	return living
}

func (x *index) expireFrom(position uint64, horizon content.Period, living map[packID]survivors) (next uint64, more bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	position = max(position, x.first)
	for next = min(position+entriesPerTurn, x.end()); position < next; position++ {
		e := &x.log[position-x.first]
		if e.stale = e.stale || e.stamp < horizon; e.stale {
			if position == x.first && (e.stamp < horizon || !x.isUnread(e)) {
				x.cutFirst()
			}
		} else if pack, counted := living[e.pack]; counted && !chunk.Large(e.Size) {
			living[e.pack] = survivors{append(pack.digests, e.Digest), pack.bytes + headerBytes + e.Size}
		}
	}
	if more = next < x.end(); !more {
		maps.DeleteFunc(x.damaged, func(_ content.Digest, d damage) bool { return d.stamp < horizon })
	}
	return next, more
}

// cutFirst removes the log's first entry, which is stale.
func (x *index) cutFirst() {
	if gap, _ := x.locate(x.log[0].Digest); x.positions[gap] == uint32(x.first) {
		delete(x.positions, gap)
		// A later key that was reached across the gap moves into it.
		for key := gap + 1; ; key++ {
			position, taken := x.positions[key]
			if !taken {
				break
			}
			if key-x.home(x.at(position).Digest) >= key-gap {
				delete(x.positions, key)
				x.positions[gap], gap = position, key
			}
		}
	}
	x.log, x.first = x.log[1:], x.first+1
}

// removeLarge deletes the files of large blobs that are not in the index.
func (s *Store) removeLarge(ctx context.Context) error {
	names, err := s.list(s.largeDir())
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		if ref, ok := parseLargeName(names[i]); ok && !s.Has(ref) && s.stampOf(ref.Digest) == 0 {
			s.naming.Lock()
			if !s.Has(ref) {
				err = cmp.Or(err, s.remove(s.largePath(ref)))
			}
			s.naming.Unlock()
		}
	}
	return err
}

func (s *Store) remove(path string) error {
	if err := s.fs.Remove(path); !isGone(err) {
		return err
	}
	return nil
}

// reclaim deletes a pack that has no living stamp, if that frees enough.
func (s *Store) reclaim(id packID, living survivors) error {
	if living.bytes > 0 {
		share := int64(wasteShare)
		if s.NearlyFull() {
			share = wasteShareWhenFull
		}
		info, err := s.fs.Stat(s.packPath(id))
		if err != nil || (info.Size()-living.bytes)*share < info.Size() {
			return err
		}
		if err := s.evacuate(id, living.digests); err != nil {
			return err
		}
	}
	if s.mayStillServe(id) {
		return nil
	}
	if err := errors.Join(s.remove(s.summaryPath(id)), s.remove(s.packPath(id))); err != nil {
		return err
	}
	return s.withTurn(func() error {
		delete(s.commits.latest, id)
		return nil
	})
}

// mayStillServe reports whether a pack has a blob that could not be read, and that nothing has replaced.
func (x *index) mayStillServe(id packID) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, d := range x.damaged {
		if d.unread && d.pack == id {
			return true
		}
	}
	return false
}

// evacuate moves those of the blobs that are still in a pack to the newest one.
func (s *Store) evacuate(id packID, digests []content.Digest) error {
	reader := s.NewReader()
	defer reader.Close()
	for len(digests) > 0 {
		var blobs []storage.Blob
		for size := int64(0); len(digests) > 0 && size < movedBytesPerTurn; digests = digests[1:] {
			e, held := s.find(digests[0])
			if !held || e.pack != id {
				continue
			}
			data, err := reader.read(e, 0, new([]byte))
			if err != nil {
				return err
			}
			if data != nil { // or else it is damaged, and repair brings it back
				blobs, size = append(blobs, storage.Blob{Digest: e.Digest, Data: data}), size+headerBytes+e.Size
			}
		}
		if err := s.withTurn(func() error { return s.move(id, blobs) }); err != nil {
			return err
		}
	}
	return nil
}

// move may use the disk's reserve, since it is how a full store gets room.
func (s *Store) move(from packID, blobs []storage.Blob) error {
	entries := make([]entry, len(blobs))
	err := s.appendToPack(func(pack *packWriter) error {
		for i, blob := range blobs {
			entries[i] = pack.addBlob(blob)
		}
		return s.syncPack(pack)
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, moved := range entries {
		if _, e := s.locate(moved.Digest); e != nil && e.pack == from {
			e.location = moved.location
		}
	}
	return nil
}
