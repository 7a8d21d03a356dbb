package client

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/quarrylabs/quarry/internal/filetree"
)

// A fileID is the same for every name of a file. The zero one is of no file.
type fileID struct{ device, inode uint64 }

// A saveTarget is the directory that outputs go into. Its methods take paths with no link before the last name.
type saveTarget struct {
	id      fileID
	holders map[fileID]bool // itself, and the directories above it
	fixed   map[string]fileID
	known   map[string]bearing
}

// A bearing is where a directory lies.
type bearing struct {
	isTarget bool
	member   fileID // of the target, which is or holds the directory
}

func locateTarget(dir string) *saveTarget {
	t := &saveTarget{holders: map[fileID]bool{}, fixed: map[string]fileID{}, known: map[string]bearing{}}
	for place := range filetree.Way(dir) {
		if id, found := t.fix(place); found {
			t.id, t.holders[id] = id, true
		}
	}
	return t
}

// fix makes a path keep its id, so that equal names are one file even on a disk that makes up its inodes.
func (t *saveTarget) fix(path string) (id fileID, found bool) {
	id, _ = t.identify(path)
	t.fixed[path] = id
	return id, id != fileID{}
}

func (t *saveTarget) identify(path string) (id fileID, link bool) {
	id, fixed := t.fixed[path]
	info, err := os.Lstat(path)
	if err != nil {
		return id, false
	}
	if stat := info.Sys().(*syscall.Stat_t); !fixed {
		id = fileID{uint64(stat.Dev), stat.Ino} //nolint:unconvert // The device is narrower on macOS.
	}
	return id, info.Mode()&os.ModeSymlink != 0
}

// memberAt returns the member of the target that is or holds place, if any.
func (t *saveTarget) memberAt(place string) (member fileID) {
	parent := filepath.Dir(place)
	if parent == place {
		return member
	}
	above, known := t.known[parent]
	if !known {
		id, _ := t.identify(parent)
		above = bearing{id == t.id, t.memberAt(parent)}
		t.known[parent] = above
	}
	if member = above.member; above.isTarget {
		member, _ = t.identify(place)
	}
	return member
}
