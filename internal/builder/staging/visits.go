package staging

// Another program's change to a copy looks like the step's own doing. It takes going through
// the Stager's directory, which the builder itself never lists. So such a change counts only if
// that access time has moved, and a work directory that a visitor may have seen gets a new name before its next step.
// What changed in place before the first visit is the step's doing all the same (solitude.go).
// A disk that keeps no access times has an inotify watch in their place.

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
)

// ErrCopyChanged reports that a copy of an input was changed, perhaps not by the step. Only
// under an overlay can its own doing be told apart.
var ErrCopyChanged = errors.New("a copy of an input was changed")

// visits counts the times that a directory was found to have been listed.
type visits struct {
	dir     string
	visible bool // the kernel tells of them
	watch   int  // an inotify instance, or negative if the access time tells

	mu    sync.Mutex
	found uint64
}

// expectVisits sets dir's access time far back, so that listing dir will move it.
func expectVisits(dir string) *visits {
	var disk unix.Statfs_t
	if blobs.Stamp(dir) == nil && unix.Statfs(dir, &disk) == nil && disk.Flags&(unix.ST_NOATIME|unix.ST_NODIRATIME) == 0 {
		return &visits{dir: dir, visible: true, watch: -1}
	}
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err == nil {
		_, err = unix.InotifyAddWatch(watch, dir, unix.IN_ACCESS)
	}
	if err != nil {
		slog.Warn("steps that change their inputs will run twice", "raise", "fs.inotify.*", "error", err)
	}
	return &visits{dir: dir, visible: err == nil, watch: watch}
}

func (v *visits) close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.watch >= 0 {
		_ = unix.Close(v.watch)
	}
	v.visible, v.watch = false, -1
}

// count rises after any visit that follows an earlier call, and always if visits are invisible.
func (v *visits) count() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.visible || v.watch >= 0 && v.heard() || v.watch < 0 && v.timed() {
		v.found++
	}
	return v.found
}

func (v *visits) timed() bool {
	var stat unix.Stat_t
	if unix.Lstat(v.dir, &stat) == nil && stat.Atim.Sec == blobs.FixedTime {
		return false
	}
	_ = blobs.Stamp(v.dir) // or else the next call counts another
	return true
}

// heard empties the watch's queue. An event with no name is a listing of dir itself, or an overflow.
func (v *visits) heard() (visited bool) {
	const nameLengthAt = 12
	var events [4096]byte
	for {
		n, err := unix.Read(v.watch, events[:])
		if err != nil {
			return visited || !errors.Is(err, unix.EAGAIN)
		}
		for rest := events[:n]; len(rest) > 0; {
			nameLength := binary.NativeEndian.Uint32(rest[nameLengthAt:])
			visited, rest = visited || nameLength == 0, rest[unix.SizeofInotifyEvent+nameLength:]
		}
	}
}

// conceal renames b if a visitor may know its name, and reports whether one may have been inside.
func (s *Stager) conceal(b *workDir) (exposed bool, err error) {
	seen := s.visits.count()
	if b.visits == seen {
		return false, nil
	}
	path := s.newPath("b")
	if err = rename(b.dir, path); err == nil {
		b.dir, b.visits = path, seen
	}
	return true, err
}

// hasVisitorsFile reports whether another user has left something in the upper directory. No step can give a file away.
func (st *Stage) hasVisitorsFile() bool {
	var own unix.Stat_t
	if b := st.workDir; b.visits == st.stager.visits.count() || unix.Lstat(b.dir, &own) != nil {
		return false
	}
	return st.anyWritten(func(_ string, stat *unix.Stat_t) bool { return stat.Uid != own.Uid })
}

func (st *Stage) changedDuringVisit() bool {
	b := st.workDir
	return len(b.copies.Entries) > 0 && b.visits != st.stager.visits.count() && b.scan().spoiled &&
		!changedOnlyBefore(st.solitude.end(), b.upper(), b.copies, &b.snapshot)
}
