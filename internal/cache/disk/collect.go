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
//   - A blob leaves the index under the turn, which stamping holds too. Its file goes after the next checkpoint.
//   - A pack is deleted only once its living blobs, and its stamps that still count, are synced in another.
//   - Nothing is deleted on the word of an index that is broken.

const (
	movedBytesPerTurn = 1 << 20
	// movedBlobsPerPass bounds the memory for the digests of blobs that are to be moved.
	movedBlobsPerPass = 1 << 22

	// A pack is rewritten once one part in so many is dead.
	wasteShare         = 4
	wasteShareWhenFull = 64
	// Most of a disk is in packs whose stamps still count, so there a small gain would rewrite all of it.
	youngWasteShareWhenFull = 16
)

// Shed gives up copies that other nodes keep, unless they have later stamps than these by now.
// The next collection frees their room.
func (s *Store) Shed(stamps []content.Stamp) {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	for batch := range slices.Chunk(stamps, entriesPerTurn) {
		_ = s.withTurn(func() error {
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, stamp := range batch {
				if e, position, held := s.locate(stamp.Digest); held && e.stamp <= stamp.Period {
					s.discard(position, e.Digest)
				}
			}
			return nil
		})
	}
}

// Collect deletes the blobs that are stamped before horizon. One call may run at a time.
func (s *Store) Collect(ctx context.Context, horizon content.Period) error {
	s.collecting.Lock()
	defer s.collecting.Unlock()
	packs := map[packID]*survivors{}
	_ = s.withTurn(func() error {
		s.endPack() // so that a pack holds about one period's blobs, and most of them die together
		for id, info := range s.commits.packs {
			packs[id] = &survivors{id: id, info: info, young: info.Latest >= horizon}
		}
		return nil
	})
	if err := s.expire(ctx, horizon, func(e entry) {
		if pack := packs[e.pack]; pack != nil {
			_, bytes := e.record()
			pack.blobs, pack.bytes = pack.blobs+1, pack.bytes+int64(bytes)
		}
	}); err != nil {
		return err
	}
	full := s.NearlyFull()
	doomed := slices.DeleteFunc(slices.Collect(maps.Values(packs)), func(p *survivors) bool { return !p.wasteful(full) })
	// The emptiest go first, to make room for moving the others.
	slices.SortFunc(doomed, func(a, b *survivors) int { return cmp.Or(cmp.Compare(a.bytes, b.bytes), a.id.compare(b.id)) })
	s.doom(doomed, true)
	defer s.doom(doomed, false)
	if err := s.checkpointOrNone(); err != nil {
		return err
	}
	return cmp.Or(s.removeLarge(ctx), s.reclaimAll(ctx, horizon, doomed))
}

// survivors are the living blobs of a pack. One may be counted twice.
type survivors struct {
	id    packID
	info  *packInfo
	young bool // it may have stamps that still count
	blobs int
	bytes int64
}

// wasteful reports whether deleting the pack frees enough.
func (p *survivors) wasteful(full bool) bool {
	size := int64(p.info.Synced)
	waste, share := size-p.bytes, int64(wasteShareWhenFull)
	if p.young {
		waste, share = int64(p.info.BlobBytes)-p.bytes, youngWasteShareWhenFull
	}
	if !full {
		share = wasteShare
	}
	return waste*share >= size && (waste > 0 || !p.young)
}

func (s *Store) doom(packs []*survivors, doomed bool) {
	_ = s.withTurn(func() error {
		for _, pack := range packs {
			pack.info.Doomed = doomed
		}
		return nil
	})
}

// expire takes the dead out of the index, and shows living each small blob that is left.
func (s *Store) expire(ctx context.Context, horizon content.Period, living func(entry)) error {
	// To the very end, since a blob that is stamped meanwhile moves there.
	for position, more := uint64(0), true; more && ctx.Err() == nil; {
		s.mu.RLock()
		position = max(position, s.first)
		entries := s.stretch(position, entriesPerTurn)
		s.mu.RUnlock()
		_ = s.withTurn(func() error {
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, e := range entries {
				s.expireOne(position, e, horizon, living)
				position++
			}
			more = position < s.end() && s.check() == nil
			return nil
		})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.damaged, func(_ content.Digest, d damage) bool { return d.stamp < horizon })
	return cmp.Or(s.check(), ctx.Err())
}

func (x *index) expireOne(position uint64, e entry, horizon content.Period, living func(entry)) {
	switch {
	case position < x.first:
	case x.isStale(position):
		if position == x.first {
			x.cutFirst()
		}
	case e.stamp < horizon:
		x.discard(position, e.Digest)
	case !chunk.Large(e.Size):
		living(e)
	}
}

// removeLarge deletes the files of large blobs that the index does not name.
func (s *Store) removeLarge(ctx context.Context) error {
	names, err := s.list(s.largeDir())
	for i := 0; i < len(names) && ctx.Err() == nil; i++ {
		file, ok := parseLargeName(names[i])
		named := func() bool {
			e, known := s.heldOrDamaged(file.Digest)
			return known && e.largeName() == names[i] || s.check() != nil
		}
		if ok && !named() {
			s.naming.Lock()
			if !named() {
				err = cmp.Or(err, s.remove(s.largePath(file)))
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

// reclaimAll deletes packs in their order. One that fails does not hold up the others.
func (s *Store) reclaimAll(ctx context.Context, horizon content.Period, doomed []*survivors) (err error) {
	for len(doomed) > 0 {
		count, blobs, living := 0, 0, map[packID][]content.Digest{}
		for ; count < len(doomed) && blobs < movedBlobsPerPass; count++ {
			blobs, living[doomed[count].id] = blobs+doomed[count].blobs, nil
		}
		if blobs > 0 {
			if err := s.expire(ctx, horizon, func(e entry) {
				if digests, wanted := living[e.pack]; wanted {
					living[e.pack] = append(digests, e.Digest)
				}
			}); err != nil {
				return err
			}
		}
		for _, pack := range doomed[:count] {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			err = cmp.Or(err, s.reclaim(pack.id, pack.young, living[pack.id]))
		}
		doomed = doomed[count:]
	}
	return err
}

// carryStamps writes those of a pack's stamps that still count to the newest one. It reports whether it has seen all.
func (s *Store) carryStamps(id packID) (all bool, err error) {
	file, err := s.fs.Open(s.packPath(id))
	if err != nil {
		return false, err
	}
	scan, _, err := s.scanPack(file, id, 0)
	if err = errors.Join(err, file.Close()); err != nil || scan.gaps {
		return false, err
	}
	stamps := slices.DeleteFunc(scan.stamps, func(stamp content.Stamp) bool { return s.stampOf(stamp.Digest) != stamp.Period })
	return true, s.writeStamps(stamps)
}

// writeStamps syncs records of stamps that the index has already.
func (s *Store) writeStamps(stamps []content.Stamp) error {
	if len(stamps) == 0 {
		return nil
	}
	return s.withTurn(func() error {
		return s.appendToPack(func(pack *packWriter) error {
			for _, stamp := range stamps {
				s.addStamp(pack, stamp)
			}
			return s.syncPack(pack)
		})
	})
}

// reclaim deletes a pack, after it has moved what lives on.
func (s *Store) reclaim(id packID, young bool, living []content.Digest) error {
	if young {
		if all, err := s.carryStamps(id); !all || err != nil {
			return err
		}
	}
	if err := cmp.Or(s.evacuate(id, living), s.check()); err != nil {
		return err
	}
	if s.mayStillServe(id) {
		return nil
	}
	if err := errors.Join(s.remove(s.summaryPath(id)), s.remove(s.packPath(id))); err != nil {
		return err
	}
	_ = s.syncDir(s.packDir()) // or else it may come back, and no later checkpoint fits
	return s.withTurn(func() error {
		delete(s.commits.packs, id)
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
				blobs = append(blobs, storage.Blob{Digest: e.Digest, Data: data, Size: int(e.Size)})
				size += headerBytes + int64(len(data))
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
		if e, position, held := s.locate(moved.Digest); held && e.pack == from {
			e.location = moved.location
			s.replace(position, e)
		}
	}
	return nil
}
