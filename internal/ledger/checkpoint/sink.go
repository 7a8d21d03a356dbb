package checkpoint

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A file has this name until it is whole and synced.
const partialName = "partial"

// A Sink receives a checkpoint.
type Sink struct {
	Offer *wire.CheckpointOffer
	Dir   string

	fs      vfs.FS
	file    int   // the place in the offer of the one that is being received
	offset  int64 // how many of its bytes have come
	partial vfs.File
}

func removeSinks(d *disk.Disk) error { return d.FS().RemoveAll(d.Path(incomingDir)) }

// NewSink starts to receive a checkpoint, after the files of it that are already here.
func NewSink(d *disk.Disk, offer *wire.CheckpointOffer) (*Sink, error) {
	for _, file := range offer.GetFiles() {
		if name := file.GetName(); !filepath.IsLocal(name) || filepath.Base(name) != name {
			return nil, fmt.Errorf("a checkpoint may not hold a file named %q", name)
		}
	}
	s := &Sink{Offer: offer, Dir: dirOf(d, incomingDir, offer.GetId()), fs: d.FS()}
	if _, err := s.fs.Stat(s.Dir); err != nil {
		if err := removeSinks(d); err != nil {
			return nil, err
		}
	}
	for _, file := range offer.GetFiles() {
		if info, err := s.fs.Stat(s.fs.PathJoin(s.Dir, file.GetName())); err != nil || info.Size() != file.GetSize() {
			break
		}
		s.file++
	}
	return s, disk.MakeDir(s.fs, s.Dir)
}

// Want names the next chunk. It is nil once every file is in Dir.
func (s *Sink) Want() *wire.CheckpointChunk {
	if s.file == len(s.Offer.GetFiles()) {
		return nil
	}
	return &wire.CheckpointChunk{Id: s.Offer.GetId(), File: uint32(s.file), Offset: s.offset}
}

// Wants reports whether chunk is the next.
func (s *Sink) Wants(chunk *wire.CheckpointChunk) bool {
	want := s.Want()
	return want != nil && chunk.GetId() == want.Id && chunk.GetFile() == want.File && chunk.GetOffset() == want.Offset
}

// Write takes the next chunk's data. After an error the Sink is of no more use.
func (s *Sink) Write(data []byte) (err error) {
	partialPath := s.fs.PathJoin(s.Dir, partialName)
	if s.partial == nil {
		if s.partial, err = s.fs.Create(partialPath, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	if _, err := s.partial.WriteAt(data, s.offset); err != nil {
		return err
	}
	offered := s.Offer.GetFiles()[s.file]
	if s.offset += int64(len(data)); s.offset < offered.GetSize() {
		return nil
	}
	err = s.partial.Sync()
	_ = unix.Fadvise(int(s.partial.Fd()), 0, 0, unix.FADV_DONTNEED) // so that the next file reuses these pages
	if err := errors.Join(err, s.Close()); err != nil {
		return err
	}
	if err := s.fs.Rename(partialPath, s.fs.PathJoin(s.Dir, offered.GetName())); err != nil {
		return err
	}
	s.file, s.offset = s.file+1, 0
	return disk.SyncDir(s.fs, s.Dir)
}

// Close leaves the files that are whole for a later Sink.
func (s *Sink) Close() error {
	partial := s.partial
	if s.partial = nil; partial == nil {
		return nil
	}
	return partial.Close()
}
