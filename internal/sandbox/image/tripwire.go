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
}

func (f footing) holds() bool {
	now, err := Mounts(f.paths)
	return err == nil && now == f.mounts
}

// A tripwire is an inotify instance whose events are never read. A change of the mounts trips it too.
type tripwire struct {
	footing
	file *os.File
	raw  syscall.RawConn
}

func newTripwire(on footing) (*tripwire, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("%w: %w (see sysctl fs.inotify.max_user_instances)", errCannotWatch, err)
	}
	return adoptTripwire(fd, on)
}

func adoptTripwire(fd int, on footing) (*tripwire, error) {
	file := os.NewFile(uintptr(fd), "inotify")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &tripwire{on, file, raw}, nil
}

// set extends the tripwire to path and, if that is a directory, to its entries.
func (t *tripwire) set(path string) error {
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

// intact reports whether nothing has changed. A closed tripwire cannot tell, and says no.
func (t *tripwire) intact() bool {
	intact := false
	return t.raw.Control(func(fd uintptr) { intact = isEmpty(fd) }) == nil && intact && t.holds()
}

// wait returns when the tripwire is tripped or closed.
func (t *tripwire) wait() {
	for t.intact() {
		_ = t.file.SetReadDeadline(time.Now().Add(mountInterval)) // it fails only once the file is closed
		_ = t.raw.Read(func(fd uintptr) bool { return !isEmpty(fd) })
	}
}

func isEmpty(fd uintptr) bool {
	queued, err := unix.IoctlGetUint32(int(fd), unix.TIOCINQ) // FIONREAD
	return err == nil && queued == 0
}
