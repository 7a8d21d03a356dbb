package image

// A write tells only the file and the directory of the name that was used, and a file can get another name at any
// time. So every file has a watch of its own, if the machine can spare that many. Otherwise all times are compared after each step,
// unless an ear (see ear.go) rules out a change.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// Builders in separate namespaces cannot share a tripwire, but do share the kernel's limit. They leave half of it to
// directories and other programs by locking one byte of claimsPath, which no other program locks, for each watchesPerClaim.
const (
	claimsPath      = "/dev/full"
	watchesPerClaim = 1024
)

// spareWatches must be left once the files have theirs, or as many as there are files if that is fewer.
// The claims cannot see to that: other programs make none, and a container has a claimsPath of its own.
const spareWatches = 32 << 10

// coveredFlag means nothing to claimsPath, and all who hold the tripwire share its flags.
const coveredFlag = unix.O_APPEND

// covered reports whether every file has a watch.
func (t *tripwire) covered() bool { return hasFlag(t.claims, coveredFlag) }

// claim reports whether the files may have watches. A claim lasts while any process holds the tripwire.
func (t *tripwire) claim() bool {
	wanted, end := t.all.count/watchesPerClaim, watchLimit()/2/watchesPerClaim
	if t.crowded || wanted == 0 {
		return !t.crowded
	}
	for start := int64(0); start+wanted <= end; start++ {
		if withDescriptor(t.claims, func(fd int) error {
			return unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: wanted})
		}) == nil {
			return true
		}
	}
	return false
}

// markCovered follows a scan that watched every file. It fails unless the sample of those can be watched a second time.
func (t *tripwire) markCovered(sample []string) error {
	if trial, err := newTripwire(footing{}); err == nil { // a lack of instances says nothing of watches
		defer trial.close()
		for _, path := range sample {
			if err := trial.set(path); errors.Is(err, errCannotWatch) {
				return err
			}
		}
	}
	return setFlags(t.claims, coveredFlag)
}

// coverLate gives the files their watches, if other builders have freed enough.
func (t *tripwire) coverLate(ctx context.Context) {
	if t.covered() || !t.quiet() || !t.claim() {
		return
	}
	s := newScanner(t, nil)
	s.watchFiles = true
	if now, err := s.list(ctx, unix.AT_FDCWD, "", t.all.roots); err == nil && now == t.all.stamps && t.markCovered(s.sample) == nil {
		slog.Info("every system file has a watch now")
	} else if ctx.Err() == nil {
		t.trip() // also the only way to give watches back
	}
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
