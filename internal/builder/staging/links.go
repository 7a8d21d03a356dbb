package staging

// An overlay gives an input and a hard link that a step makes to it two inodes. A file that
// lies in the upper directory from the start has no such flaw, so such inputs are raised there.

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// Raise copies these inputs, none of which is a directory, into the upper directory of an overlay.
func (st *Stage) Raise(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	var keys []blobs.Key
	parents := map[string]bool{}
	for _, name := range paths {
		if node := st.Lower.Find(name); node.Kind == content.KindFile {
			keys, st.raisedBytes = append(keys, blobs.KeyOf(node)), st.raisedBytes+node.Size+blockBytes
		}
		for dir := path.Dir(name); dir != "." && !parents[dir]; dir = path.Dir(dir) {
			parents[dir], st.raisedBytes = true, st.raisedBytes+blockBytes
		}
	}
	originals, err := st.stager.blobs.AcquireOriginals(ctx, keys)
	if err != nil {
		return err
	}
	defer originals.Release()
	dirs := slices.Sorted(maps.Keys(parents))
	if err := st.makeParents(dirs); err != nil {
		return err
	}
	turn := st.stager.turns.Take(ctx)
	defer turn.End()
	c := copier{workDir: st.workDir, originals: originals}
	for _, name := range paths {
		if err := turn.Yield(ctx); err != nil {
			return err
		}
		if _, err := c.create(st.Upper+"/"+name, st.Lower.Find(name), nil); err != nil {
			return err
		}
	}
	return st.makeParents(dirs) // for their times
}

// Covered lists the inputs of an overlay, but for directories, that the upper directory hides after a run.
// Making a link to an input copies it up, so each that has had one is among them.
func (st *Stage) Covered() []string { return st.appendCovered(nil, "", st.Lower) }

func (st *Stage) appendCovered(paths []string, prefix string, tree *trees.Tree) []string {
	if len(tree.Entries) == 0 {
		return paths
	}
	written, err := os.ReadDir(st.Upper + "/" + prefix)
	if err != nil || sandbox.IsOpaque(st.Upper+"/"+prefix) {
		return appendLeaves(paths, prefix, tree)
	}
	for _, entry := range written {
		switch _, child, isInput := tree.Child(entry.Name()); {
		case !isInput:
		case child == nil:
			paths = append(paths, prefix+entry.Name())
		case entry.IsDir():
			paths = st.appendCovered(paths, prefix+entry.Name()+"/", child)
		default:
			paths = appendLeaves(paths, prefix+entry.Name()+"/", child)
		}
	}
	return paths
}

// Leaves lists all inputs of an overlay but its directories.
func (st *Stage) Leaves() []string { return appendLeaves(nil, "", st.Lower) }

func appendLeaves(paths []string, prefix string, tree *trees.Tree) []string {
	for i, child := range tree.Children {
		if name := prefix + tree.Entries[i].Name; child == nil {
			paths = append(paths, name)
		} else {
			paths = appendLeaves(paths, name+"/", child)
		}
	}
	return paths
}

// HasLinkedInput reports whether a run has left several names for a file that the overlay copied up.
func (st *Stage) HasLinkedInput() bool {
	return st.anyWritten(func(path string, stat *unix.Stat_t) bool {
		return stat.Mode&unix.S_IFMT == unix.S_IFREG && stat.Nlink > 1 && mayBeCopiedUp(path)
	})
}

// IsReplaced reports whether a run has left a regular file of its own making in an input's place.
func (st *Stage) IsReplaced(input string) bool {
	info, err := os.Lstat(st.Upper + "/" + input)
	return err == nil && info.Mode().IsRegular() && !mayBeCopiedUp(st.Upper+"/"+input)
}

func mayBeCopiedUp(path string) bool {
	_, err := unix.Lgetxattr(path, "user.overlay.origin", nil)
	return !errors.Is(err, unix.ENODATA)
}

// IsCopiedUpUnchanged reports whether the upper directory has an input as it was, which a link that has gone would explain.
func (st *Stage) IsCopiedUpUnchanged(input string) bool {
	var stat unix.Stat_t
	node := st.Lower.Find(input)
	return node.Kind == content.KindFile && unix.Lstat(st.Upper+"/"+input, &stat) == nil && blobs.KeyOf(node).Matches(&stat)
}

// anyWritten asks about each entry of the upper directory that the builder can reach.
func (st *Stage) anyWritten(matches func(path string, stat *unix.Stat_t) bool) (found bool) {
	_ = filepath.WalkDir(st.Upper, func(path string, _ fs.DirEntry, _ error) error {
		var stat unix.Stat_t
		if found = unix.Lstat(path, &stat) == nil && matches(path, &stat); found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}
