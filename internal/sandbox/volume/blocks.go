package volume

import (
	"errors"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const blockBytes, blocksInPage = 4096, 512

// blocks are the checked bytes of a Volume. Offsets and lengths are multiples of blockBytes.
type blocks struct {
	size    uint64
	backing *os.File
	sums    map[uint64]*[blocksInPage]uint32 // a thousandth of what was written. A block with the sum zero is empty
}

func (b *blocks) sumAt(offset uint64) *uint32 {
	if offset%blockBytes != 0 {
		endOn(errors.New("the kernel asked for a part of a block"))
	}
	block := offset / blockBytes
	if b.sums[block/blocksInPage] == nil {
		b.sums[block/blocksInPage] = new([blocksInPage]uint32)
	}
	return &b.sums[block/blocksInPage][block%blocksInPage]
}

func sumOf(data []byte) uint32 { return max(uint32(xxhash.Sum64(data[:blockBytes:len(data)])), 1) }

func (b *blocks) read(data []byte, offset uint64) {
	if n, err := b.backing.ReadAt(data, int64(offset)); errors.Is(err, io.EOF) {
		clear(data[n:])
	} else {
		endOn(err)
	}
	for at := 0; at < len(data); at += blockBytes {
		if sum := *b.sumAt(offset + uint64(at)); sum == 0 {
			clear(data[at:][:blockBytes])
		} else if sum != sumOf(data[at:]) {
			endOn(errors.New("a block has changed since it was written"))
		}
	}
}

func (b *blocks) write(data []byte, offset uint64) {
	for at := 0; at < len(data); at += blockBytes {
		*b.sumAt(offset + uint64(at)) = sumOf(data[at:])
	}
	_, err := b.backing.WriteAt(data, int64(offset))
	endOn(err)
}

func (b *blocks) discard(offset, length uint64) {
	for at := offset; at < offset+length; at += blockBytes {
		*b.sumAt(at) = 0
	}
	// A failure costs only room.
	_ = unix.Fallocate(backingFD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length))
}

func (b *blocks) describe(out *fuse.StatfsOut) fuse.Status {
	n := b.size / blockBytes
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: blockBytes, Blocks: n, Bfree: n, Bavail: n, NameLen: unix.NAME_MAX}
	return fuse.OK
}
