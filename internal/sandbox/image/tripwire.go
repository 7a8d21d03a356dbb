package image

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/beat"
)

// changes are the events that can alter the image. A write through a mapping shows only as IN_CLOSE_WRITE.
const changes = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB | unix.IN_CREATE | unix.IN_DELETE |
	unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF

var errCannotWatch = errors.New("the system directories cannot be watched")

// mountInterval is how soon a change of the mounts, or a new path, leads to a new import.
const mountInterval = time.Second

// A tripwire is an inotify instance whose events are never read, so the first leaves it readable for ever, in all the
// processes that hold it. A change of the mounts trips it too.
type tripwire struct {
	file *os.File
	on   footing
}

func newTripwire(on footing) (*tripwire, error) {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("%w: %w (see sysctl fs.inotify.max_user_instances)", errCannotWatch, err)
	}
	t := &tripwire{os.NewFile(uintptr(fd), "inotify"), on}
	_, err = unix.InotifyAddWatch(fd, "/", unix.IN_DELETE_SELF) // for trip
	if err != nil {
		release(t.file)
		return nil, explainWatch(err)
	}
	return t, nil
}

func explainWatch(err error) error {
	if errors.Is(err, unix.ENOSPC) {
		return fmt.Errorf("%w: raise the limit with sysctl -w fs.inotify.max_user_watches=1048576", errCannotWatch)
	}
	return err
}

// set extends the tripwire to path and, if that is a directory, to its entries. t may be nil.
func (t *tripwire) set(path string) error {
	if t == nil {
		return nil
	}
	return explainWatch(withDescriptor(t.file, func(fd int) error {
		// One event is all that matters, so each watch may go after its first.
		_, err := unix.InotifyAddWatch(fd, path, changes|unix.IN_DONT_FOLLOW|unix.IN_ONESHOT)
		return err
	}))
}

// trip ends the first watch, which is an event. It fails only if the tripwire is tripped or closed.
func (t *tripwire) trip() {
	_ = withDescriptor(t.file, func(fd int) error { _, err := unix.InotifyRmWatch(fd, 1); return err })
}

// refutedFlag means nothing to inotify, and all who hold the tripwire share its flags.
const refutedFlag = unix.O_APPEND

// refute is trip for a change that may have moved no time, so that the remembered hashes must go.
func (t *tripwire) refute() {
	fcntl(t.file, unix.F_SETFL, unix.O_NONBLOCK|refutedFlag)
	t.trip()
}

func (t *tripwire) refuted() bool { return fcntl(t.file, unix.F_GETFL, 0)&refutedFlag != 0 }

// fcntl returns zero once the file is closed.
func fcntl(file *os.File, command, argument int) (result int) {
	_ = withDescriptor(file, func(fd int) (err error) {
		result, err = unix.FcntlInt(uintptr(fd), command, argument)
		return err
	})
	return result
}

// intact reports whether nothing has been heard to change. A closed tripwire cannot tell, and says no.
func (t *tripwire) intact() (empty bool) {
	_ = withDescriptor(t.file, func(fd int) error { empty = isEmpty(uintptr(fd)); return nil })
	return empty && t.on.holds()
}

// wait returns when the tripwire is tripped or closed, or within mountInterval.
func (t *tripwire) wait() {
	rest := beat.Until(mountInterval)
	if raw, err := t.file.SyscallConn(); err == nil && t.file.SetReadDeadline(time.Now().Add(rest)) == nil {
		_ = raw.Read(func(fd uintptr) bool { return !isEmpty(fd) })
	}
}

func isEmpty(fd uintptr) bool {
	queued, err := unix.IoctlGetUint32(int(fd), unix.TIOCINQ) // FIONREAD
	return err == nil && queued == 0
}
