package volume

// The bytes of files. Invariant: those of a spare extent, and those past a file's size, are zero.

import (
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const extentBytes = 16 * blockBytes

// place returns where an offset of a file is in the blocks, and gives it an extent if it has none.
func (f *files) place(n *node, offset uint64) uint64 {
	start, found := n.extents[offset/extentBytes]
	if !found {
		if last := len(f.spare) - 1; last >= 0 {
			start, f.spare = f.spare[last], f.spare[:last]
		} else {
			start, f.end = f.end, f.end+extentBytes
		}
		if n.extents == nil {
			n.extents = map[uint64]uint64{}
		}
		n.extents[offset/extentBytes] = start
	}
	return start + offset%extentBytes
}

func (f *files) transfer(n *node, data []byte, offset uint64, writing bool) {
	for block := make([]byte, blockBytes); len(data) > 0; {
		skip := offset % blockBytes
		part := data[:min(uint64(len(data)), extentBytes-offset%extentBytes)/blockBytes*blockBytes]
		whole, partial := part, skip > 0 || len(part) == 0
		if partial {
			whole, part = block, data[:min(uint64(len(data)), blockBytes-skip)]
		}
		switch _, found := n.extents[offset/extentBytes]; {
		case writing && partial:
			f.read(whole, f.place(n, offset-skip))
			copy(whole[skip:], part)
			fallthrough
		case writing:
			f.write(whole, f.place(n, offset-skip))
		case found:
			f.read(whole, f.place(n, offset-skip))
			copy(part, whole[skip:])
		default:
			clear(part)
		}
		data, offset = data[len(part):], offset+uint64(len(part))
	}
}

// punch makes a range of a file zero, and frees the extents that lie within it.
func (f *files) punch(n *node, from, to uint64) {
	for extent, start := range n.extents {
		low, high := max(from, extent*extentBytes), min(to, (extent+1)*extentBytes)
		if low+extentBytes == high {
			f.discard(start, extentBytes)
			f.spare = append(f.spare, start)
			delete(n.extents, extent)
		} else if end := min(high, n.Size); low < end {
			f.transfer(n, make([]byte, end-low), low, true)
			if low, high = (low+blockBytes-1)/blockBytes*blockBytes, high/blockBytes*blockBytes; low < high {
				f.discard(start+low%extentBytes, high-low)
			}
		}
	}
}

func (f *files) resize(n *node, size uint64) {
	if size <= n.Size {
		f.punch(n, size, math.MaxUint64)
	}
	n.Size = size
	n.modified()
	f.recount(n)
}

// recount follows each change of a file's size or extents.
func (f *files) recount(n *node) {
	const sectorBytes = 512
	taken := min(uint64(len(n.extents))*extentBytes, (n.Size+blockBytes-1)/blockBytes*blockBytes)
	f.taken, n.Blocks = f.taken+taken-n.Blocks*sectorBytes, taken/sectorBytes
}

func (f *files) Read(_ cancel, in *fuse.ReadIn, data []byte) (fuse.ReadResult, fuse.Status) {
	defer f.lock().Unlock()
	n := f.nodes[in.NodeId]
	data = data[:min(uint64(in.Size), n.Size-min(in.Offset, n.Size))]
	f.transfer(n, data, in.Offset, false)
	return fuse.ReadResultData(data), fuse.OK
}

func (f *files) Write(_ cancel, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	defer f.lock().Unlock()
	n := f.nodes[in.NodeId]
	f.transfer(n, data, in.Offset, true)
	n.Size = max(n.Size, in.Offset+uint64(len(data)))
	if in.WriteFlags&fuse.WRITE_CACHE == 0 || f.Uncached { // or else the kernel has kept the time
		n.modified()
	}
	if in.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		n.dropPrivileges()
	}
	f.recount(n)
	return uint32(len(data)), fuse.OK
}

func (f *files) Fallocate(_ cancel, in *fuse.FallocateIn) fuse.Status {
	defer f.lock().Unlock()
	n, end := f.nodes[in.NodeId], in.Offset+in.Length
	defer f.recount(n)
	if mode := in.Mode &^ unix.FALLOC_FL_KEEP_SIZE; mode == unix.FALLOC_FL_PUNCH_HOLE {
		f.punch(n, in.Offset, end)
		n.modified()
		return fuse.OK
	} else if mode != 0 { // as in tmpfs
		return fuse.ENOTSUP
	}
	for at := in.Offset / extentBytes * extentBytes; at < end; at += extentBytes {
		f.place(n, at)
	}
	if in.Mode == 0 && end > n.Size {
		f.resize(n, end)
	}
	n.modified()
	return fuse.OK
}

// flush has the kernel write out what it holds of a file. The caller must not hold the lock.
func (f *files) flush(id uint64) {
	if status := f.server.InodeNotify(id, 0, 0); !status.Ok() && status != fuse.ENOENT {
		endOn(unix.Errno(status))
	}
}

// Lseek finds data or a hole.
func (f *files) Lseek(_ cancel, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	f.flush(in.NodeId)
	wantsData := in.Whence == unix.SEEK_DATA
	found, size := f.seek(in.NodeId, in.Offset, wantsData)
	if out.Offset = found; in.Offset >= size || wantsData && found == size {
		return fuse.Status(unix.ENXIO)
	}
	return fuse.OK
}

// seek returns the file's size if it finds nothing.
func (f *files) seek(id, at uint64, wantsData bool) (found, size uint64) {
	defer f.lock().Unlock()
	n := f.nodes[id]
	for gaps := 0; at < n.Size; {
		start, placed := n.extents[at/extentBytes]
		switch isData := placed && *f.sumAt(start + at%extentBytes/blockBytes*blockBytes) != 0; {
		case isData == wantsData:
			return at, n.Size
		case placed:
			at += blockBytes - at%blockBytes
		case gaps < len(n.extents):
			at, gaps = at+extentBytes-at%extentBytes, gaps+1
		default: // a hole may be far longer than all of the data
			at = n.nextExtent(at)
		}
	}
	return n.Size, n.Size
}

func (n *node) nextExtent(after uint64) uint64 {
	next := n.Size
	for extent := range n.extents {
		if extent*extentBytes > after {
			next = min(next, extent*extentBytes)
		}
	}
	return next
}
