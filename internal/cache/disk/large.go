package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A large blob's file holds each chunk followed by its checksum, so rot is found
// before a reader is given any of it, and the reader can go on at another node.
// The chunks are packed, and come after a table of where each begins and the last one ends, in 8 bytes each.
// A file from before version 3 has no suffix, no table, and plain chunks.
const (
	packedSuffix = ".z"
	offsetBytes  = 8
)

func largeEntry(ref content.Ref) entry { return entry{Ref: ref, location: location{packed: 1}} }

// PutLarge returns once the store durably holds the blob that fill writes, with that
// stamp or a later one. It calls fill only if it needs the bytes.
func (s *Store) PutLarge(ref content.Ref, stamp content.Period, priority storage.Priority, fill func(chunk.Writer) error) error {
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
		err = s.admitLarge(partial, ref, stamp, priority)
	}
	if err != nil {
		_ = s.fs.Remove(partial) // or else the next start does
	}
	return s.noteWrite(err)
}

// admitLarge gives a synced file its name and its stamp, and puts it in the index.
func (s *Store) admitLarge(partial string, ref content.Ref, stamp content.Period, priority storage.Priority) error {
	s.naming.RLock()
	defer s.naming.RUnlock()
	e := largeEntry(ref)
	_, absence := s.fs.Stat(s.largePath(e))
	err := s.fs.Rename(partial, s.largePath(e))
	if err == nil && !isGone(absence) { // or else a crash could leave the record with the old file, which may be rotten
		err = s.syncDir(s.largeDir())
	}
	if e.stamp = stamp; err != nil {
		return err
	}
	return s.join(group{large: []entry{e}}, priority)
}

// addLarge completes a large blob's entry, and records it. The caller holds the turn.
func (s *Store) addLarge(pack *packWriter, e *entry) {
	e.pack.salt, e.stamp = rand.Uint32(), max(e.stamp, s.stampOf(e.Digest))
	pack.add(header{kind: largeRecord, digest: e.Digest, blobSize: e.Size}, nil)
	s.addStamp(pack, content.Stamp{Digest: e.Digest, Period: e.stamp})
}

func (s *Store) writeLarge(path string, ref content.Ref, priority storage.Priority, fill func(chunk.Writer) error) error {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if isGone(err) {
		err = errors.Join(err, s.makeDirs()) // for the writer's next attempt
	}
	if err != nil {
		return err
	}
	w := newLargeWriter(file, ref, &s.bulk, priority)
	return errors.Join(cmp.Or(fill(w), w.finish()), file.Close())
}

// chunkChecksum also fails for a good chunk in the wrong place.
func chunkChecksum(digest content.Digest, index int64, data []byte) uint32 {
	return checksum(order.Uint32(digest[:])+uint32(index), data)
}

// readLargeChunk returns a packed chunk, inside buffer.
func readLargeChunk(file io.ReaderAt, e entry, index int64, buffer *[]byte) ([]byte, error) {
	start, length, err := findChunk(file, e, index)
	if err != nil {
		return nil, err
	}
	raw := resized(buffer, length+crcBytes)
	if _, err := file.ReadAt(raw, start); err != nil {
		return nil, err
	}
	if order.Uint32(raw[length:]) != chunkChecksum(e.Digest, index, raw[:length]) {
		return nil, errChecksum
	}
	return raw[:length], nil
}

// findChunk says where a chunk lies, without its checksum. That also shows whether the table was right.
func findChunk(file io.ReaderAt, e entry, index int64) (start int64, length int, err error) {
	length = chunk.Length(e.Size, index)
	if e.packed == 0 {
		return index * (chunk.Bytes + crcBytes), length, nil
	}
	var bounds [2 * offsetBytes]byte
	if _, err := file.ReadAt(bounds[:], index*offsetBytes); err != nil {
		return 0, 0, err
	}
	from, to := order.Uint64(bounds[:]), order.Uint64(bounds[offsetBytes:])
	if from > 2*content.MaxBlobBytes || to <= from+crcBytes || to > from+crcBytes+uint64(length) {
		return 0, 0, errChecksum
	}
	return int64(from), int(to-from) - crcBytes, nil
}

func (e entry) largeName() string {
	name := e.Digest.Hex() + "-" + strconv.FormatInt(e.Size, 10)
	if e.packed > 0 {
		name += packedSuffix
	}
	return name
}

func (s *Store) largePath(e entry) string { return s.fs.PathJoin(s.largeDir(), e.largeName()) }

func parseLargeName(name string) (entry, bool) {
	name, packed := strings.CutSuffix(name, packedSuffix)
	digits, sizeText, _ := strings.Cut(name, "-")
	digest, digestErr := content.ParseDigest("sha256:" + digits)
	size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
	e := entry{Ref: content.Ref{Digest: digest, Size: size}}
	if packed {
		e = largeEntry(e.Ref)
	}
	return e, digestErr == nil && sizeErr == nil && chunk.Large(size) && size <= content.MaxBlobBytes
}

// isWhole reports whether a large blob's file is there, and not known to be cut short.
func (s *Store) isWhole(e entry) bool {
	info, err := s.fs.Stat(s.largePath(e))
	if err != nil {
		return false
	}
	file, err := s.fs.Open(s.largePath(e))
	if err != nil {
		return !isBad(err)
	}
	defer func() { _ = file.Close() }()
	start, length, err := findChunk(file, e, chunk.Count(e.Size)-1)
	return !isBad(err) && info.Size() >= start+int64(length)+crcBytes
}

// DropLostFiles finds the large blobs whose files are gone, which then count as damaged.
func (s *Store) DropLostFiles(ctx context.Context) {
	names, err := s.list(s.largeDir())
	if err != nil {
		return // which says nothing of any file
	}
	reader := s.NewReader()
	defer reader.Close()
	for position, end := uint64(0), s.List(0, 0).End; position < end && ctx.Err() == nil; {
		listing := s.List(position, entriesPerTurn)
		for _, ref := range listing.Refs {
			if !chunk.Large(ref.Size) {
				continue
			}
			if _, listed := slices.BinarySearch(names, largeEntry(ref).largeName()); !listed {
				_, _ = reader.VerifyChunk(ref.Digest, 0) // it may be newer than the listing, or of the older kind
			}
		}
		position = listing.Next
	}
}

// loadLarge enters the files of large blobs. Of two for one blob, the later kind comes last.
func (s *Store) loadLarge() error {
	names, err := s.list(s.largeDir())
	for _, name := range names {
		if e, ok := parseLargeName(name); ok && s.isWhole(e) {
			s.publish(e)
		}
	}
	return err
}
