// Package checkpoint copies one scheduler's store to another, a chunk at a time.
// The receiver asks for each chunk, so a lost message costs one chunk, and a
// restart of the receiver one file.
package checkpoint

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	outgoingDir = "outgoing"
	incomingDir = "incoming"
	chunkBytes  = 2 << 20
)

// A Source is a checkpoint that is on offer.
type Source struct {
	Offer *wire.CheckpointOffer

	disk    *disk.Disk
	dir     string
	checked int // how many of the files have been read through
}

func dirOf(d *disk.Disk, parent string, id uint64) string {
	return d.FS().PathJoin(d.Path(parent), fmt.Sprintf("%016x", id))
}

// RemoveSources deletes the checkpoints that an earlier run offered.
func RemoveSources(d *disk.Disk) error { return d.FS().RemoveAll(d.Path(outgoingDir)) }

// NewSource takes a checkpoint of a disk whose log ends at last.
func NewSource(d *disk.Disk, id uint64, last raftlog.Position) (*Source, error) {
	s := &Source{Offer: &wire.CheckpointOffer{Id: id, Last: last.Wire()}, disk: d, dir: dirOf(d, outgoingDir, id)}
	if err := s.take(); err != nil {
		return nil, errors.Join(err, s.Remove())
	}
	return s, nil
}

func (s *Source) take() error {
	if err := s.disk.Checkpoint(s.dir); err != nil {
		return err
	}
	fs := s.disk.FS()
	names, err := fs.List(s.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin(s.dir, name))
		if err != nil {
			return err
		}
		s.Offer.Files = append(s.Offer.Files, &wire.CheckpointFile{Name: name, Size: info.Size()})
	}
	return nil
}

// Read returns the chunk that a Sink wants. After an error the Source is of no more use.
func (s *Source) Read(want *wire.CheckpointChunk) (*wire.CheckpointChunk, error) {
	if want.GetRefused() {
		return nil, errors.New("the follower cannot use it")
	}
	files := s.Offer.GetFiles()
	if int(want.GetFile()) >= len(files) || want.GetOffset() < 0 || want.GetOffset() > files[want.GetFile()].GetSize() {
		return nil, fmt.Errorf("the checkpoint has no byte %d in file %d", want.GetOffset(), want.GetFile())
	}
	offered := files[want.GetFile()]
	path := s.disk.FS().PathJoin(s.dir, offered.GetName())
	if int(want.GetFile()) >= s.checked { // or rot here would spread to the follower
		if err := s.disk.CheckShared(path); err != nil {
			return nil, err
		}
		s.checked = int(want.GetFile()) + 1
	}
	chunk := &wire.CheckpointChunk{
		Id: want.GetId(), File: want.GetFile(), Offset: want.GetOffset(),
		Data: make([]byte, min(chunkBytes, max(want.GetSize(), 1), offered.GetSize()-want.GetOffset())),
	}
	if len(chunk.Data) == 0 {
		return chunk, nil
	}
	file, err := s.disk.FS().Open(path)
	if err != nil {
		return nil, err
	}
	_, err = file.ReadAt(chunk.Data, want.GetOffset())
	return chunk, errors.Join(err, file.Close())
}

// Remove deletes the checkpoint.
func (s *Source) Remove() error { return s.disk.FS().RemoveAll(s.dir) }
