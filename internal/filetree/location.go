package filetree

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// Without O_NONBLOCK, opening a named pipe would wait for a writer.
const readFlags = unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NONBLOCK | unix.O_NOCTTY

// A location is a path on disk.
type location struct{ path string }

func (l location) child(name string) location {
	return location{strings.TrimSuffix(l.path, "/") + "/" + name}
}

func (l location) open(flags int) (int, error) { return openAt(unix.AT_FDCWD, l.path, flags) }

// openFile opens the file of a blob for upload, which verifies the bytes.
func (l location) openFile() (io.ReadCloser, error) {
	fd, err := l.open(0)
	if err != nil {
		return nil, explain(l, err)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		closeRead(fd)
		return nil, explain(l, cmp.Or(err, errChanged))
	}
	return os.NewFile(uintptr(fd), l.path), nil
}

func openAt(directory int, path string, flags int) (int, error) {
	return uninterrupted(func() (int, error) { return unix.Openat(directory, path, readFlags|flags, 0) })
}

// closeRead closes a descriptor that was only read from, so no error can matter.
func closeRead(fd int) { _ = unix.Close(fd) }

// uninterrupted repeats a call that a signal cut short, as it can on network file systems.
func uninterrupted(call func() (int, error)) (int, error) {
	for {
		if n, err := call(); err == nil || !errors.Is(err, unix.EINTR) {
			return n, err
		}
	}
}

// An UnusableError reports something on disk that cannot be content.
type UnusableError struct {
	Path string
	Err  error
}

func (e *UnusableError) Error() string { return fmt.Sprintf("%q: %v", e.Path, e.Err) }
func (e *UnusableError) Unwrap() error { return e.Err }

// ErrTooLarge is inside the UnusableError of a file or directory that is past its limit.
var ErrTooLarge = errors.New("it is too large")

var (
	errSpecial = errors.New("it is a socket, a named pipe or a device, and only files, directories and links can be stored")
	errChanged = errors.New("changed")
)

// isAbsent reports whether a system call found nothing, or a link where it may follow none.
func isAbsent(err error) bool {
	errno, _ := err.(unix.Errno) //nolint:errorlint // An errno that is wrapped is about another path.
	return errno == unix.ENOENT || errno == unix.ENOTDIR || errno == unix.ELOOP
}

// explain gives a place to a bare error about something that was there a moment ago.
func explain(at location, err error) error {
	if _, explained := errors.AsType[*UnusableError](err); explained {
		return err
	}
	errno, isErrno := err.(unix.Errno) //nolint:errorlint // An errno that is wrapped has its place.
	switch {
	case isAbsent(err) || errors.Is(err, errChanged):
		return &content.ChangedError{Origin: at.path}
	case errno == unix.ENXIO: // what opening a socket gives
		return &UnusableError{at.path, errSpecial}
	case errno == unix.EACCES || errno == unix.EPERM || errno == unix.ENAMETOOLONG || errors.Is(err, errSpecial) || errors.Is(err, ErrTooLarge):
		return &UnusableError{at.path, err}
	case isErrno:
		return &fs.PathError{Op: "read", Path: at.path, Err: err}
	}
	return err
}
