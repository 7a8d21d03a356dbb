package staging

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// Covered returns the inputs that a run under an overlay has changed, removed or linked, with the directories above
// them.
func (st *Stage) Covered() *trees.Tree { return covered(st.Upper, st.Lower) }

// MayShowOldBytes reports whether the run may have had a mapping of an input that missed a write to it.
func (st *Stage) MayShowOldBytes() bool {
	if st.copies == nil {
		return st.Lower.Files > 0 && holdsChangedCopy(st.Upper)
	} else if len(st.copies.InUse) == 0 {
		return false
	}
	covered := st.Covered()
	return slices.ContainsFunc(st.copies.InUse, func(path string) bool { return covered.Find(path).Kind != 0 })
}

// holdsChangedCopy reports whether an input has been written in place, and is still there under any name.
func holdsChangedCopy(upper string) (found bool) {
	_ = filepath.WalkDir(upper, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && sandbox.IsCopy(path) {
			info, err := entry.Info()
			found = found || err != nil || info.ModTime().Unix() != sandbox.FixedTime
		}
		return nil
	})
	return found
}

func covered(upper string, lower *trees.Tree) *trees.Tree {
	if lower.Files == 0 {
		return trees.Empty
	}
	written, err := os.ReadDir(upper)
	if err != nil || sandbox.IsOpaque(upper) || sandbox.Redirect(upper) != "" {
		return lower
	}
	var draft trees.Draft
	for _, entry := range written {
		node, below, isInput := lower.Child(entry.Name())
		if below != nil && entry.IsDir() {
			below = covered(upper+"/"+entry.Name(), below)
		}
		if isInput && (below == nil || below.Files > 0) {
			draft.Add(entry.Name(), node, below)
		}
	}
	tree, _ := draft.Tree() // a part of a tree is within the limits
	return tree
}
