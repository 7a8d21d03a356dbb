package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A checkpoint says that the index's segments reflect the packs up to certain lengths. A start then reads only the
// records after those. It is derived from the packs, so one that does not fit them is thrown away.
//
// Invariants:
//   - All that a checkpoint names was synced before it.
//   - No file is deleted that the checkpoint on the disk needs. If none can be written first, that one is removed.
//   - Its note is of the same moment as its index, and goes wherever that goes. An older one might claim a shed copy.
type checkpoint struct {
	checkpointHead
	epochs   []storage.Cursor // each with the position up to which it has this log
	segments []segmentHeader
	packs    []savedPack
	damaged  []savedDamage
	note     []byte
}

type checkpointHead struct {
	Seed, First, End     uint64
	Latest, UnsureBefore content.Period
	LastPack             uint32
}

type savedPack struct {
	Number, Salt uint32
	Info         packInfo
}

type savedDamage struct {
	Entry [entryBytes]byte
	Chunk int64
}

const (
	checkpointName = "checkpoint"
	// keptEpochs is through how many starts of this node a peer may sleep, and keep its cursor.
	keptEpochs = 32
)

// undatedPeriod is a checkpoint's UnsureBefore while the store has yet to be told the present period. See Store.Date.
const undatedPeriod = math.MaxUint32 - 1

var errInDoubt = errors.New("the index reflects packs that could not be read or synced")

// A saver writes checkpoints. Its lock comes before the turn.
type saver struct {
	sync.Mutex
	last []byte // the checkpoint that is on the disk, if that is known
	note atomic.Pointer[[]byte]
}

func (s *Store) indexDir() string       { return s.fs.PathJoin(s.dir, "index") }
func (s *Store) checkpointPath() string { return s.fs.PathJoin(s.indexDir(), checkpointName) }

// Remember has later checkpoints keep a note, which may speak of all that the store has taken so far.
func (s *Store) Remember(note []byte) { s.saver.note.Store(&note) }

// Note returns the last note. After a start that may be an earlier one, or none, as fits what the disk still holds.
// There is none if the start found that synced records are lost.
func (s *Store) Note() []byte {
	if note := s.saver.note.Load(); note != nil {
		return *note
	}
	return nil
}

// Checkpoint saves the index, if it has changed, and lets go of its older entries' memory. It returns the size of
// what it must write each time. A failure costs only that memory, and time at the next start.
func (s *Store) Checkpoint() (size int, err error) {
	s.saver.Lock()
	defer s.saver.Unlock()
	c := s.snapshot()
	if err := cmp.Or(s.check(), s.spill(c.End)); err != nil {
		return 0, err
	}
	if c.UnsureBefore == math.MaxUint32 {
		return 0, errInDoubt
	}
	for _, g := range s.segments {
		if g.First < c.First {
			g.end() // so that it can go, once the front has passed it
		}
		if g.End > c.First {
			c.segments = append(c.segments, g.segmentHeader)
		}
	}
	data := c.encode()
	if bytes.Equal(data, s.saver.last) {
		return len(data), nil
	}
	s.saver.last = nil
	if err := s.writeCheckpoint(bytes.Clone(data)); err != nil { // a vfs.File may change what it is given
		return 0, err
	}
	s.saver.last = data
	s.mu.Lock()
	s.eclipse.settle(c.First)
	s.mu.Unlock()
	s.dropSegments(c.First)
	return len(data), nil
}

// snapshot returns a checkpoint but for its segments. It holds the turn, so all that is synced is in the index.
func (s *Store) snapshot() *checkpoint {
	s.mu.RLock()
	c, unsureBefore := new(checkpoint), s.unsureBefore
	if s.undated {
		unsureBefore = max(unsureBefore, undatedPeriod)
	}
	s.mu.RUnlock()
	if !s.Firm() {
		unsureBefore = math.MaxUint32
	}
	_ = s.withTurn(func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.eclipse.begin(s.end())
		c.note = s.Note()
		c.checkpointHead = checkpointHead{s.seed, s.first, s.end(), s.latest, unsureBefore, s.commits.lastNumber}
		for id, info := range s.commits.packs {
			c.packs = append(c.packs, savedPack{id.number, id.salt, *info})
		}
		for _, d := range s.damaged {
			c.damaged = append(c.damaged, savedDamage{[entryBytes]byte(d.append(nil, 0)), d.chunk})
		}
		return nil
	})
	slices.SortFunc(c.packs, func(a, b savedPack) int { return cmp.Compare(a.Number, b.Number) })
	slices.SortFunc(c.damaged, func(a, b savedDamage) int { return bytes.Compare(a.Entry[:], b.Entry[:]) })
	kept := s.pastEpochs[max(0, len(s.pastEpochs)-keptEpochs):]
	c.epochs = append(slices.Clone(kept), storage.Cursor{Epoch: s.epoch, Position: c.End})
	return c
}

// spill syncs the log's entries before a position to its segments. The caller holds the saver.
func (s *Store) spill(end uint64) error {
	for s.saved < end {
		s.mu.RLock()
		unsaved := s.recent[s.saved-s.base : end-s.base]
		s.mu.RUnlock()
		if err := s.extend(unsaved[:min(len(unsaved), s.hotEntries)]); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	cold := min(max(0, len(s.recent)-s.hotEntries, int(s.first)-int(s.base)), int(s.saved-s.base))
	s.recent, s.base = s.recent[cold:], s.base+uint64(cold)
	return nil
}

// segmentFactor makes a segment so much longer than the log's part in memory.
const segmentFactor = 2

func (s *Store) extend(entries []entry) (err error) {
	var g *segment
	if len(s.segments) > 0 {
		g = s.segments[len(s.segments)-1]
	}
	fresh := g == nil || g.keys == nil
	if fresh {
		if err := s.makeDirs(); err != nil {
			return err
		}
		if g, err = createSegment(s.fs, s.indexDir(), s.saved); err != nil {
			return err
		}
	}
	h, err := g.append(entries, s.hash)
	if err == nil && fresh {
		err = s.syncDir(s.indexDir())
	}
	if err != nil || h.End-h.First >= uint64(segmentFactor*s.hotEntries) {
		g.end()
	}
	if err != nil {
		if fresh {
			s.removeSegment(g)
		}
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if g.segmentHeader, s.saved = h, h.End; fresh {
		s.segments = append(s.segments, g)
	}
	return nil
}

// dropSegments deletes those that end before a position.
func (s *Store) dropSegments(first uint64) {
	for len(s.segments) > 0 && s.segments[0].End <= first {
		s.mu.Lock()
		g := s.segments[0]
		s.segments = s.segments[1:]
		s.mu.Unlock()
		s.removeSegment(g)
	}
}

func (s *Store) removeSegment(g *segment) {
	g.close()
	entries, keys := g.names()
	_ = s.remove(s.fs.PathJoin(s.indexDir(), entries)) // or else the next start does
	_ = s.remove(s.fs.PathJoin(s.indexDir(), keys))
}

func (s *Store) writeCheckpoint(data []byte) error {
	draft := s.checkpointPath() + ".new"
	file, err := s.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.fs.Rename(draft, s.checkpointPath())
	}
	if err != nil {
		return err
	}
	return s.syncDir(s.indexDir())
}

// checkpointOrNone leaves no checkpoint on the disk that is older than the call. It needs no room.
func (s *Store) checkpointOrNone() error {
	if _, err := s.Checkpoint(); err == nil {
		return nil
	}
	return s.removeCheckpoint()
}

func (s *Store) removeCheckpoint() error {
	s.saver.Lock()
	defer s.saver.Unlock()
	s.saver.last = nil
	if err := cmp.Or(s.remove(s.checkpointPath()), s.syncDir(s.indexDir())); err != nil && !isGone(err) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.eclipse = newEclipse(s.first, 0)
	return nil
}

// encode writes the head, each list after its length, and a checksum.
func (c *checkpoint) encode() []byte {
	data, _ := binary.Append(nil, order, c.checkpointHead) // every field has a fixed size
	data = appendList(appendList(appendList(data, c.epochs), c.segments), c.packs)
	data = appendList(appendList(data, c.damaged), c.note)
	return order.AppendUint32(data, checksum(0, data))
}

func appendList[T any](data []byte, list []T) []byte {
	data, _ = binary.Append(order.AppendUint32(data, uint32(len(list))), order, list)
	return data
}

func decodeCheckpoint(data []byte) (*checkpoint, error) {
	end := len(data) - crcBytes
	if end < 0 || order.Uint32(data[end:]) != checksum(0, data[:end]) {
		return nil, errChecksum
	}
	c, from := new(checkpoint), bytes.NewReader(data[:end])
	return c, cmp.Or(binary.Read(from, order, &c.checkpointHead), readList(from, &c.epochs),
		readList(from, &c.segments), readList(from, &c.packs), readList(from, &c.damaged), readList(from, &c.note))
}

func readList[T any](from *bytes.Reader, list *[]T) error {
	var length uint32
	if err := binary.Read(from, order, &length); err != nil || int(length) > from.Len() {
		return io.ErrUnexpectedEOF
	}
	*list = make([]T, length)
	return binary.Read(from, order, *list)
}
