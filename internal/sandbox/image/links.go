package image

// A write tells only the file and the directory of the name that was used, and a file can get
// another name at any time. So every file has a watch of its own, if the machine can spare that many.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Builders in separate namespaces cannot share a tripwire, but do share the kernel's limit. They leave half of it to
// directories and other programs by locking one byte of claimsPath, which all see and no other program locks, for each watchesPerClaim.
const (
	claimsPath      = "/dev/full"
	watchesPerClaim = 1024
)

// A loneFile is a regular file that had one name when it was examined.
type loneFile struct {
	path    string
	changed unix.StatxTimestamp
}

// watchFiles extends the tripwire to the files of each mount, the smallest first, and reports whether all have a watch.
func (t *tripwire) watchFiles(byMount map[uint64][]loneFile) (all bool) {
	next, end := int64(0), watchLimit()/2/watchesPerClaim
	for _, files := range slices.SortedFunc(maps.Values(byMount), func(a, b []loneFile) int { return cmp.Compare(len(a), len(b)) }) {
		first := next
		for wanted := len(files) / watchesPerClaim; wanted > 0; next++ {
			if next >= end {
				_ = t.lockClaims(unix.F_UNLCK, first, 0) // or else they go with the tripwire
				return false
			}
			if t.lockClaims(unix.F_WRLCK, next, 1) == nil {
				wanted--
			}
		}
		for _, file := range files {
			if err := t.set(file.path); err != nil && !isGone(err) && !errors.Is(err, fs.ErrPermission) {
				return false
			}
			if now, err := examine(unix.AT_FDCWD, file.path); err == nil && (now.Nlink != 1 || now.Ctime != file.changed) {
				t.trip()
			}
		}
	}
	return true
}

// lockClaims takes a length of zero for all that follow start. A lock lasts while any process holds the tripwire.
func (t *tripwire) lockClaims(kind int16, start, length int64) error {
	return withDescriptor(t.claims, func(fd int) error {
		return unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: start, Len: length})
	})
}

// watchLimit returns the lower of the machine's limit and the user namespace's, or zero if that is unknown.
func watchLimit() int64 {
	var limits [2]int64
	for i, path := range [...]string{"/proc/sys/fs/inotify/max_user_watches", "/proc/sys/user/max_inotify_watches"} {
		setting, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(setting), &limits[i])
	}
	return min(limits[0], limits[1])
}
