package blobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/content"
)

// FixedTime is the time of everything that a step is given, in Unix seconds:
// the start of 2000, since some archive formats cannot hold 1970.
const FixedTime = 946684800

var fixedTimes = []unix.Timespec{{Sec: FixedTime}, {Sec: FixedTime}}

// Stamp gives path the fixed times. It follows no link.
func Stamp(path string) error {
	return wrap("set the times of", path, unix.UtimesNanoAt(unix.AT_FDCWD, path, fixedTimes, unix.AT_SYMLINK_NOFOLLOW))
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

// create leaves a whole file at path, or none. Until then the file has no name, so
// nothing else can write to it, and the guard does not hear of these writes.
func (c *Cache) create(path string, e *entry, fill func(io.Writer) error) error {
	cradle, err := c.cradle(e)
	if err != nil {
		return err
	}
	file, err := Open(cradle, unix.O_WRONLY|unix.O_TMPFILE, e.mode())
	if err != nil {
		return err
	}
	fd := int(file.Fd())
	if err = fill(file); err == nil {
		err = wrap("set the times of", path, unix.UtimesNanoAt(fd, "", fixedTimes, unix.AT_EMPTY_PATH))
	}
	if err == nil {
		err = wrap("link", path, unix.Linkat(int(c.descriptors.Fd()), strconv.Itoa(fd), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW))
	}
	return errors.Join(err, file.Close())
}

func (c *Cache) write(e *entry, fill func(io.Writer) error) error {
	err := c.makeShard(e)
	if err == nil {
		err = c.create(c.path(e), e, fill)
	}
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

// Matches notices a write by anyone else, which moves the time or the size.
func (k Key) Matches(stat *unix.Stat_t) bool {
	return stat.Size == k.Size && stat.Mtim == unix.Timespec{Sec: FixedTime} && stat.Mode == unix.S_IFREG|k.mode()
}

func (c *Cache) damaged(e *entry) error { return fmt.Errorf("%w: %s", guard.ErrDamaged, c.path(e)) }

// Link puts a held file at path. Nothing may write to it there.
func (h *Hold) Link(key Key, path string) error {
	e := h.entries[key]
	err := unix.Link(h.cache.path(e), path)
	if errors.Is(err, unix.EMLINK) {
		err = h.cache.create(path, e, copyOf(h.cache.path(e)))
	}
	return cmp.Or(h.cache.check(e), wrap("link", path, err))
}

// check follows each use of a file, since the guard allows one to be removed or replaced.
func (c *Cache) check(e *entry) error {
	var stat unix.Stat_t
	if unix.Lstat(c.path(e), &stat) != nil || !e.Matches(&stat) {
		return c.damaged(e)
	}
	return nil
}

// Read returns a file's bytes.
func (c *Cache) Read(ctx context.Context, key Key) ([]byte, error) {
	h, err := c.Acquire(ctx, []Key{key})
	if err != nil {
		return nil, err
	}
	defer h.Release()
	data, err := os.ReadFile(c.path(h.entries[key]))
	if errors.Is(err, fs.ErrNotExist) || (err == nil && content.RefOf(data) != key.Ref) {
		return nil, c.damaged(h.entries[key])
	}
	return data, err
}
