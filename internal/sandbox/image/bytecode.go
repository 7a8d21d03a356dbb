package image

// Python's bytecode holds the time of its source, and is compiled anew at every start if that differs. So it is read
// with the time that steps see. That also makes the bytecode of equal machines equal.

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/localcache/blobs"
)

// The header, from Python 3.7 on, is four numbers: magic, flags, and the source's time and size. See PEP 552.
const (
	headerBytes = 16
	timeAt      = 8
	firstMagic  = 3392
)

// sourceOf returns the time and size of a bytecode file's source, as its header would have them, or else zero.
func sourceOf(path string) uint64 {
	dir, name := filepath.Split(path)
	parts := strings.Split(name, ".") // such as os.cpython-311.opt-1.pyc
	var stat unix.Stat_t
	if len(parts) < 3 || parts[len(parts)-1] != "pyc" || !strings.HasSuffix(dir, "/__pycache__/") ||
		unix.Stat(strings.TrimSuffix(dir, "__pycache__/")+parts[0]+".py", &stat) != nil {
		return 0
	}
	return uint64(uint32(stat.Mtim.Sec)) | uint64(stat.Size)<<32
}

// mend returns a file as steps see it. Bytecode that is stale on the host stays so.
func mend(file *os.File, source uint64) io.ReaderAt {
	var header [headerBytes]byte
	if source == 0 {
		return file
	}
	order := binary.LittleEndian
	if _, err := file.ReadAt(header[:], 0); err != nil ||
		order.Uint16(header[:]) < firstMagic || string(header[2:timeAt]) != "\r\n\x00\x00\x00\x00" {
		return file
	}
	time := uint32(0)
	if order.Uint64(header[timeAt:]) == source {
		time = blobs.FixedTime
	}
	order.PutUint32(header[timeAt:], time)
	return mended{file, header}
}

type mended struct {
	file   *os.File
	header [headerBytes]byte
}

func (m mended) ReadAt(p []byte, offset int64) (int, error) {
	n, err := m.file.ReadAt(p, offset)
	copy(p[:n], m.header[min(offset, headerBytes):])
	return n, err
}
