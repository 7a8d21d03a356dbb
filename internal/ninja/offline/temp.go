package offline

// This file hands on /tmp, which is also a step's home. All of it goes on, but for what a cache gains:
// see loans.go.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/step"
)

const temp = "/tmp"

// CachesDir is ~/.cache in a step.
const CachesDir = temp + "/.cache"

// isLock reports whether a file is empty and in /tmp. Any number of edges may make one.
func isLock(path Path, info fs.FileInfo) bool {
	return info.Size() == 0 && step.Within(string(path), temp)
}

// listTemp returns the entries of /tmp, with those of its caches that are wanted in place of that directory.
// What ccache keeps never changes a result, and never repeats.
func listTemp(wantsCache func(Path) bool) (paths []string, err error) {
	for _, dir := range []string{temp, CachesDir} {
		err = errors.Join(err, eachEntry(dir, func(path string) error {
			if !slices.Contains([]string{CachesDir, CachesDir + "/ccache", temp + "/.ccache", answers.TrapDir}, path) &&
				(dir == temp || wantsCache(Path(path))) {
				paths = append(paths, path)
			}
			return nil
		}))
	}
	return paths, err
}

// keepTemp copies entries of /tmp among the parts, in place of their older copies.
func keepTemp(parts string, entries []string) error {
	for _, from := range entries {
		if err := copyEntry(from, filepath.Join(parts, from)); err != nil { // into TempDir
			return fmt.Errorf("hand on %q: %w", from, err)
		}
	}
	return nil
}

// copyEntry takes two paths with the same last name, and replaces the second.
func copyEntry(from, to string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(filepath.Dir(to), 0o777)); err != nil {
		return err
	}
	return os.CopyFS(filepath.Dir(to), onlyEntry{os.DirFS(filepath.Dir(from)).(linkFS), filepath.Base(from)})
}

type linkFS interface {
	fs.ReadDirFS
	fs.ReadLinkFS
}

// onlyEntry is a file system with only one of the entries at its top.
type onlyEntry struct {
	linkFS
	name string
}

func (o onlyEntry) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := o.linkFS.ReadDir(name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return name == "." && entry.Name() != o.name }), err
}
