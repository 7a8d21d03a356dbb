package volume

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	serverName               = "quarry-volume"
	connectionFD, backingFD  = 3, 4
	blockBytes, blocksInPage = 4096, 512
)

// Main serves a Volume and exits, if this process was started for that. Otherwise it returns.
func Main() {
	if len(os.Args) != 1 || os.Args[0] != serverName {
		return
	}
	b := &blocks{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		backing:       os.NewFile(backingFD, "a volume"), sums: map[int64]*[blocksInPage]uint32{},
	}
	info, err := b.backing.Stat()
	endOn(err)
	b.size = uint64(info.Size())
	server, err := fuse.NewServer(b, fmt.Sprint("/dev/fd/", connectionFD), &fuse.MountOptions{
		MaxWrite: 1 << 20, DisableXAttrs: true, DisableSplice: true, Logger: log.New(io.Discard, "", 0),
		PanicHandler: func(cause any) fuse.Status { panic(cause) },
	})
	endOn(err)
	server.Serve()
	os.Exit(0)
}

// endOn answers no request with an error, which a step could pass over.
func endOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// blocks is a FUSE file system of one file, which only a loop device uses, and so only in whole blocks.
type blocks struct {
	fuse.RawFileSystem
	size    uint64
	backing *os.File

	mutex sync.Mutex
	sums  map[int64]*[blocksInPage]uint32 // a thousandth of what was written. A block with the sum zero is empty
}

func (b *blocks) sumAt(offset int64) *uint32 {
	block := offset / blockBytes
	if b.sums[block/blocksInPage] == nil {
		b.sums[block/blocksInPage] = new([blocksInPage]uint32)
	}
	return &b.sums[block/blocksInPage][block%blocksInPage]
}

func sumOf(data []byte) uint32 { return max(uint32(xxhash.Sum64(data[:blockBytes])), 1) }

func (b *blocks) lock(offset, length uint64) (unlock func()) {
	if offset%blockBytes != 0 || length%blockBytes != 0 {
		endOn(errors.New("the kernel asked for a part of a block"))
	}
	b.mutex.Lock()
	return b.mutex.Unlock
}

func (b *blocks) Read(_ <-chan struct{}, in *fuse.ReadIn, data []byte) (fuse.ReadResult, fuse.Status) {
	defer b.lock(in.Offset, uint64(in.Size))()
	data = data[:in.Size]
	_, err := b.backing.ReadAt(data, int64(in.Offset))
	endOn(err)
	for at := 0; at < len(data); at += blockBytes {
		if sum := *b.sumAt(int64(in.Offset) + int64(at)); sum == 0 {
			clear(data[at:][:blockBytes])
		} else if sum != sumOf(data[at:]) {
			endOn(errors.New("a block has changed since it was written"))
		}
	}
	return fuse.ReadResultData(data), fuse.OK
}

func (b *blocks) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	defer b.lock(in.Offset, uint64(len(data)))()
	for at := 0; at < len(data); at += blockBytes {
		*b.sumAt(int64(in.Offset) + int64(at)) = sumOf(data[at:])
	}
	_, err := b.backing.WriteAt(data, int64(in.Offset))
	endOn(err)
	return uint32(len(data)), fuse.OK
}

// Fallocate is how a loop device discards blocks, or fills them with zeros.
func (b *blocks) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	defer b.lock(in.Offset, in.Length)()
	offset, length := int64(in.Offset), int64(in.Length)
	for at := offset; at < offset+length; at += blockBytes {
		*b.sumAt(at) = 0
	}
	// A failure costs only room.
	_ = unix.Fallocate(backingFD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	return fuse.OK
}

func (b *blocks) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{Attr: fuse.Attr{Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: b.size}}
	return fuse.OK
}

// Open asks for no cache, since the layers above and below have one each.
func (*blocks) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

func (*blocks) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: blockBytes}
	return fuse.OK
}
