package image

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// changes are the events that can alter the image. A write through a mapping shows only as IN_CLOSE_WRITE.
const changes = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB | unix.IN_CREATE | unix.IN_DELETE |
	unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF

var errCannotWatch = errors.New("the system directories cannot be watched")

// mountInterval is how soon a change of the mounts leads to a new scan. No step's result is accepted meanwhile.
const mountInterval = 500 * time.Millisecond

// A footing is the mounts that some paths have at one moment.
type footing struct {
	paths  []string
	mounts MountView
	roots  []string // see remoteRoots
}

func (f footing) holds() bool {
	now, err := Mounts(f.paths)
	return err == nil && now == f.mounts
}

// A tripwire is an inotify instance whose events are never read. A change of the mounts or of a remote file trips it too.
type tripwire struct {
	footing
	file   *os.File
	raw    syscall.RawConn
	claims *os.File // see claimsPath
	remote stampedFiles

	all     stampedFiles // these count only while the tripwire is not covered
	crowded bool         // the kernel has refused the files their watches
}

func newTripwire(on footing) (*tripwire, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("%w: %w (see sysctl fs.inotify.max_user_instances)", errCannotWatch, err)
	}
	claims, err := unix.Open(claimsPath, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", claimsPath, err), unix.Close(fd))
	}
	return adoptTripwire(fd, claims, on)
}

func adoptTripwire(fd, claims int, on footing) (_ *tripwire, err error) {
	t := &tripwire{footing: on, file: os.NewFile(uintptr(fd), "inotify"), claims: os.NewFile(uintptr(claims), claimsPath)}
	t.remote.roots, t.all.roots = on.roots, on.paths
	t.all.ear = new(ear)
	if t.raw, err = t.file.SyscallConn(); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *tripwire) close() {
	release(t.file)
	release(t.claims)
	t.all.ear.close()
}

// set extends the tripwire to path and, if that is a directory, to its entries. t may be nil.
func (t *tripwire) set(path string) error {
	if t == nil {
		return nil
	}
	var err error
	if closed := t.raw.Control(func(fd uintptr) {
		// One event is all that matters, so each watch may go after its first.
		_, err = unix.InotifyAddWatch(int(fd), path, changes|unix.IN_DONT_FOLLOW|unix.IN_ONESHOT)
	}); closed != nil {
		return closed
	}
	if errors.Is(err, unix.ENOSPC) {
		return fmt.Errorf("%w: raise the limit with sysctl -w fs.inotify.max_user_watches=1048576", errCannotWatch)
	}
	return err
}

// trip ends the first watch, which is an event. If that fails, the watch has had its event, or the tripwire is closed.
func (t *tripwire) trip() {
	_ = t.raw.Control(func(fd uintptr) { _, _ = unix.InotifyRmWatch(int(fd), 1) })
}

// refutedFlag means nothing to inotify, and all who hold the tripwire share its flags.
const refutedFlag = unix.O_APPEND

// refute is trip for a change that may be old.
func (t *tripwire) refute() {
	_ = setFlags(t.file, unix.O_NONBLOCK|refutedFlag) // it fails only once the file is closed
	t.trip()
}

func (t *tripwire) refuted() bool { return hasFlag(t.file, refutedFlag) }

func setFlags(file *os.File, flags int) error {
	return withDescriptor(file, func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags)
		return err
	})
}

func hasFlag(file *os.File, flag int) bool {
	var flags int
	err := withDescriptor(file, func(fd int) (err error) {
		flags, err = unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		return err
	})
	return err == nil && flags&flag != 0
}

// intact reports whether nothing has been heard to change, and the remote files are the same. A closed tripwire cannot tell, and says no.
func (t *tripwire) intact() bool {
	if t.quiet() && t.remote.sameSince(time.Now()) {
		return true
	}
	if len(t.roots) > 0 {
		t.trip()
	}
	return false
}

// intactSince is intact, and also finds a write to a file with no watch, if that came before the moment.
func (t *tripwire) intactSince(moment time.Time) bool {
	if t.covered() {
		t.all.ear.close()
	} else if t.quiet() && !t.all.sameSince(moment) {
		t.trip()
	}
	return t.intact()
}

// quiet is intact without a look at the remote files.
func (t *tripwire) quiet() bool {
	empty := false
	return t.raw.Control(func(fd uintptr) { empty = isEmpty(fd) }) == nil && empty && t.holds()
}

// wait returns when the tripwire is tripped or closed.
func (t *tripwire) wait() {
	for t.quiet() {
		_ = t.file.SetReadDeadline(time.Now().Add(mountInterval)) // it fails only once the file is closed
		_ = t.raw.Read(func(fd uintptr) bool { return !isEmpty(fd) })
	}
}

func isEmpty(fd uintptr) bool {
	queued, err := unix.IoctlGetUint32(int(fd), unix.TIOCINQ) // FIONREAD
	return err == nil && queued == 0
}
