package view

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

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// A Result is what a command did in its view.
type Result struct {
	Err    error // how it failed, or nil
	Output string
	// Observation is what it looked at. A file's First is its Stat outside the view, unless it has changed there since.
	Observation *local.Observation
	// Written are the files and links that it made or may have changed, and the directories that it made.
	// Removed are the files and trees that it could see and that are gone. Both are sorted.
	Written, Removed []string

	dir    string // in the job's Scratch
	layers layers
	memory *os.File // if the layers are there, and not in dir
}

// Close removes all that the command wrote, but for what has been moved away.
func (r *Result) Close() error {
	_ = r.memory.Close() // as a rule there is none
	return sandbox.RemoveAll(r.dir)
}

// Locate returns where to find what the command left at a path, or "" if it left nothing. That is the path itself if
// it was not touched, and otherwise in the job's Scratch. There, only a directory among Written has all its entries.
func (r *Result) Locate(at string) string {
	at = path.Clean(at)
	if upper, decided := r.layers.decides(at); decided && upper != "" {
		return r.onDisk(upper)
	} else if decided || !disk.StatOf(at).Exists() {
		return ""
	}
	return at
}

// decides reports whether the upper layer says what is at a path, and where that is.
func (l *layers) decides(at string) (upper string, decided bool) {
	if l.rootOf(at) < 0 {
		return "", false
	}
	if upper = l.upper(at); isWhiteout(disk.StatOf(upper)) {
		return "", true
	} else if disk.StatOf(upper).Exists() {
		return upper, true
	}
	return "", l.covers(path.Dir(at))
}

// covers reports whether the upper layer keeps all that the machine has below dir out of the view.
func (l *layers) covers(dir string) bool {
	for ; l.rootOf(dir) >= 0; dir = path.Dir(dir) {
		if stat := disk.StatOf(l.upper(dir)); stat.Exists() && !stat.IsDir() || isOpaque(l.upper(dir)) {
			return true
		}
	}
	return false
}

// isWhiteout relies on this: nobody in a view can make any other device.
func isWhiteout(stat disk.Stat) bool { return stat.Mode&unix.S_IFMT == unix.S_IFCHR }

func isOpaque(dir string) bool {
	value := make([]byte, 1)
	_, err := unix.Lgetxattr(dir, "user.overlay.opaque", value)
	return err == nil && value[0] == 'y'
}

func (r *Result) fill(ctx context.Context, job Job) error {
	report, err := r.runKeeper(ctx, job)
	if err != nil {
		return err
	}
	if r.layers.learn(&report.Observation) {
		return errLearnt
	}
	if r.Output, r.Observation = report.Output, &report.Observation; report.Failure != "" {
		r.Err = errors.New(report.Failure)
	}
	for _, dir := range report.EmptyDirs {
		r.Observation.Files[dir].Names = []string{}
	}
	unreadable := slices.DeleteFunc(slices.Clone(report.Uncovered), needsNoOverlay)
	for _, at := range slices.Sorted(maps.Keys(r.Observation.Files)) {
		seen := r.Observation.Files[at]
		if report.Obstacle == "" && seen.Changed && r.layers.refuses(at, report.Uncovered) {
			report.Obstacle = "it writes " + at + ", which a view cannot let it"
		}
		if report.Obstacle == "" && seen.Opened && seen.First.IsRegular() && withinAny(at, unreadable) {
			report.Obstacle = "it reads " + at + ", whose file system takes no overlay"
		}
		if outside := disk.StatOf(at); isSame(seen.First, outside) {
			seen.First = outside
		}
		if seen.Changed && seen.First.Exists() && r.Locate(at) == "" {
			r.Removed = append(r.Removed, at)
		}
	}
	if report.Obstacle != "" {
		return &Obstacle{report.Obstacle, r.Observation}
	}
	return r.collect()
}

// isSame compares a Stat from inside a view with one from outside.
func isSame(inside, outside disk.Stat) bool {
	if inside.IsDir() {
		return outside.IsDir() && inside.Mode == outside.Mode && inside.Modified == outside.Modified
	}
	inside.Inode, inside.User, inside.Group = outside.Inode, outside.User, outside.Group
	return inside == outside
}

// refuses reports whether a change of a path must have failed in the view, and might have worked outside.
func (l *layers) refuses(at string, uncovered []string) bool {
	target := at
	if !disk.StatOf(at).Exists() {
		target = path.Dir(at)
	}
	if root := l.rootOf(at); root < 0 || slices.Contains(uncovered, l.Roots[root]) {
		return unix.Access(target, unix.W_OK) == nil || unix.Access(path.Dir(at), unix.W_OK) == nil
	}
	if os.Geteuid() == 0 || unix.Access(target, unix.W_OK) != nil {
		return false
	}
	// The kernel copies up nothing of an owner or a group that the view does not know.
	for ; l.rootOf(target) >= 0; target = path.Dir(target) {
		if _, decided := l.decides(target); decided {
			break
		}
		if stat := disk.StatOf(target); int(stat.User) != os.Geteuid() || int(stat.Group) != os.Getegid() {
			return true
		}
	}
	return false
}

func (r *Result) collect() error {
	for _, root := range r.layers.Roots {
		top := r.layers.upper(root)
		if r.memory != nil {
			if err := r.copyToDisk(top); err != nil {
				return &Obstacle{"its files cannot be copied out of its view: " + err.Error(), r.Observation}
			}
		}
		if err := filepath.WalkDir(top, func(upper string, entry fs.DirEntry, err error) error {
			at := root + upper[len(top):]
			if err != nil {
				return &Obstacle{"it makes " + at + ", which cannot be read", r.Observation}
			}
			if entry.Type()&fs.ModeCharDevice != 0 || entry.IsDir() && disk.StatOf(at).IsDir() && !r.layers.covers(at) {
				return nil
			}
			if !entry.IsDir() {
				_ = unix.Lremovexattr(upper, "user.overlay.origin") // only a copy has it
			}
			r.Written = append(r.Written, at)
			return nil
		}); err != nil {
			return err
		}
	}
	slices.Sort(r.Written)
	return nil
}
