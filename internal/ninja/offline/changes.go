package offline

// This file finds what a command has done beyond writing bytes.

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Change is how a path was left.
type Change struct {
	Path    Path
	Removed bool        `json:",omitempty"`
	Mode    fs.FileMode `json:",omitempty"`
	// Time is a date that was chosen, and Tick one that was kept or copied from an earlier edge's file. With neither, it is the clock's.
	Time *int64 `json:",omitempty"`
	Tick int64  `json:",omitempty"`
	// Access is a time of access that was chosen apart from the Time.
	Access *int64 `json:",omitempty"`
	// Clock is the time that the file really had, if that may have been written down: see noted.go.
	Clock      int64      `json:",omitempty"`
	Attributes attributes `json:",omitempty"`
	Sparse     bool       `json:",omitempty"`
	// Inode is the same for files that are hard links to each other.
	Inode string `json:",omitempty"`
	// KeepsMode says that the mode is as it was found, and so yields to that of an edge with which this one has no order.
	KeepsMode bool `json:",omitempty"`
	// Written says that the file is sure to be new or different.
	Written bool `json:",omitempty"`
	// Linked says that the file is as it was found, but for its other names.
	Linked bool `json:",omitempty"`

	author string // in a history
	plain  bool   // it says nothing of the mode, as for the output of a plain edge
}

// isAsStaged reports whether a step would find a file, a link or a directory just so.
func isAsStaged(info fs.FileInfo) bool {
	return slices.Contains([]fs.FileMode{0o644, 0o755, fs.ModeDir | 0o755, fs.ModeSymlink | 0o777}, info.Mode()) && info.ModTime().Equal(time.Unix(blobs.FixedTime, 0))
}

// A step's inputs lie under an overlay. To change one in any way, the kernel copies it into its directory, which gets a
// new change time. So a step need ask only about the files of such directories.

func changeTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

func (s survey) lastChange() (newest int64) {
	for _, seen := range s {
		if seen.info != nil {
			newest = max(newest, changeTime(seen.info))
		}
	}
	return newest
}

// awaitTick returns once any change to what was asked about would give it another change time.
func (s survey) awaitTick() error {
	newest := s.lastChange()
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

// writable has the trees that a command may change.
var writable = []string{step.DefaultDir, temp}

// surveyBefore takes those before a command. wasPrepared tells the files that this step has changed already.
func surveyBefore(wasPrepared func(Path) bool) (survey, error) {
	s, err := takeSurvey(writable, func(path Path) bool { return wasPrepared(path) || step.Within(string(path), temp) })
	if err != nil {
		return nil, err
	}
	return s, s.awaitTick()
}

// again takes the survey after a command. It asks about all that was asked about before, and all that may have changed.
func (s survey) again(roots []string) (survey, error) {
	touched := map[Path]bool{}
	return takeSurvey(roots, func(path Path) bool {
		if was, existed := s[path]; !existed || was.info != nil {
			return true
		}
		dir := Path(filepath.Dir(string(path)))
		if _, known := touched[dir]; !known {
			info, err := peek(dir)
			touched[dir] = err != nil || s[dir].info == nil || changeTime(info) != changeTime(s[dir].info)
		}
		return touched[dir]
	})
}

// differences returns the sorted paths that may have changed. A directory counts by its mode, and not by its entries.
func (s survey) differences(before survey) (paths []Path) {
	for path := range before {
		if _, kept := s[path]; !kept {
			paths = append(paths, path)
		}
	}
	began := before.lastChange()
	for path, now := range s {
		was, existed := before[path]
		differs := !existed || was.kind != now.kind
		switch {
		case differs || now.info == nil:
		case now.kind.IsDir():
			differs = was.info.Mode() != now.info.Mode()
		case was.info != nil:
			differs = changeTime(was.info) != changeTime(now.info)
		default:
			differs = changeTime(now.info) > began || !isAsStaged(now.info)
		}
		if differs {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// touchedSince reports whether anything in a tree may have changed, even if it has its old size and time.
func (s survey) touchedSince(before survey, root string) bool {
	for path, now := range s {
		if was := before[path].info; now.info != nil && step.Within(string(path), root) &&
			(was == nil || changeTime(was) != changeTime(now.info)) {
			return true
		}
	}
	return false
}

func hasOtherNames(info fs.FileInfo) bool {
	return info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 1
}

// A turn is what a command, or the generator, started from.
type turn struct {
	author string // makes its inodes differ from others'
	before survey
	past   history
	clock  clock
}

// since returns the sorted changes of a turn.
func (s survey) since(t turn) ([]Change, error) {
	changes, linked, before := map[Path]Change{}, false, t.before
	for path := range before {
		if _, kept := s[path]; !kept {
			changes[path] = Change{Path: path, Removed: true}
		}
	}
	for path, now := range s {
		was, existed := before[path]
		isNew := !existed || was.kind != now.kind
		if now.kind&^(fs.ModeDir|fs.ModeSymlink) != 0 {
			return nil, fmt.Errorf("%s is a pipe or a socket, which no step can hand on", path)
		} else if now.info == nil || !isNew && was.info != nil && changeTime(was.info) == changeTime(now.info) {
			continue
		}
		change, err := t.fileChange(path, now.info)
		if err != nil {
			return nil, err
		}
		var same bool
		if !isNew && was.info == nil {
			same = isAsStaged(now.info)
		} else if !isNew {
			resized := !now.kind.IsDir() && was.info.Size() != now.info.Size()
			same = !resized && was.info.Mode() == now.info.Mode() && was.info.ModTime().Equal(now.info.ModTime())
			same = same && (!hasOtherNames(was.info) || os.SameFile(was.info, now.info)) // or else a copy has broken the link
			change.Written = resized || was.info.Mode() != now.info.Mode()
			linked = linked || hasOtherNames(now.info) && !os.SameFile(was.info, now.info) // as after ln -f of its like
		} else {
			change.Written = !now.kind.IsDir() && !isLock(path, now.info)
		}
		if access := t.past[path].Access; now.kind.IsRegular() || change.Access != nil {
			same = same && reflect.DeepEqual(change.Access, access)
		}
		if !same || !slices.Equal(change.Attributes, t.past[path].Attributes) {
			changes[path], linked = change, linked || hasOtherNames(now.info)
		}
	}
	if linked {
		if err := s.addLinks(changes, t); err != nil {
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

func (t turn) fileChange(path Path, info fs.FileInfo) (change Change, err error) {
	change = Change{Path: path, Mode: info.Mode(), Sparse: isSparse(path, info)}
	t.clock.read(&change, info.ModTime())
	change.Access = t.clock.chosenAccess(info)
	change.Attributes, err = readAttributes(path, info)
	return change, err
}

// addLinks adds every other name of the changed files, and the names that now share a file.
func (s survey) addLinks(changes map[Path]Change, t turn) error {
	// An overlay gives two names of one file different inode numbers. So each gets a time of access, and the last of each file's stays.
	var names []Path
	chosen := map[Path]*int64{}
	for _, path := range slices.Sorted(maps.Keys(s)) {
		if !s[path].kind.IsRegular() {
			continue
		}
		info, err := peek(path)
		if err != nil {
			return err
		} else if hasOtherNames(info) {
			names, chosen[path] = append(names, path), t.clock.chosenAccess(info)
		}
	}
	for i, path := range names {
		if err := os.Chtimes(string(path), time.Unix(int64(i), 0), time.Time{}); err != nil {
			return err
		}
	}
	files := map[int64][]Change{}
	for _, path := range names {
		info, err := os.Lstat(string(path))
		if err != nil {
			return err
		}
		change, err := t.fileChange(path, info)
		if err != nil {
			return err
		}
		change.Access = chosen[path]
		last := info.Sys().(*syscall.Stat_t).Atim.Sec
		files[last] = append(files[last], change)
	}
	for _, file := range files {
		// A file that was only given another name keeps its inode, so edges that know nothing of each other agree on it.
		var found []string
		for i, name := range file {
			if file[i].Linked = changes[name.Path].Path == ""; file[i].Linked {
				found = append(found, cmp.Or(t.past[name.Path].Inode, Key("found\x00"+t.past[name.Path].author+"\x00"+string(name.Path))))
			}
		}
		inode, untouched := Key(t.author+"\x00"+string(file[0].Path)), len(found) == len(file)
		if found = slices.Compact(found); len(found) == 1 && untouched {
			continue
		} else if len(found) == 1 {
			inode = found[0]
		}
		for _, name := range file {
			name.Inode, name.Written = inode, changes[name.Path].Written
			changes[name.Path] = name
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
		} else if change.Written && change.Mode.IsDir() {
			acts[change.Path] = setDirectorysMode
		} else if change.Written {
			acts[change.Path] = wrote
		} else if change.Linked {
			acts[change.Path] = linked
		} else if change.Mode.IsRegular() {
			acts[change.Path] = touched
		}
	}
	return acts
}
