package disk

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
)

// looseTails are the ends of packs that a start could not make durable, as on a full disk. Their records may have
// been confirmed, so they are in the index, for readers and against collection. But they may be only in the
// page cache, so their blobs get no receipt, and count in no census, until they have been written again.
type looseTails struct {
	some    atomic.Bool
	mu      sync.Mutex
	blobs   map[packID][]content.Digest
	stamps  []content.Stamp
	digests map[content.Digest]bool // of both
}

func (l *looseTails) add(id packID, scan packScan) {
	if !l.some.Swap(true) {
		l.blobs, l.digests = map[packID][]content.Digest{}, map[content.Digest]bool{}
	}
	for _, e := range scan.entries {
		if e.offset >= scan.synced {
			l.blobs[id], l.digests[e.Digest] = append(l.blobs[id], e.Digest), true
		}
	}
	for _, stamp := range scan.stamps[scan.syncedStamps():] {
		l.stamps, l.digests[stamp.Digest] = append(l.stamps, stamp), true
	}
}

// fasten writes the loose tails again, if needed says so of one of their blobs. The caller does not hold the turn.
func (s *Store) fasten(needed func(loose map[content.Digest]bool) bool) error {
	l := &s.loose
	if !l.some.Load() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.digests) == 0 || !needed(l.digests) {
		return nil
	}
	for id, digests := range l.blobs {
		if err := s.evacuate(id, digests); err != nil {
			return err
		}
	}
	err := s.writeStamps(l.stamps)
	if err == nil {
		l.blobs, l.stamps, l.digests = nil, nil, nil
		l.some.Store(false)
	}
	return err
}

// fastenFor makes sure that no receipt for one of items rests on a loose tail.
func fastenFor[T any](s *Store, items []T, digest func(T) content.Digest) error {
	return s.fasten(func(loose map[content.Digest]bool) bool {
		return slices.ContainsFunc(items, func(item T) bool { return loose[digest(item)] })
	})
}

// ReadableSizes is Sizes with the blobs of loose tails, for an asker who only wants their bytes.
func (s *Store) ReadableSizes(asked []content.Stamp, onlyMarked bool) []int64 {
	return s.index.Sizes(asked, onlyMarked)
}

// Sizes is the index's, but counts no blob of a loose tail.
func (s *Store) Sizes(asked []content.Stamp, onlyMarked bool) []int64 {
	sizes := s.index.Sizes(asked, onlyMarked)
	if l := &s.loose; l.some.Load() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for i, blob := range asked {
			if l.digests[blob.Digest] {
				sizes[i] = -1
			}
		}
	}
	return sizes
}
