package staging

// Another program's change to a copy looks like the step's own doing. It takes going through
// the Stager's directory, which the builder itself never lists. So such a change counts only if
// that access time has moved, and a work directory that a visitor may have seen gets a new name before its next step.

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
)

// ErrCopyChanged reports that a copy of an input was changed, perhaps not by the step. It
// must run again without copies, where its own doing can be told apart.
var ErrCopyChanged = errors.New("a copy of an input was changed")

// visits counts the times that a directory was found to have been listed.
type visits struct {
	dir     string
	visible bool // the file system tells of them

	mu    sync.Mutex
	found uint64
}

// expectVisits sets dir's access time far back, so that listing dir will move it.
func expectVisits(dir string) *visits {
	var disk unix.Statfs_t
	visible := blobs.Stamp(dir) == nil && unix.Statfs(dir, &disk) == nil && disk.Flags&(unix.ST_NOATIME|unix.ST_NODIRATIME) == 0
	return &visits{dir: dir, visible: visible}
}

// count rises after any visit that follows an earlier call, and always if visits are invisible.
func (v *visits) count() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	var stat unix.Stat_t
	if !v.visible || unix.Lstat(v.dir, &stat) != nil || stat.Atim.Sec != blobs.FixedTime {
		_ = blobs.Stamp(v.dir) // or else the next call counts another
		v.found++
	}
	return v.found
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

func (st *Stage) changedDuringVisit() bool {
	b := st.workDir
	return len(b.copies.Entries) > 0 && b.visits != st.stager.visits.count() && b.scan().spoiled
}
