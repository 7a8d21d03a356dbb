package disk

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
)

// restore fills the empty index from the checkpoint, if that fits these packs. After an error, the index must be reset.
func (s *Store) restore(ids []packID) (*checkpoint, error) {
	file, err := s.fs.Open(s.checkpointPath())
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	c, err := decodeCheckpoint(data)
	if err != nil {
		return nil, err
	}
	if err := s.comparePacks(c, ids); err != nil {
		return nil, err
	}
	s.seed, s.latest, s.first, s.saved, s.base = c.Seed, c.Latest, c.First, c.End, c.End
	s.eclipse = newEclipse(c.First, c.End)
	hashes, err := s.readKeys(c.segments)
	if err != nil {
		return nil, err
	}
	s.fillTable(hashes)
	return c, s.warm()
}

// comparePacks returns an error if a pack has gone, has shrunk, or has come back since the checkpoint.
func (s *Store) comparePacks(c *checkpoint, ids []packID) error {
	known := make(map[packID]bool, len(c.packs))
	for _, saved := range c.packs {
		id := packID{saved.Number, saved.Salt}
		known[id] = true
		switch info, err := s.fs.Stat(s.packPath(id)); {
		case isGone(err) && (saved.Info.Doomed || saved.Info.Synced == 0):
		case err != nil:
			return fmt.Errorf("a pack is lost: %s", err.Error()) // not wrapped: it is not the checkpoint that is absent
		case info.Size() < int64(saved.Info.Synced):
			return fmt.Errorf("%s was cut short", id.name())
		}
	}
	if i := slices.IndexFunc(ids, func(id packID) bool { return id.number <= c.LastPack && !known[id] }); i >= 0 {
		return fmt.Errorf("it does not know of %s", ids[i].name())
	}
	return nil
}

// readKeys opens the segments, works out which entries are stale, and returns the hashes from the first entry on.
func (s *Store) readKeys(headers []segmentHeader) ([]uint32, error) {
	s.coverStale(s.end())
	hashes := make([]uint32, 0, s.end()-s.first)
	var keys []byte
	for _, h := range headers {
		g, err := openSegment(s.fs, s.indexDir(), h, &keys)
		if err != nil {
			return nil, fmt.Errorf("a segment is lost: %s", err.Error())
		}
		s.segments = append(s.segments, g)
		for position := max(h.First, s.first); position < h.End; position++ {
			key := keys[(position-h.First)*keyBytes:]
			ends := order.Uint32(key[4:])
			if hashes = append(hashes, order.Uint32(key)); ends&voidBit != 0 {
				s.setStale(position)
			}
			if back := uint64(ends &^ voidBit); back > 0 && back <= position-s.first {
				s.setStale(position - back)
			}
		}
	}
	return hashes, nil
}

// fillTable enters what is not stale. Each processor fills some of the shards.
func (x *index) fillTable(hashes []uint32) {
	const leastEach = 1 << 16
	workers := uint32(min(runtime.GOMAXPROCS(0), shards, len(hashes)/leastEach+1))
	var counts [shards]int
	for i, hash := range hashes {
		if !x.isStale(x.first + uint64(i)) {
			counts[hash>>keyBits]++
		}
	}
	var filling sync.WaitGroup
	defer filling.Wait()
	for worker := range workers {
		filling.Go(func() {
			from, to := worker*shards/workers, (worker+1)*shards/workers
			for i := from; i < to; i++ {
				if counts[i] > 0 {
					x.table[i].resize(counts[i])
				}
			}
			for i, hash := range hashes {
				if position := x.first + uint64(i); hash>>keyBits-from < to-from && !x.isStale(position) {
					x.table.insert(hash, uint32(position))
				}
			}
		})
	}
}

// warm reads the newest entries into memory, and returns an error if one of their large blobs' files is lost.
func (s *Store) warm() error {
	from := s.saved - min(s.saved-s.first, uint64(s.hotEntries))
	recent := make([]entry, s.saved-from)
	for _, g := range s.segments {
		if start := max(from, g.First); start < g.End {
			if err := g.read(start, recent[start-from:g.End-from]); err != nil {
				return err
			}
		}
	}
	s.recent, s.base = recent, from
	for i, e := range recent {
		if chunk.Large(e.Size) && !s.isStale(from+uint64(i)) && !s.isWhole(e) {
			return fmt.Errorf("the file of %s is lost", e.Digest)
		}
	}
	return nil
}

// adopt takes over the rest of a checkpoint that restore has passed.
func (s *Store) adopt(c *checkpoint, ids []packID) {
	s.pastEpochs, s.unsureBefore, s.commits.lastNumber = c.epochs, c.UnsureBefore, c.LastPack
	if c.UnsureBefore == undatedPeriod {
		s.unsureBefore, s.undated = c.Latest+1, true
	}
	s.Remember(c.note)
	for _, saved := range c.packs {
		id := packID{saved.Number, saved.Salt}
		if _, there := slices.BinarySearchFunc(ids, id, packID.compare); there {
			saved.Info.Doomed = false
			s.commits.packs[id] = &saved.Info
		}
	}
	reader := s.NewReader()
	defer reader.Close()
	for _, d := range c.damaged { // the disk may have been mended
		e := parseEntry(d.Entry[:])
		s.publish(e)
		_, _ = reader.VerifyChunk(e.Digest, d.Chunk)
	}
}

// sweepIndex removes the files that are no part of the index.
func (s *Store) sweepIndex() {
	kept := map[string]bool{checkpointName: true}
	for _, g := range s.segments {
		entries, keys := g.names()
		kept[entries], kept[keys] = true, true
	}
	names, _ := s.list(s.indexDir())
	for _, name := range names {
		if !kept[name] {
			_ = s.remove(s.fs.PathJoin(s.indexDir(), name)) // it costs only room
		}
	}
}
