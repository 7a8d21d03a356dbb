package blobs

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/builder/priority"
)

// A Checksum is the CRC-32 of bytes whose digest had just been verified. It is enough against rot, since no step can write
// to the cache. On bytes that are not in the processor's cache it takes a third of the time of CRC-32C, and a tenth of SHA-256's.
type Checksum uint32

// Write adds bytes to the checksum.
func (c *Checksum) Write(data []byte) (int, error) {
	*c = Checksum(crc32.Update(uint32(*c), crc32.IEEETable, data))
	return len(data), nil
}

// ErrMismatch reports a file with other bytes than its checksum says.
var ErrMismatch = errors.New("its bytes have changed")

// A buffer stays in the processor's cache between the read and the sum.
var buffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// Compare reads size bytes from a descriptor, passes them to w, and returns ErrMismatch unless they have this checksum.
func (c Checksum) Compare(fd int, size int64, w io.Writer) error {
	buffer := buffers.Get().(*[128 << 10]byte)
	defer buffers.Put(buffer)
	var sum Checksum
	for size > 0 {
		n, err := unix.Read(fd, buffer[:min(size, int64(len(buffer)))])
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return err
		} else if n == 0 {
			return ErrMismatch
		}
		_, _ = sum.Write(buffer[:n])
		if _, err := w.Write(buffer[:n]); err != nil {
			return err
		}
		size -= int64(n)
	}
	if sum != c {
		return ErrMismatch
	}
	return nil
}

// costPerWorker is how many bytes are worth another goroutine. A file counts as at least blockBytes.
const costPerWorker = 2 << 20

// A File is a cached file, or a copy of one.
type File struct {
	Key
	location string
	sum      Checksum

	mu       sync.Mutex // held while it is verified
	verified time.Time  // when the last read that found it right began
}

// Verify returns nil only if each file was read after a time, and was right. So steps that end together share the reading.
func (c *Cache) Verify(ctx context.Context, files []*File, after time.Time) error {
	if len(files) == 0 {
		return nil
	}
	cost := int64(0)
	for _, f := range files {
		cost += max(f.Size, blockBytes)
	}
	var taken atomic.Int64
	work := func() (err error) {
		turn := c.turns.Take(ctx)
		defer turn.End()
		for i := taken.Add(1) - 1; i < int64(len(files)) && err == nil; i = taken.Add(1) - 1 {
			if err = turn.Yield(ctx); err == nil {
				err = c.verify(files[i], after)
			}
		}
		return err
	}
	var group errgroup.Group
	for range min(int(cost/costPerWorker), len(files)-1, priority.Processors-1) {
		group.Go(work)
	}
	return errors.Join(work(), group.Wait())
}

func (c *Cache) verify(f *File, after time.Time) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.verified.After(after) {
		return nil
	}
	began := time.Now()
	err := c.read(f, f.verified, io.Discard)
	if err == nil {
		f.verified = began
	}
	return err
}

// copyTo passes a file's bytes to w, and fails afterwards if they were wrong.
func (c *Cache) copyTo(f *File, w io.Writer) error {
	f.mu.Lock()
	verified, began := f.verified, time.Now()
	f.mu.Unlock()
	if err := c.read(f, verified, w); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.verified = began
	return nil
}

func (c *Cache) read(f *File, verified time.Time, w io.Writer) error {
	fd, err := unix.Open(f.location, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOFOLLOW|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if errors.Is(err, unix.ENOENT) {
		return damaged(f.location)
	} else if err != nil {
		return wrap("open", f.location, err)
	}
	defer func() { _ = unix.Close(fd) }()
	err = f.sum.Compare(fd, f.Size, w)
	var stat unix.Stat_t
	switch {
	case unix.Fstat(fd, &stat) != nil || !f.Matches(&stat):
		return damaged(f.location)
	case errors.Is(err, ErrMismatch):
		return c.guard.ReportRot(f.location, verified)
	}
	return wrap("copy", f.location, err)
}

func damaged(path string) error { return fmt.Errorf("%w: %s", guard.ErrDamaged, path) }
