package gocacheprog

// Go hashes a package's files, and its compiler then reads them again. After an edit in between, the key is of one
// version and the result of another. No result says which files it is from, so this looks at all that Go may read.
//
// A deleted file shows only in its directory's time, which a linked program changes too. So there are two looks. The
// first comes when Go has chosen its files, and before it links anything new: no directory may have changed between
// the first compiler's start and then. By the last, no name that the first saw may be gone.

import (
	"cmp"
	"errors"
	"fmt"
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/filetree"
)

// clockTick is how far the clock that dates files may be behind. Some file systems keep only whole seconds.
const clockTick = 10 * time.Millisecond

var (
	errEdited   = errors.New("a source has changed")
	errNoModule = errors.New("the sources are in no module, so they may be anywhere")
	errRemote   = errors.New("the sources are on a file server, which has its own clock")
)

// A watch looks for changes of sources since a time.
type watch struct {
	since  time.Time
	embeds map[string][]string // the patterns of each directory
	roots  []string            // at the beginning, since a link on the way to them may be switched
	// layered has the directories on the way to them, on an overlay. There, a first write below one looks like its move.
	layered map[string]fs.FileInfo
	tops    map[string]fs.FileInfo // the modules' directories at the beginning

	first   sync.Once
	early   error                    // what the first look found
	seen    map[string]fs.FileInfo   // by it; nil for what is no directory
	entered map[string]unix.Timespec // the directories that had kept their places by then, but not their entries
}

// beginWatch returns once each later change will be seen.
func beginWatch() *watch {
	defer time.Sleep(clockTick)
	_ = os.MkdirAll(os.Getenv("GOMODCACHE"), 0o777) // or else Go's first download changes the directory above
	w := &watch{since: time.Now(), embeds: map[string][]string{}, layered: map[string]fs.FileInfo{}}
	w.roots, _ = moduleRoots() // or else Go fails too
	w.tops = map[string]fs.FileInfo{}
	for _, root := range w.roots {
		w.tops[root], _ = os.Stat(root)
	}
	others, cached := otherRoots(w.roots)
	for _, d := range cached {
		w.roots = append(w.roots, d.dir)
	}
	for _, root := range slices.Concat(others, w.roots) {
		if !isOverlay(root) {
			continue
		}
		for place := range filetree.Way(root) {
			if info, err := os.Lstat(place); err == nil && info.IsDir() {
				w.layered[place] = info
			}
		}
	}
	return w
}

// noteCompiled takes the first look, unless that has been taken.
func (w *watch) noteCompiled() {
	w.first.Do(func() {
		names, err := w.look()
		w.seen, w.entered, w.early = map[string]fs.FileInfo{}, map[string]unix.Timespec{}, err
		for _, name := range names {
			var info unix.Stat_t
			if w.seen[name] = nil; unix.Lstat(name, &info) != nil || info.Mode&unix.S_IFMT != unix.S_IFDIR {
				continue
			}
			switch w.seen[name], _ = os.Lstat(name); {
			case unix.Lstat(name, &info) != nil, isSince(w.since, info.Ctim) && !w.hasStayed(name):
				w.early = errEntries(name)
			case isSince(w.since, info.Ctim):
				w.entered[name] = info.Ctim
			}
		}
	})
}

// settledTime returns the time, once a change that the working directory has just had would count as earlier.
func settledTime() time.Time {
	if info, err := os.Stat("."); err == nil && time.Since(info.ModTime()).Abs() <= clockTick {
		time.Sleep(clockTick)
	}
	return time.Now()
}

func errEntries(dir string) error {
	return fmt.Errorf("%w, or may have, with the entries of %s", errEdited, dir)
}

// hasStayed reports whether a directory that the first look has seen is known to have been there from the beginning.
func (w *watch) hasStayed(dir string) bool {
	var above unix.Stat_t
	return os.SameFile(w.tops[filepath.Clean(dir)], w.seen[dir]) ||
		unix.Stat(dir+"/..", &above) == nil && !isSince(w.since, above.Ctim)
}

// check takes the last look, and returns nil if no source has changed. No compiler had started before a time, so none
// has read a file that was gone by then. Go makes the file of -coverprofile earlier.
func (w *watch) check(compiling time.Time) error {
	if w.noteCompiled(); w.early != nil {
		return w.early
	}
	for dir, changed := range w.entered {
		if isSince(compiling.Add(-clockTick), changed) {
			return errEntries(dir)
		}
	}
	if _, err := w.look(); err != nil {
		return err
	}
	for name, directory := range w.seen {
		if now, err := os.Lstat(name); err != nil || directory != nil && !os.SameFile(directory, now) {
			return fmt.Errorf("%w, or may have, since %s has gone", errEdited, name)
		}
	}
	return nil
}

func isGone(name string) bool {
	_, err := os.Lstat(name)
	return err != nil
}

// look returns the names of all that the working directory may build from, unless it finds a source that has changed.
func (w *watch) look() (names []string, _ error) {
	roots, err := moduleRoots()
	if err != nil || len(roots) == 0 || os.Getenv("GO111MODULE") == "off" {
		return nil, cmp.Or(err, errNoModule)
	}
	others, cached := otherRoots(roots)
	scratch := scratchDirs()
	for _, d := range cached { // the times of one that this command has unpacked say nothing
		if !slices.Contains(w.roots, d.dir) && !d.hasItsSum() {
			return nil, errEdited
		}
	}
	roots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(roots, others, w.roots))))
	for i := 0; i < len(roots) && err == nil; i++ {
		if w.isRedirected(roots[i]) {
			return nil, errEdited
		} else if isRemote(roots[i]) {
			return nil, errRemote
		}
		// With the slash, it follows a root that is a link.
		err = filepath.WalkDir(roots[i]+"/", func(name string, entry fs.DirEntry, unreadable error) error {
			if unreadable != nil { // to Go too
				return nil
			} else if entry.IsDir() && (entry.Name() == ".git" || slices.Contains(scratch, name)) {
				return fs.SkipDir
			}
			switch names = append(names, name); {
			case w.hasChanged(name) && (isDirectory(name) || isCode(name) || w.isEmbedded(roots[i], name)):
				return errEdited
			case entry.Type() != fs.ModeSymlink:
			case w.isRedirected(name) && (isDirectory(name) || isCode(name)):
				return errEdited
			case isDirectory(name):
				if target, err := filepath.EvalSymlinks(name); err == nil && !slices.Contains(roots, target) {
					roots = append(roots, target)
				}
			}
			return nil
		})
	}
	return names, err
}

// isRedirected reports whether a link or a directory on the way to name is new there.
func (w *watch) isRedirected(name string) bool {
	for place := range filetree.Way(name) {
		if w.hasChanged(place) && !w.isCopiedUp(place) {
			return true
		}
	}
	return false
}

func (w *watch) isCopiedUp(place string) bool {
	now, err := os.Lstat(place)
	return err == nil && os.SameFile(w.layered[place], now)
}

func isCode(name string) bool {
	return slices.Contains([]string{".go", ".s", ".h"}, filepath.Ext(name))
}

func isDirectory(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
}

// hasChanged looks at a link and at its target. Of a directory it reports a move, and not a change of its entries.
func (w *watch) hasChanged(name string) bool {
	return slices.ContainsFunc([]func(string, *unix.Stat_t) error{unix.Lstat, unix.Stat},
		func(stat func(string, *unix.Stat_t) error) bool {
			var info unix.Stat_t
			return stat(name, &info) == nil && isSince(w.since, info.Ctim) &&
				(info.Mode&unix.S_IFMT != unix.S_IFDIR || info.Ctim != info.Mtim)
		})
}

func isSince(since time.Time, at unix.Timespec) bool {
	changed := time.Unix(at.Unix())
	return changed.After(since) || changed.Equal(since.Truncate(time.Second))
}

// isEmbedded reports whether a package above a file has a pattern for it, or for a directory that holds it.
func (w *watch) isEmbedded(root, name string) bool {
	for dir := name; dir != root && dir != "/"; {
		dir = filepath.Dir(dir)
		below, _ := filepath.Rel(dir, name)
		for ; below != "."; below = path.Dir(below) {
			for _, pattern := range w.patternsOf(dir) {
				if matches, _ := path.Match(strings.TrimPrefix(pattern, "all:"), below); matches {
					return true
				}
			}
		}
	}
	return false
}

func (w *watch) patternsOf(dir string) []string {
	if _, known := w.embeds[dir]; !known {
		anyTags := build.Default
		anyTags.UseAllFiles = true
		p, _ := anyTags.ImportDir(dir, 0) // it has all that could be read
		w.embeds[dir] = slices.Concat(p.EmbedPatterns, p.TestEmbedPatterns, p.XTestEmbedPatterns)
	}
	return w.embeds[dir]
}
