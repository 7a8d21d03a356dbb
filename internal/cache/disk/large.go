package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// A large blob's file holds each chunk followed by its checksum, so rot is found
// before a reader is given any of it, and the reader can go on at another node.

// PutLarge returns once the store durably holds the blob that fill writes. It
// calls fill only if it needs the bytes.
func (s *Store) PutLarge(ref content.Ref, fill func(io.Writer) error) error {
	switch {
	case !chunk.Large(ref.Size) || ref.Size > content.MaxBlobBytes:
		return fmt.Errorf("%w: a large blob cannot have %d bytes", ErrMismatch, ref.Size)
	case s.Has(ref):
		return nil
	case !s.hasRoom(ref.Size):
		return ErrFull
	}
	partial := s.fs.PathJoin(s.partialDir(), strconv.FormatUint(rand.Uint64(), 16))
	err := s.writeLarge(partial, ref, fill)
	if err == nil {
		err = s.fs.Rename(partial, s.largePath(ref))
	}
	if err == nil {
		err = s.syncDir(s.largeDir())
	}
	if err == nil {
		s.publish(entry{Ref: ref, location: location{pack: packID{salt: rand.Uint32()}}})
	} else {
		_ = s.fs.Remove(partial) // or else the next start does
	}
	return s.noteWrite(err)
}

func (s *Store) writeLarge(path string, ref content.Ref, fill func(io.Writer) error) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if isGone(err) {
		err = errors.Join(err, s.makeDirs()) // for the writer's next attempt
	}
	if err != nil {
		return err
	}
	w := newLargeWriter(file, ref)
	if err = cmp.Or(fill(w), w.finish()); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// chunkChecksum also fails for a good chunk in the wrong place.
func chunkChecksum(digest content.Digest, index int64, data []byte) uint32 {
	return checksum(binary.LittleEndian.Uint32(digest[:])+uint32(index), data)
}

// readLargeChunk fills raw with a chunk and its checksum.
func readLargeChunk(file io.ReaderAt, digest content.Digest, index int64, raw []byte) error {
	if _, err := file.ReadAt(raw, index*(chunk.Bytes+crcBytes)); err != nil {
		return err
	}
	length := len(raw) - crcBytes
	if binary.LittleEndian.Uint32(raw[length:]) != chunkChecksum(digest, index, raw[:length]) {
		return errChecksum
	}
	return nil
}

func (s *Store) largePath(ref content.Ref) string {
	return s.fs.PathJoin(s.largeDir(), ref.Digest.Hex()+"-"+strconv.FormatInt(ref.Size, 10))
}

func (s *Store) loadLarge() error {
	names, err := s.list(s.largeDir())
	for _, name := range names {
		digits, sizeText, _ := strings.Cut(name, "-")
		digest, digestErr := content.ParseDigest("sha256:" + digits)
		size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
		if digestErr != nil || sizeErr != nil || !chunk.Large(size) {
			continue
		}
		ref := content.Ref{Digest: digest, Size: size}
		if info, err := s.fs.Stat(s.largePath(ref)); err == nil && info.Size() >= size+crcBytes*chunk.Count(size) {
			s.publish(entry{Ref: ref})
		}
	}
	return err
}
