package disk

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// MaxWaitingBytes bounds the small blobs that wait for the disk. Past it comes ErrBusy.
const MaxWaitingBytes = 256 << 20

// A disk does only so many operations a second, and a busy node's syncs would take them all. So writes that can wait
// gather for restFactor times as long as the last commit took, and leave the disk idle for those that cannot.
const restFactor, longestRest = 8, 10 * time.Millisecond

// A group is the blobs that will share one sync.
type group struct {
	blobs     []storage.Blob
	stamps    []content.Stamp // for other blobs, if they are held
	large     []entry         // whose files are synced, and have their names
	size      int64           // of blobs
	full      bool            // only stamps were written
	done      chan struct{}
	err       error
	namingErr error // of large alone
}

// A committer lets writers gather in a group while the one before is syncing.
// Whichever of them next gets the turn writes for all.
type committer struct {
	mu        sync.Mutex
	gathering *group
	began     time.Time     // the last commit
	took      time.Duration // the last one that has ended
	waiting   atomic.Int64  // bytes, in a group or on their way to one
	syncs     atomic.Int64
	tally     atomic.Uint64
	opening   uint64 // the highest tally that the disk can have given before this start

	turn       chan struct{} // its holder owns the fields below
	pack       *packWriter   // nil until needed
	lastNumber uint32
	packs      map[packID]*packInfo
}

func newCommitter() committer {
	return committer{gathering: &group{done: make(chan struct{})}, turn: make(chan struct{}, 1), packs: map[packID]*packInfo{}}
}

// Put returns once the store durably holds a good copy of every blob, with its stamp or a later one.
func (s *Store) Put(blobs []storage.Blob, priority storage.Priority) error {
	if err := fastenFor(s, blobs, func(blob storage.Blob) content.Digest { return blob.Digest }); err != nil {
		return err
	}
	fresh, left, err := s.sift(blobs)
	if err != nil || len(fresh) == 0 {
		return err
	}
	release, err := s.admit(left, priority)
	if err != nil {
		return err
	}
	defer release()
	if left < bulkBytes && priority == storage.Foreground {
		return s.join(group{blobs: fresh}, priority)
	}
	for len(fresh) > 0 && err == nil {
		count, bytes := 0, int64(0)
		for ; count < len(fresh) && (count == 0 || bytes+recordBytes(fresh[count]) <= pieceBytes); count++ {
			bytes += recordBytes(fresh[count])
		}
		err = s.bulk.do(priority, bytes, left, func() error { return s.join(group{blobs: fresh[:count]}, priority) })
		fresh, left = fresh[count:], left-bytes
	}
	return err
}

func recordBytes(blob storage.Blob) int64 { return headerBytes + int64(len(blob.Data)) }

// admit counts bytes as waiting for the disk, until release is called. The last quarter is kept for urgent writes.
func (s *Store) admit(size int64, priority storage.Priority) (release func(), err error) {
	release = func() { s.commits.waiting.Add(-size) }
	if waiting := s.commits.waiting.Add(size); waiting > MaxWaitingBytes || priority > storage.Foreground && waiting > MaxWaitingBytes*3/4 {
		release()
		return nil, ErrBusy
	}
	return release, nil
}

// Ready returns the error with which Put would refuse a batch of new blobs, or soon would.
func (s *Store) Ready() error {
	if s.Full() {
		return ErrFull
	}
	if s.commits.waiting.Load() > MaxWaitingBytes/2 {
		return ErrBusy
	}
	return nil
}

// Keep durably raises the stamps of those blobs that are held. Sizes then tells which they are.
// It works on a full store too.
func (s *Store) Keep(stamps []content.Stamp) error {
	if err := fastenFor(s, stamps, func(stamp content.Stamp) content.Digest { return stamp.Digest }); err != nil {
		return err
	}
	var later []content.Stamp
	for _, stamp := range stamps {
		if stamp.Period == 0 {
			continue
		}
		if e, held := s.find(stamp.Digest); held && e.stamp < stamp.Period {
			later = append(later, stamp)
		}
	}
	if len(later) == 0 {
		return nil
	}
	release, err := s.admit(int64(len(later))*headerBytes, storage.Foreground)
	if err != nil {
		return err
	}
	defer release()
	return s.join(group{stamps: later}, storage.Foreground)
}

// join adds to the group that is gathering, and waits for its commit.
func (s *Store) join(part group, priority storage.Priority) error {
	s.writers.add(1)
	defer s.writers.add(-1)
	c := &s.commits
	c.mu.Lock()
	g := c.gathering
	g.blobs, g.stamps = append(g.blobs, part.blobs...), append(g.stamps, part.stamps...)
	g.large = append(g.large, part.large...)
	for _, blob := range part.blobs {
		g.size += recordBytes(blob)
	}
	rest, worthSyncing := min(restFactor*c.took, longestRest)-time.Since(c.began), g.size >= bulkBytes
	c.mu.Unlock()

	if priority > storage.Foreground && rest > 0 && !worthSyncing {
		select {
		case <-g.done:
		case <-time.After(rest):
		}
	}
	select {
	case <-g.done:
	case c.turn <- struct{}{}:
		c.mu.Lock()
		mine := c.gathering == g
		if mine {
			c.gathering, c.began = &group{done: make(chan struct{})}, time.Now()
		}
		c.mu.Unlock()
		if mine {
			g.err = s.commit(g)
			c.mu.Lock()
			c.took = time.Since(c.began)
			c.mu.Unlock()
			close(g.done)
		}
		<-c.turn
	}
	switch {
	case g.err == nil && g.full && len(part.blobs) > 0:
		return ErrFull
	case g.err == nil && len(part.large) > 0:
		return g.namingErr
	}
	return g.err
}

// plainBuffers hold chunks that are unpacked only to be hashed.
var plainBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sift verifies blobs, and returns those of which the store has no good copy with a late enough stamp.
func (s *Store) sift(blobs []storage.Blob) (fresh []storage.Blob, size int64, err error) {
	reader := s.NewReader()
	defer reader.Close()
	buffer := plainBuffers.Get().(*[]byte)
	defer plainBuffers.Put(buffer)
	for _, blob := range blobs {
		if !blob.Checked {
			if _, err := blob.Plain(buffer); err != nil {
				return nil, 0, err
			}
		}
		good, err := reader.Verify(blob.Digest)
		if err != nil {
			return nil, 0, err
		}
		if !good || s.stampOf(blob.Digest) < blob.Stamp {
			fresh, size = append(fresh, blob), size+recordBytes(blob)
		}
	}
	return fresh, size, nil
}

func (s *Store) commit(g *group) error {
	fresh, stamps := s.plan(g)
	if len(fresh) == 0 && len(stamps) == 0 && len(g.large) == 0 {
		return nil
	}
	var naming errgroup.Group
	if len(g.large) > 0 { // a start passes over a record whose file has no name
		naming.Go(func() error { return s.syncDir(s.largeDir()) })
	}
	entries := make([]entry, len(fresh))
	err := s.appendToPack(func(pack *packWriter) error {
		for i, blob := range fresh {
			entries[i] = pack.addBlob(blob)
			s.addStamp(pack, content.Stamp{Digest: blob.Digest, Period: blob.Stamp})
		}
		for i := range g.large {
			s.addLarge(pack, &g.large[i])
		}
		for _, stamp := range stamps {
			s.addStamp(pack, stamp)
		}
		return s.syncPack(pack)
	})
	if g.namingErr = naming.Wait(); g.namingErr == nil {
		entries = slices.Concat(entries, g.large)
	}
	if err == nil {
		s.publish(entries...)
		s.raise(stamps...)
	}
	return err
}

// plan returns the blobs of a group that must be written, and the stamps that must be raised.
// It holds the turn, so nothing that it finds is collected before they are.
func (s *Store) plan(g *group) (fresh []storage.Blob, stamps []content.Stamp) {
	room := len(g.blobs) == 0 || s.hasRoom(g.size)
	planned := make(map[content.Digest]content.Period, len(g.blobs))
	for _, blob := range g.blobs {
		_, again := planned[blob.Digest]
		if _, held := s.find(blob.Digest); held || again {
			g.stamps = append(g.stamps, content.Stamp{Digest: blob.Digest, Period: blob.Stamp})
		} else if room {
			blob.Stamp = max(blob.Stamp, s.stampOf(blob.Digest))
			fresh, planned[blob.Digest] = append(fresh, blob), blob.Stamp
		} else {
			g.full = true
		}
	}
	for _, stamp := range g.stamps {
		before, known := planned[stamp.Digest]
		if e, held := s.find(stamp.Digest); held && !known {
			before, known = e.stamp, true
		}
		if known && before < stamp.Period {
			stamps, planned[stamp.Digest] = append(stamps, stamp), stamp.Period
		}
	}
	return fresh, stamps
}

func (s *Store) addStamp(pack *packWriter, stamp content.Stamp) {
	if stamp.Period > 0 {
		pack.add(noteHeader(stampRecord, stamp), nil)
		pack.info.Latest = max(pack.info.Latest, stamp.Period)
	}
}

func (s *Store) withTurn(work func() error) error {
	s.commits.turn <- struct{}{}
	defer func() { <-s.commits.turn }()
	return work()
}

// Tend saves new marks, without a sync, and finds out whether a full disk has
// room again. Call it now and then.
func (s *Store) Tend() {
	_ = s.fasten(func(map[content.Digest]bool) bool { return true }) // or else the next call does
	s.commits.turn <- struct{}{}
	defer func() { <-s.commits.turn }()
	marks, probe := s.takeUnsavedMarks(), s.outOfRoom.Load()
	if len(marks) == 0 && !probe {
		return
	}
	_ = s.appendToPack(func(pack *packWriter) error { // marks are hints, and Full tells the rest
		for _, mark := range marks {
			pack.add(noteHeader(markRecord, mark), nil)
		}
		if !probe {
			return pack.flush()
		}
		pack.add(header{kind: checkpointRecord}, nil)
		return s.syncPack(pack)
	})
}
