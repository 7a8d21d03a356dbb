package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

var errChecksum = errors.New("wrong checksum")

// A Reader reads a batch of blobs from one goroutine. It keeps the last pack open.
type Reader struct {
	store   *Store
	id      packID
	pack    vfs.File
	scratch []byte
}

// NewReader returns a Reader, to be closed after its batch.
func (s *Store) NewReader() *Reader { return &Reader{store: s} }

// Close releases the open pack.
func (r *Reader) Close() {
	if r.pack != nil {
		_ = r.pack.Close()
		r.pack = nil
	}
}

// Chunk returns one verified chunk of a blob, packed, or nil if there is no good copy.
// An error says nothing about the blob.
func (r *Reader) Chunk(ref content.Ref, index int64) ([]byte, error) {
	e, ok := r.store.find(ref.Digest)
	if !ok || e.Size != ref.Size || chunk.Length(e.Size, index) == 0 {
		return nil, nil
	}
	var buffer []byte
	return r.read(e, index, &buffer)
}

// Verify reads a blob back, and reports whether there is a good copy.
func (r *Reader) Verify(digest content.Digest) (bool, error) {
	e, ok := r.store.find(digest)
	for index := range chunk.Count(e.Size) {
		if good, err := r.VerifyChunk(digest, index); !good {
			return false, err
		}
	}
	return ok, nil
}

// VerifyChunk is Verify for one chunk, so that a large blob can be read back at a set pace.
func (r *Reader) VerifyChunk(digest content.Digest, index int64) (bool, error) {
	e, ok := r.store.find(digest)
	if !ok || chunk.Length(e.Size, index) == 0 {
		return false, nil
	}
	data, err := r.read(e, index, &r.scratch)
	return data != nil, err
}

// read returns a chunk, inside buffer. It drops a copy that is bad or cannot be read, and returns nil.
func (r *Reader) read(e entry, index int64, buffer *[]byte) ([]byte, error) {
	data, err := r.try(e, index, buffer)
	if err == nil || isShortage(err) {
		return data, err
	}
	r.store.drop(e, index, err)
	if moved, ok := r.store.find(e.Digest); ok && moved.location != e.location { // by collection
		return r.read(moved, index, buffer)
	}
	return nil, nil
}

func resized(buffer *[]byte, length int) []byte {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

func (r *Reader) try(e entry, index int64, buffer *[]byte) (data []byte, err error) {
	file, err := r.open(e)
	switch {
	case err != nil:
	case chunk.Large(e.Size):
		data, err = readLargeChunk(file, e, index, buffer)
		_ = file.Close()
	default:
		data, err = readRecord(file, e, buffer)
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

// Recheck tries a copy that could not be read once more, and takes it back if it now can be.
// It reports whether the blob is back, or may yet come back so.
func (r *Reader) Recheck(digest content.Digest) (hope bool) {
	d, ok := r.store.damageOf(digest)
	if !ok || !d.unread {
		return !ok
	}
	_, err := r.try(d.entry, d.chunk, &r.scratch)
	if err == nil && r.store.collecting.TryLock() {
		defer r.store.collecting.Unlock()
		r.store.takeBack(d)
	}
	return !isBad(err)
}

func (r *Reader) open(e entry) (vfs.File, error) {
	if chunk.Large(e.Size) {
		return r.store.fs.Open(r.store.largePath(e))
	}
	if r.pack == nil || r.id != e.pack {
		r.Close()
		pack, err := r.store.fs.Open(r.store.packPath(e.pack))
		if err != nil {
			return nil, err
		}
		r.id, r.pack = e.pack, pack
	}
	return r.pack, nil
}

// readRecord returns the bytes of e's record, inside buffer. It checks the header too, without which
// a new index would not find the blob.
func readRecord(pack io.ReaderAt, e entry, buffer *[]byte) ([]byte, error) {
	start, length := e.record()
	raw := resized(buffer, length)
	if _, err := pack.ReadAt(raw, int64(e.offset)); err != nil {
		return nil, err
	}
	if _, ok := parseHeader(raw, e.pack, e.offset); !ok || checksum(0, raw[start:]) != e.checksum {
		return nil, errChecksum
	}
	return raw[start:], nil
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// isBad reports whether an error shows that the bytes are lost. After any other, they may still be there.
func isBad(err error) bool {
	return isGone(err) || errors.Is(err, errChecksum) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// isShortage reports whether an error is the process's, and says nothing of the file.
func isShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
