package offline

// This file finds what a command has done beyond writing bytes.

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// A Change is how a path was left.
type Change struct {
	Path    Path
	Removed bool        `json:",omitempty"`
	Mode    fs.FileMode `json:",omitempty"`
	// Time is that of a file, in nanoseconds, unless it is the clock's.
	Time *int64 `json:",omitempty"`
	// Inode is the same for files that are hard links to each other.
	Inode string `json:",omitempty"`
	// Written says that the file is sure to be new or different.
	Written bool `json:",omitempty"`
}

// A sight is an entry of a directory. A step depends on the bytes of each file that it asks about, so info may be nil.
type sight struct {
	kind fs.FileMode
	info fs.FileInfo
}

type survey map[Path]sight

// takeSurvey lists the mounts, and asks about directories and the files that are wanted.
func takeSurvey(mounts []step.Place, wanted func(Path) bool) (survey, error) {
	s := survey{}
	for _, mount := range mounts {
		err := filepath.WalkDir(mount.Path, func(name string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			seen := sight{kind: entry.Type()}
			if entry.IsDir() || seen.kind.IsRegular() && wanted(Path(name)) {
				seen.info, err = os.Lstat(name)
			}
			s[Path(name)] = seen
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

type inode struct{ device, number uint64 }

func inodeOf(info fs.FileInfo) (_ inode, links int) {
	stat := info.Sys().(*syscall.Stat_t)
	return inode{stat.Dev, stat.Ino}, int(stat.Nlink)
}

// since returns the sorted changes of a command that began at a time. The author makes its inodes differ from others'.
func (s survey) since(before survey, began time.Time, author string) ([]Change, error) {
	changes, linked := map[Path]Change{}, map[inode]bool{}
	for path := range before {
		if _, kept := s[path]; !kept {
			changes[path] = Change{Path: path, Removed: true}
		}
	}
	for path, now := range s {
		was, existed := before[path]
		switch isNew := !existed || was.kind != now.kind; {
		case now.kind&^(fs.ModeDir|fs.ModeSymlink) != 0:
			return nil, fmt.Errorf("%s is a pipe or a socket, which no step can hand on", path)
		case isNew && now.info == nil:
			changes[path] = Change{Path: path, Mode: now.kind, Written: true}
		case now.info == nil:
		case now.kind.IsDir():
			if isNew || was.info.Mode() != now.info.Mode() {
				changes[path] = Change{Path: path, Mode: now.info.Mode()}
			}
		case isNew || was.info.Mode() != now.info.Mode() || was.info.Size() != now.info.Size() || !was.info.ModTime().Equal(now.info.ModTime()):
			change := fileChange(path, now.info, began)
			change.Written = isNew || was.info.Size() != now.info.Size() || was.info.Mode() != now.info.Mode()
			if id, links := inodeOf(now.info); links > 1 {
				linked[id] = true
			}
			changes[path] = change
		}
	}
	if len(linked) > 0 {
		if err := s.addLinks(changes, linked, began, author); err != nil {
			return nil, err
		}
	}
	sorted := make([]Change, 0, len(changes))
	for _, path := range slices.Sorted(maps.Keys(changes)) {
		sorted = append(sorted, changes[path])
	}
	return sorted, nil
}

func fileChange(path Path, info fs.FileInfo, began time.Time) Change {
	const slack = 2 * time.Second // files get their times from a coarser clock
	change := Change{Path: path, Mode: info.Mode()}
	if modified := info.ModTime(); modified.Before(began.Add(-slack)) || time.Until(modified) > slack {
		change.Time = new(modified.UnixNano())
	}
	return change
}

// addLinks finds every name of some inodes.
func (s survey) addLinks(changes map[Path]Change, linked map[inode]bool, began time.Time, author string) error {
	names := map[inode]string{}
	for _, path := range slices.Sorted(maps.Keys(s)) {
		if !s[path].kind.IsRegular() {
			continue
		}
		info, err := os.Lstat(string(path))
		if err != nil {
			return err
		}
		if id, _ := inodeOf(info); linked[id] {
			if names[id] == "" {
				names[id] = Key(author + "\x00" + string(path))
			}
			change := fileChange(path, info, began)
			change.Inode, change.Written = names[id], changes[path].Written
			changes[path] = change
		}
	}
	return nil
}

// actsOf returns what changes are sure to have done.
func actsOf(changes []Change) map[Path]act {
	acts := map[Path]act{}
	for _, change := range changes {
		if change.Removed {
			acts[change.Path] = removed
		} else if change.Written {
			acts[change.Path] = wrote
		}
	}
	return acts
}
