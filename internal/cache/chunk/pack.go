package chunk

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A chunk travels, and is stored, packed: as one zstd frame if that is shorter, and otherwise as it is. Whoever has a
// blob's Ref knows each chunk's length, so the packed length alone tells the two apart. Its writer packs it, once.

const (
	// minPackedBytes is where a frame's own header stops eating the gain.
	minPackedBytes = 512
	// A frame must save one part in so many, since every reader pays for it.
	leastSaving = 8
	// A long chunk is packed only if one of a few samples shrinks.
	samples, sampleBytes = 4, 4 << 10
)

// ErrMalformed reports bytes that do not unpack to a chunk of the stated length.
var ErrMalformed = errors.New("the bytes do not unpack to their size")

// Neither can fail, with these options. One shared encoder would take its tables, one for each processor, in turn,
// so that each call would meet a cold one.
var (
	encoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(Bytes), zstd.WithLowerEncoderMem(true), zstd.WithEncoderConcurrency(1))
		return e
	}}
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*Bytes),
			zstd.WithDecodeAllCapLimit(true))
		return d
	})
)

func encode(plain, buffer []byte) []byte {
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(plain, buffer)
}

// Pack returns a chunk's packed form, which may be plain itself.
func Pack(plain []byte) []byte {
	if len(plain) < minPackedBytes || !mayShrink(plain) {
		return plain
	}
	if packed := encode(plain, make([]byte, 0, len(plain)/3)); saves(packed, plain) {
		return packed
	}
	return plain
}

func saves(packed, plain []byte) bool { return len(packed) <= len(plain)-len(plain)/leastSaving }

func mayShrink(plain []byte) bool {
	stride := len(plain) / samples
	if stride < 4*sampleBytes {
		return true
	}
	scratch := make([]byte, 0, sampleBytes+slack)
	for i := range samples {
		if sample := plain[i*stride+stride/2:][:sampleBytes]; saves(encode(sample, scratch), sample) {
			return true
		}
	}
	return false
}

// slack is the room past a buffer's end that lets zstd copy whole words.
const slack = 32

// Unpack returns the chunk of that length. That is packed itself, or else in *buffer, which grows as needed.
func Unpack(packed []byte, length int, buffer *[]byte) ([]byte, error) {
	if len(packed) == length {
		return packed, nil
	}
	if len(packed) > length || length > Bytes {
		return nil, ErrMalformed
	}
	*buffer = slices.Grow((*buffer)[:0], length+slack)
	plain, err := decoder().DecodeAll(packed, *buffer)
	if err != nil || len(plain) != length {
		return nil, ErrMalformed
	}
	return plain, nil
}

// A Writer takes a large blob's chunks in turn: each as plain bytes in any pieces, or packed and whole.
type Writer interface {
	io.Writer
	WritePacked(packed []byte) error
}
