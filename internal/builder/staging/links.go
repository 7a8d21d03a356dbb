package staging

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// CoversAnInput reports whether a run under an overlay has changed, removed or linked an input other than a directory.
func (st *Stage) CoversAnInput() bool { return covers(st.Upper, st.Lower) }

func covers(upper string, lower *trees.Tree) bool {
	if lower.Files == 0 {
		return false
	}
	written, err := os.ReadDir(upper)
	return err != nil || sandbox.IsOpaque(upper) || slices.ContainsFunc(written, func(entry fs.DirEntry) bool {
		_, below, isInput := lower.Child(entry.Name())
		return isInput && (below == nil || !entry.IsDir() || covers(upper+"/"+entry.Name(), below))
	})
}

// HasHardLinks reports whether a run has left a file with several names.
func (st *Stage) HasHardLinks() (found bool) {
	_ = filepath.WalkDir(st.Upper, func(path string, entry fs.DirEntry, err error) error {
		var stat unix.Stat_t
		if found = err == nil && entry.Type().IsRegular() && unix.Lstat(path, &stat) == nil && stat.Nlink > 1; found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}
