package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// FixedTime is the time of everything that a step is given, in Unix seconds:
// the start of 2000, since some archive formats cannot hold 1970.
const FixedTime = 946684800

// Stamp gives path the fixed times. It follows no link.
func Stamp(path string) error {
	times := []unix.Timespec{{Sec: FixedTime}, {Sec: FixedTime}}
	return wrap("set the times of", path, unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW))
}

func wrap(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}

// Open opens a regular file. Unlike os.OpenFile it spends no system calls on the
// poller, leaves the access time alone, and follows no last link.
func Open(path string, flags int, mode uint32) (*os.File, error) {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC|unix.O_NOFOLLOW|unix.O_NOATIME, mode)
	if err != nil {
		return nil, wrap("open", path, err)
	}
	return os.NewFile(uintptr(fd), path), nil
}

func (k Key) mode() uint32 {
	if k.Executable {
		return 0o755
	}
	return 0o644
}

// create leaves a whole file at path, or none.
func create(path string, key Key, fill func(io.Writer) error) error {
	file, err := Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, key.mode())
	if err != nil {
		return err
	}
	if err = errors.Join(fill(file), file.Close()); err == nil {
		err = Stamp(path)
	}
	if err != nil {
		_ = os.Remove(path)
	}
	return err
}

func (c *Cache) write(e *entry, fill func(io.Writer) error) error {
	err := create(c.path(e), e.Key, fill)
	if err == nil {
		c.arrived(e)
	}
	return err
}

func copyOf(path string) func(io.Writer) error {
	return func(w io.Writer) error {
		source, err := Open(path, unix.O_RDONLY, 0)
		if err != nil {
			return err
		}
		defer source.Close()
		_, err = io.Copy(w, source)
		return err
	}
}

// check notices a write by anyone else, which moves the time or the size.
func (c *Cache) check(e *entry) error {
	var stat unix.Stat_t
	err := unix.Lstat(c.path(e), &stat)
	if err != nil || stat.Size != e.Size || stat.Mtim != (unix.Timespec{Sec: FixedTime}) || stat.Mode&0o7777 != e.mode() {
		return fmt.Errorf("%w: %s", ErrDamaged, c.path(e))
	}
	return nil
}

// Check reports ErrDamaged if any held file has been touched.
func (h *Hold) Check() error {
	for _, e := range h.entries {
		if err := h.cache.check(e); err != nil {
			return err
		}
	}
	return nil
}

// Link puts a held file at path. Nothing may write to it there.
func (h *Hold) Link(key Key, path string) error {
	e := h.entries[key]
	if err := h.cache.check(e); err != nil {
		return err
	}
	err := unix.Link(h.cache.path(e), path)
	if errors.Is(err, unix.EMLINK) {
		return create(path, key, copyOf(h.cache.path(e)))
	}
	return wrap("link", path, err)
}

// Read returns a file's bytes.
func (c *Cache) Read(ctx context.Context, key Key) ([]byte, error) {
	h, err := c.Acquire(ctx, []Key{key})
	if err != nil {
		return nil, err
	}
	defer h.Release()
	if err := h.Check(); err != nil {
		return nil, err
	}
	file, err := Open(c.path(h.entries[key]), unix.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, key.Size)
	_, err = io.ReadFull(file, data)
	return data, err
}

// Adopt links into the cache the file at path, which has key's bytes and which
// nothing will write again. It resets that file's mode and times. It may decline.
func (c *Cache) Adopt(key Key, path string) {
	h := c.hold([]Key{key})
	defer h.Release()
	arrival := make(chan struct{})
	mine, _ := h.claim(arrival)
	defer c.land(mine, arrival)
	if len(mine) == 0 {
		return
	}
	// Extended attributes are not content, so later steps must not see them.
	if length, err := unix.Llistxattr(path, nil); length > 0 || err != nil {
		return
	}
	if unix.Chmod(path, key.mode()) == nil && Stamp(path) == nil && unix.Link(path, c.path(mine[0])) == nil {
		c.arrived(mine[0])
	}
}
