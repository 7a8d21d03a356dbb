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
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A large blob's file holds each chunk followed by its checksum, so rot is found
// before a reader is given any of it, and the reader can go on at another node.

// PutLarge returns once the store durably holds the blob that fill writes, with that
// stamp or a later one. It calls fill only if it needs the bytes.
func (s *Store) PutLarge(ref content.Ref, stamp content.Period, priority storage.Priority, fill func(io.Writer) error) error {
	if !chunk.Large(ref.Size) || ref.Size > content.MaxBlobBytes {
		return fmt.Errorf("%w: a large blob cannot have %d bytes", storage.ErrMismatch, ref.Size)
	}
	stamps := []content.Stamp{{Digest: ref.Digest, Period: stamp}}
	reader := s.NewReader()
	defer reader.Close()
	if _, err := reader.VerifyChunk(ref.Digest, 0); err != nil { // which drops a file that is gone or cannot be opened
		return err
	}
	if err := s.Keep(stamps); err != nil || s.Sizes(stamps, false)[0] == ref.Size {
		return err
	}
	if !s.hasRoom(ref.Size) {
		return ErrFull
	}
	partial := s.fs.PathJoin(s.partialDir(), strconv.FormatUint(rand.Uint64(), 16))
	err := s.writeLarge(partial, ref, priority, fill)
	if err == nil {
		err = s.admitLarge(partial, ref, stamp)
	}
	if err != nil {
		_ = s.fs.Remove(partial) // or else the next start does
	}
	return s.noteWrite(err)
}

// admitLarge gives a synced file its name and its stamp, and puts it in the index.
func (s *Store) admitLarge(partial string, ref content.Ref, stamp content.Period) error {
	s.naming.RLock()
	defer s.naming.RUnlock()
	if err := s.fs.Rename(partial, s.largePath(ref)); err != nil {
		return err
	}
	if err := s.syncDir(s.largeDir()); err != nil {
		return err
	}
	e := entry{Ref: ref, location: location{pack: packID{salt: rand.Uint32()}}, stamp: max(stamp, s.stampOf(ref.Digest))}
	if e.stamp > 0 {
		if err := s.withTurn(func() error {
			return s.appendToPack(func(pack *packWriter) error {
				s.addStamp(pack, content.Stamp{Digest: e.Digest, Period: e.stamp})
				return s.syncPack(pack)
			})
		}); err != nil {
			return err
		}
	}
	s.publish(e)
	return nil
}

func (s *Store) writeLarge(path string, ref content.Ref, priority storage.Priority, fill func(io.Writer) error) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if isGone(err) {
		err = errors.Join(err, s.makeDirs()) // for the writer's next attempt
	}
	if err != nil {
		return err
	}
	w := newLargeWriter(file, ref, &s.bulk, priority)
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

func parseLargeName(name string) (content.Ref, bool) {
	digits, sizeText, _ := strings.Cut(name, "-")
	digest, digestErr := content.ParseDigest("sha256:" + digits)
	size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
	return content.Ref{Digest: digest, Size: size}, digestErr == nil && sizeErr == nil && chunk.Large(size)
}

func (s *Store) loadLarge() error {
	names, err := s.list(s.largeDir())
	for _, name := range names {
		ref, ok := parseLargeName(name)
		if !ok {
			continue
		}
		if info, err := s.fs.Stat(s.largePath(ref)); err == nil && info.Size() >= ref.Size+crcBytes*chunk.Count(ref.Size) {
			s.publish(entry{Ref: ref})
		}
	}
	return err
}
