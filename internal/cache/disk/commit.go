package disk

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// MaxWaitingBytes bounds the small blobs that wait for the disk. Past it comes ErrBusy.
const MaxWaitingBytes = 256 << 20

// A Blob is a small blob with its bytes.
type Blob struct {
	Digest content.Digest
	Data   []byte
}

// A group is the blobs that will share one sync.
type group struct {
	blobs []Blob
	size  int64
	done  chan struct{}
	err   error
}

// A committer lets writers gather in a group while the one before is syncing.
// Whichever of them next gets the turn writes for all.
type committer struct {
	mu        sync.Mutex
	gathering *group

	turn       chan struct{} // its holder owns the fields below
	pack       *packWriter   // nil until needed
	lastNumber uint32
}

func newCommitter() committer {
	return committer{gathering: &group{done: make(chan struct{})}, turn: make(chan struct{}, 1)}
}

// Put returns once the store durably holds a good copy of every blob.
func (s *Store) Put(blobs []Blob) error {
	fresh, size, err := s.sift(blobs)
	if err != nil || len(fresh) == 0 {
		return err
	}
	c := &s.commits
	c.mu.Lock()
	g := c.gathering
	if g.size+size > MaxWaitingBytes {
		c.mu.Unlock()
		return ErrBusy
	}
	g.blobs, g.size = append(g.blobs, fresh...), g.size+size
	c.mu.Unlock()

	select {
	case <-g.done:
	case c.turn <- struct{}{}:
		c.mu.Lock()
		mine := c.gathering == g
		if mine {
			c.gathering = &group{done: make(chan struct{})}
		}
		c.mu.Unlock()
		if mine {
			g.err = s.commit(g)
			close(g.done)
		}
		<-c.turn
	}
	return g.err
}

// sift verifies blobs, and returns those of which the store has no good copy.
func (s *Store) sift(blobs []Blob) (fresh []Blob, size int64, err error) {
	reader := s.NewReader()
	defer reader.Close()
	for _, blob := range blobs {
		if chunk.Large(int64(len(blob.Data))) || content.Sum(blob.Data) != blob.Digest {
			return nil, 0, ErrMismatch
		}
		if good, _ := reader.Verify(blob.Digest); !good { // when in doubt, write it again
			fresh, size = append(fresh, blob), size+headerBytes+int64(len(blob.Data))
		}
	}
	return fresh, size, nil
}

func (s *Store) commit(g *group) error {
	if !s.hasRoom(g.size) {
		return ErrFull
	}
	var entries []entry
	seen := make(map[content.Digest]bool, len(g.blobs))
	err := s.appendToPack(func(pack *packWriter) error {
		for _, blob := range g.blobs {
			if _, held := s.find(blob.Digest); !held && !seen[blob.Digest] {
				seen[blob.Digest] = true
				entries = append(entries, pack.addBlob(blob))
			}
		}
		if len(entries) == 0 {
			return nil
		}
		return s.syncPack(pack)
	})
	if err == nil {
		s.publish(entries...)
	}
	return err
}

// Tend saves new marks, without a sync, and finds out whether a full disk has
// room again. Call it now and then.
func (s *Store) Tend() {
	s.commits.turn <- struct{}{}
	defer func() { <-s.commits.turn }()
	marks, probe := s.takeUnsavedMarks(), s.outOfRoom.Load()
	if len(marks) == 0 && !probe {
		return
	}
	_ = s.appendToPack(func(pack *packWriter) error { // marks are hints, and Full tells the rest
		for _, digest := range marks {
			pack.add(header{kind: markRecord, digest: digest}, nil)
		}
		if !probe {
			return pack.flush()
		}
		pack.add(header{kind: checkpointRecord}, nil)
		return s.syncPack(pack)
	})
}
