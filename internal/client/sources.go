package client

// This file keeps outputs from replacing what they were built from.

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/quarrylabs/quarry/internal/filetree"
)

// An overlap says how some places below a directory lie to the paths that must be spared.
type overlap struct {
	unknown bool            // those paths are, so any place may be inside one
	holds   map[string]bool // the places that are such a path, a directory above one, or a link on the way to one
	inside  map[string]bool // those that are, or would be, below one
}

func (o overlap) touches(name string) bool { return o.unknown || o.holds[name] || o.inside[name] }

// findOverlap compares files and not names, since mounts, and a disk that ignores case, give many names to each.
// For sources, below has all the directories that sealing has read. For other paths it is nil.
func findOverlap(dir string, names, spared []string, below map[filetree.FileID]bool) overlap {
	o := overlap{holds: map[string]bool{}, inside: map[string]bool{}}
	// Each path is asked about once, so that equal names are one file even on a disk that makes up its inodes.
	ids := map[string]filetree.FileID{}
	identify := func(path string) filetree.FileID {
		if _, known := ids[path]; !known {
			ids[path] = idOf(path)
		}
		return ids[path]
	}
	// With its parent, a file is told from its hard links elsewhere, which a rename does not harm.
	member := func(path string) [2]filetree.FileID {
		return [2]filetree.FileID{identify(filepath.Dir(path)), identify(path)}
	}
	isThere := func(name string) bool { return identify(filepath.Join(dir, name)) != filetree.FileID{} }
	if below != nil && !slices.ContainsFunc(names, isThere) {
		spared = nil
	}
	ends, onTheWay, marked := map[filetree.FileID]bool{}, map[[2]filetree.FileID]bool{}, map[string]bool{}
	passed := map[filetree.FileID]bool{}
	mark := func(place string) {
		for ; !marked[place]; place = filepath.Dir(place) {
			marked[place], onTheWay[member(place)], passed[identify(place)] = true, true, true
		}
	}
	follow := func(path string) (end string) {
		for end = range filetree.Way(path) {
			if isLink(end) {
				mark(end)
			}
		}
		return end
	}
	parents := map[string]string{}
	for _, path := range spared {
		parent, name := filepath.Split(path)
		if parents[parent] == "" {
			parents[parent] = follow(absolute(parent))
		}
		end := filepath.Join(parents[parent], name)
		if below != nil && isLink(end) { // sealing has followed it
			end = follow(end)
		}
		mark(end)
		ends[identify(end)] = true
	}
	delete(ends, filetree.FileID{})
	for _, name := range names {
		place := filepath.Join(dir, name)
		o.holds[name] = isThere(name) && onTheWay[member(place)]
		for above := place; above != "/" && !o.inside[name]; {
			above = filepath.Dir(above)
			o.inside[name] = ends[identify(above)] || below[identify(above)]
		}
		if !o.touches(name) { // a directory in it may be mounted among the spared
			o.holds[name] = holdsDirectory(place, func(id filetree.FileID) bool { return below[id] || passed[id] })
		}
	}
	return o
}

func holdsDirectory(place string, is func(filetree.FileID) bool) (found bool) {
	_ = filepath.WalkDir(place, func(path string, member fs.DirEntry, err error) error {
		found = found || err == nil && member.IsDir() && is(idOf(path))
		return nil // what cannot be read cannot be removed either
	})
	return found
}

func idOf(path string) filetree.FileID {
	info, err := os.Lstat(path)
	if err != nil {
		return filetree.FileID{}
	}
	stat := info.Sys().(*syscall.Stat_t)
	return filetree.FileID{Device: uint64(stat.Dev), Inode: stat.Ino} //nolint:unconvert // It is narrower on macOS.
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// absolute does not clean a path, since a link may come before a "..".
func absolute(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	here, _ := syscall.Getwd() // without it, nothing relative can be reached
	return here + "/" + path
}

// realPath returns an absolute path without links, as far as the path exists.
func realPath(path string) (end string) {
	for place := range filetree.Way(absolute(path)) {
		end = place
	}
	return end
}
