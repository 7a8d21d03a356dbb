package offline

// This file stops an edge that would miss the holes of a file. Where they lie depends on the builder's file system, so
// no step can hand them on.

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// leastHole is larger than those that a linker leaves, and than any disk's blocks.
const leastHole = 4 << 20

func (h history) checkHoles() error {
	for _, path := range slices.Sorted(maps.Keys(h)) {
		if h[path].Sparse {
			return fmt.Errorf("%s has holes, which no step can hand on; fill them, or %s", path, RunTogether)
		}
	}
	return nil
}

// isSparse reports whether a file has a hole of leastHole.
func isSparse(path Path, info fs.FileInfo) bool {
	if !info.Mode().IsRegular() || info.Size() < leastHole {
		return false
	}
	file, err := tracer.OpenUnseen(string(path), unix.O_RDONLY)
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
