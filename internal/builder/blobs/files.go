package blobs

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// FixedTime is the time of everything that a step is given, in Unix seconds:
// the start of 2000, since some archive formats cannot hold 1970.
const FixedTime = 946684800

var fixedTimes = []unix.Timespec{{Sec: FixedTime}, {Sec: FixedTime}}

// Stamp gives path the fixed times. It follows no link.
func Stamp(path string) error {
	return wrap("set the times of", path, unix.UtimesNanoAt(unix.AT_FDCWD, path, fixedTimes, unix.AT_SYMLINK_NOFOLLOW))
}

// StampOpen is Stamp for an open file.
func StampOpen(file *os.File) error {
	return wrap("set the times of", file.Name(), unix.UtimesNanoAt(int(file.Fd()), "", fixedTimes, unix.AT_EMPTY_PATH))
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

// Mode returns the permissions of the file.
func (k Key) Mode() uint32 {
	if k.Executable {
		return 0o755
	}
	return 0o644
}

// create leaves a whole file at path, or none. Until then the file has no name, so
// nothing else can write to it, and the guard does not hear of these writes.
func (c *Cache) create(path string, e *entry, fill func(io.Writer) error) error {
	tempDir, err := c.tempDir(e)
	if err != nil {
		return err
	}
	file, err := Open(tempDir, unix.O_WRONLY|unix.O_TMPFILE, e.Mode())
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = StampOpen(file)
	}
	if err == nil {
		err = wrap("link", path, c.name(int(file.Fd()), path))
	}
	return errors.Join(err, file.Close())
}

// name links an open file at path.
func (c *Cache) name(fd int, path string) error {
	if !c.needsProc.Load() {
		if err := unix.Linkat(fd, "", unix.AT_FDCWD, path, unix.AT_EMPTY_PATH); !errors.Is(err, unix.ENOENT) {
			return err
		}
		c.needsProc.Store(true)
	}
	return unix.Linkat(int(c.descriptors.Fd()), strconv.Itoa(fd), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
}

func (c *Cache) write(e *entry, fill func(io.Writer) error) error {
	var sum Checksum
	err := c.makeShard(e)
	if err == nil {
		err = c.create(c.path(e), e, func(file io.Writer) error { return fill(io.MultiWriter(&sum, file)) })
	}
	if err == nil {
		c.arrived(e, sum)
	}
	return err
}

func (c *Cache) writeBytes(ctx context.Context, e *entry, data []byte) error {
	defer c.turns.Take(ctx).End()
	return c.write(e, func(w io.Writer) error { _, err := w.Write(data); return err })
}

// Matches notices a write by anyone else, which moves the time or the size.
func (k Key) Matches(stat *unix.Stat_t) bool {
	return stat.Size == k.Size && stat.Mtim == unix.Timespec{Sec: FixedTime} && stat.Mode == unix.S_IFREG|k.Mode()
}

// Copy puts a held file's bytes at path, as a file of their own with one link. Nothing may write to it there. It ends if yield fails.
func (h *Hold) Copy(key Key, path string, yield func() error) (*File, error) {
	c, e := h.cache, h.entries[key]
	copied := &File{Key: key, location: path, sum: e.sum, verified: time.Now()}
	return copied, c.create(path, e, func(w io.Writer) error { return c.copyTo(&e.File, yieldingWriter{w, yield}) })
}

type yieldingWriter struct {
	w     io.Writer
	yield func() error
}

func (y yieldingWriter) Write(data []byte) (int, error) {
	if err := y.yield(); err != nil {
		return 0, err
	}
	return y.w.Write(data)
}

// Read returns a file's bytes.
func (c *Cache) Read(ctx context.Context, key Key) ([]byte, error) {
	h, err := c.Acquire(ctx, []Key{key})
	if err != nil {
		return nil, err
	}
	defer h.Release()
	data := bytes.NewBuffer(make([]byte, 0, key.Size))
	if err := c.copyTo(&h.entries[key].File, data); err != nil {
		return nil, err
	}
	return data.Bytes(), nil
}
