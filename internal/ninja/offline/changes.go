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

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Change is how a path was left.
type Change struct {
	Path    Path
	Removed bool        `json:",omitempty"`
	Mode    fs.FileMode `json:",omitempty"`
	// Time is in nanoseconds, unless it is the clock's.
	Time *int64 `json:",omitempty"`
	// Inode is the same for files that are hard links to each other.
	Inode string `json:",omitempty"`
	// KeepsMode says that the mode is as it was found, and so yields to that of an edge with which this one has no order.
	KeepsMode bool `json:",omitempty"`
	// Written says that the file is sure to be new or different.
	Written bool `json:",omitempty"`
}

// A sight is an entry of a directory. A step depends on the bytes of each file that it asks about, so info may be nil.
type sight struct {
	kind fs.FileMode
	info fs.FileInfo
}

type survey map[Path]sight

func everything(Path) bool { return true }

// isAsStaged reports whether a step would find a file, a link or a directory just so.
func isAsStaged(info fs.FileInfo) bool {
	return slices.Contains([]fs.FileMode{0o644, 0o755, fs.ModeDir | 0o755, fs.ModeSymlink | 0o777}, info.Mode()) && info.ModTime().Equal(time.Unix(blobs.FixedTime, 0))
}

// takeSurvey lists the mounts, and asks about directories and the files that are wanted.
func takeSurvey(mounts []step.Place, wanted func(Path) bool) (survey, error) {
	s := survey{}
	for _, mount := range mounts {
		err := filepath.WalkDir(mount.Path, func(name string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			seen := sight{kind: entry.Type()}
			if entry.IsDir() || wanted(Path(name)) {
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

// A step's inputs lie under an overlay. To change one in any way, the kernel copies it into its directory, which gets a
// new change time. So a step need ask only about the files of such directories.

func changeTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

// awaitTick returns once any change to a directory would give it another change time.
func (s survey) awaitTick() error {
	var newest int64
	for _, seen := range s {
		if seen.kind.IsDir() {
			newest = max(newest, changeTime(seen.info))
		}
	}
	if newest%int64(time.Second) == 0 { // the file system keeps whole seconds
		newest += int64(time.Second)
	}
	for range 2000 { // in case the clock was set back, when times differ anyway
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now); err != nil || now.Nano() > newest {
			return err
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// again takes the survey after a command. It asks about all that was asked about before, and all that may have changed.
func (s survey) again(mounts []step.Place) (survey, error) {
	touched := map[Path]bool{}
	return takeSurvey(mounts, func(path Path) bool {
		if was, existed := s[path]; !existed || was.info != nil {
			return true
		}
		dir := Path(filepath.Dir(string(path)))
		if _, known := touched[dir]; !known {
			info, err := os.Lstat(string(dir))
			touched[dir] = err != nil || s[dir].info == nil || changeTime(info) != changeTime(s[dir].info)
		}
		return touched[dir]
	})
}

func hasOtherNames(info fs.FileInfo) bool {
	return info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 1
}

// since returns the sorted changes of a command that began at a time. The author makes its inodes differ from others'.
func (s survey) since(before survey, began time.Time, author string) ([]Change, error) {
	changes, linked := map[Path]Change{}, false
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
		case now.info == nil || !isNew && was.info == nil && isAsStaged(now.info):
		case now.kind.IsDir():
			if isNew || was.info.Mode() != now.info.Mode() || !was.info.ModTime().Equal(now.info.ModTime()) {
				changes[path] = fileChange(path, now.info, began)
			}
		case isNew || was.info == nil || was.info.Mode() != now.info.Mode() || was.info.Size() != now.info.Size() || !was.info.ModTime().Equal(now.info.ModTime()):
			change := fileChange(path, now.info, began)
			change.Written = isNew || was.info != nil && (was.info.Size() != now.info.Size() || was.info.Mode() != now.info.Mode())
			if isNew && now.info.Size() == 0 && filepath.Dir(string(path)) == temp { // a lock, which any number may take
				change.Written = false
			}
			changes[path], linked = change, linked || hasOtherNames(now.info)
		}
	}
	if linked {
		if err := s.addLinks(changes, began, author); err != nil {
			return nil, err
		}
	}
	sorted := make([]Change, 0, len(changes))
	for _, path := range slices.Sorted(maps.Keys(changes)) {
		change, was := changes[path], before[path].info
		change.KeepsMode = was != nil && was.Mode() == change.Mode
		sorted = append(sorted, change)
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

// addLinks adds every other name of the changed files.
func (s survey) addLinks(changes map[Path]Change, began time.Time, author string) error {
	// An overlay gives two names of one file different inode numbers. So each gets a time of access, and the last of each file's stays.
	var names []Path
	for _, path := range slices.Sorted(maps.Keys(s)) {
		if !s[path].kind.IsRegular() {
			continue
		}
		info, err := os.Lstat(string(path))
		if err == nil && hasOtherNames(info) {
			names, err = append(names, path), os.Chtimes(string(path), time.Unix(int64(len(names)), 0), time.Time{})
		}
		if err != nil {
			return err
		}
	}
	files := map[int64][]Change{}
	for _, path := range names {
		info, err := os.Lstat(string(path))
		if err != nil {
			return err
		}
		last := info.Sys().(*syscall.Stat_t).Atim.Sec
		files[last] = append(files[last], fileChange(path, info, began))
	}
	for _, file := range files {
		if slices.ContainsFunc(file, func(name Change) bool { return changes[name.Path].Path != "" }) {
			for _, name := range file {
				name.Inode, name.Written = Key(author+"\x00"+string(file[0].Path)), changes[name.Path].Written
				changes[name.Path] = name
			}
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
