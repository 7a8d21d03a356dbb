package blobs

import (
	"errors"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// chunkBytes is how much one sum covers, and so the least that a read takes from the disk.
const chunkBytes = 32 << 10

// ErrMismatch reports bytes on a disk that are no longer those that were hashed.
var ErrMismatch = errors.New("its bytes have changed")

// Sums are the checksums of a blob's chunks, taken from the same bytes as its digest. They are xxHash and no CRC,
// under which all records that end in their own CRC look alike. See journal/packs.md.
type Sums []uint64

// A Summer takes the Sums of what is written to it. Its zero value is ready.
type Summer struct {
	sums  Sums
	chunk xxhash.Digest
	size  int64
}

func (s *Summer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		filled := int(s.size % chunkBytes)
		if filled == 0 {
			s.chunk.Reset()
			s.sums = append(s.sums, 0)
		}
		n, _ := s.chunk.Write(rest[:min(len(rest), chunkBytes-filled)])
		s.sums[len(s.sums)-1], s.size, rest = s.chunk.Sum64(), s.size+int64(n), rest[n:]
	}
	return len(data), nil
}

// Sums returns those of all that was written.
func (s *Summer) Sums() Sums { return s.sums }

// Chunks returns how many sums a blob of that size has.
func Chunks(size int64) int { return int((size + chunkBytes - 1) / chunkBytes) }

// bufferBytes is what the kernel reads ahead at once, and a chunk more at each end.
const bufferBytes = 128<<10 + 2*chunkBytes

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// ReadAt fills p, which must not reach past the blob's size, from the blob's bytes in r. After an error p is of no use.
func (s Sums) ReadAt(r io.ReaderAt, size int64, p []byte, offset int64) error {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for len(p) > 0 {
		start := offset / chunkBytes * chunkBytes
		length := min(int64(Chunks(offset+int64(len(p))))*chunkBytes, size) - start
		whole := p
		if start != offset || length != int64(len(p)) {
			whole = buffer[:min(length, bufferBytes)]
		}
		if n, err := r.ReadAt(whole, start); n < len(whole) && errors.Is(err, io.EOF) {
			return ErrMismatch
		} else if n < len(whole) {
			return err
		}
		for at := 0; at < len(whole); at += chunkBytes {
			if xxhash.Sum64(whole[at:min(at+chunkBytes, len(whole))]) != s[(start+int64(at))/chunkBytes] {
				return ErrMismatch
			}
		}
		n := copy(p, whole[offset-start:])
		p, offset = p[n:], offset+int64(n)
	}
	return nil
}
