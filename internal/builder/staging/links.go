package staging

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/builder/views"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

func (st *Stage) runWatched(box *sandbox.Sandbox, spec sandbox.Spec) (sandbox.Exit, error) {
	end, err := st.Space.FollowSeams()
	if err != nil {
		return sandbox.Exit{}, err
	}
	exit, runErr := box.Run(st.ctx, spec)
	if st.seams, err = end(); st.seams == nil {
		return exit, cmp.Or(runErr, err)
	}
	switch exit.Woken = exit.Woken && st.seams.MayHaveBeenCut(); {
	case st.seams.LackedFiles():
		err = shortage.ErrNoFiles
	case st.seams.LackedTerminals():
		err = shortage.ErrNoTerminals
	case st.seams.LackedWatches():
		err = shortage.ErrNoWatches
	case st.seams.MetForeignLimit(box.UsualFiles()):
		err = shortage.ErrLimitChanged
	}
	return exit, cmp.Or(runErr, err)
}

// Refused reports whether the run is known to have gone without something that copies of its inputs would have allowed.
func (st *Stage) Refused() bool { return st.seams != nil && st.seams.Refused() }

// Covered returns the inputs that a run under an overlay has changed, removed or linked, with the directories above
// them.
func (st *Stage) Covered() *trees.Tree { return covered(st.Upper, st.Lower) }

// MayShowOldBytes reports whether the run may have had a mapping of an input that missed a write to it.
func (st *Stage) MayShowOldBytes() bool {
	if st.copies == nil {
		return st.Lower.Files > 0 && holdsChangedCopy(st.Upper)
	}
	// A run that the looks held up must not meet them again.
	anyCounts := st.seams == nil || st.copies.Looks.Delay() >= waits.Limit
	covered := sync.OnceValue(st.Covered)
	return slices.ContainsFunc(st.copies.Files, func(file views.Copy) bool {
		mapped := file.InUse && (anyCounts || st.seams.MayHaveMapped(file.Inode)) ||
			st.seams != nil && st.seams.MayHaveMappedSince(file.Inode, file.Began)
		return mapped && covered().Find(file.Path).Kind != 0
	})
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
