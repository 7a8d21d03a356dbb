package offline

// This file hands on that a file is sparse. Where its holes lie depends on the builder's disk, so notes must not say.

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// leastHole is larger than those that a linker leaves, and than any disk's blocks.
const leastHole = 4 << 20

// isSparse reports whether a file has a hole of leastHole.
func isSparse(path Path, info fs.FileInfo) bool {
	if !info.Mode().IsRegular() || info.Size() < leastHole {
		return false
	}
	file, err := os.Open(string(path))
	if err != nil {
		return false // no later edge can read it either
	}
	defer file.Close()
	for data := int64(0); data < info.Size(); {
		hole, err := file.Seek(data, unix.SEEK_HOLE)
		if err != nil {
			return false
		}
		if data, err = file.Seek(hole, unix.SEEK_DATA); err != nil {
			data = info.Size() // none follows
		}
		if data-hole >= leastHole {
			return true
		}
	}
	return false
}

// copySparsely leaves a hole for each block of zeros.
func copySparsely(to *os.File, from io.Reader) error {
	const blockBytes = 4096
	buffer, zeros := make([]byte, 256*blockBytes), make([]byte, blockBytes)
	for size := int64(0); ; {
		n, err := io.ReadFull(from, buffer)
		if errors.Is(err, io.EOF) {
			return to.Truncate(size)
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		for block := range slices.Chunk(buffer[:n], blockBytes) {
			if !bytes.Equal(block, zeros[:len(block)]) {
				if _, err := to.WriteAt(block, size); err != nil {
					return err
				}
			}
			size += int64(len(block))
		}
	}
}
