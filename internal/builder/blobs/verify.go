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

// A Use is a held file, and a time after which it was not read.
type Use struct {
	Key
	Until time.Time
}

// Verify returns nil only if each file was read after its use, and was right. So steps that end together share the reading.
func (c *Cache) Verify(ctx context.Context, uses []Use) error {
	if len(uses) == 0 {
		return nil
	}
	entries, cost := make([]*entry, len(uses)), int64(0)
	c.mu.Lock()
	for i, use := range uses {
		entries[i], cost = c.entries[use.Key], cost+max(use.Size, blockBytes)
	}
	c.mu.Unlock()
	var taken atomic.Int64
	work := func() (err error) {
		turn := c.turns.Take(ctx)
		defer turn.End()
		for i := taken.Add(1) - 1; i < int64(len(entries)) && err == nil; i = taken.Add(1) - 1 {
			if err = turn.Yield(ctx); err == nil {
				err = c.verify(entries[i], uses[i].Until)
			}
		}
		return err
	}
	var group errgroup.Group
	for range min(int(cost/costPerWorker), len(uses)-1, priority.Processors-1) {
		group.Go(work)
	}
	return errors.Join(work(), group.Wait())
}

func (c *Cache) verify(e *entry, after time.Time) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.verified.After(after) {
		return nil
	}
	began := time.Now()
	for clone := range e.clones + 1 {
		if err := c.read(e, clone, e.verified, io.Discard); err != nil {
			return err
		}
	}
	e.verified = began
	return nil
}

// copyTo passes a file's bytes to w, and fails afterwards if they were wrong.
func (c *Cache) copyTo(e *entry, w io.Writer) error {
	e.mu.Lock()
	verified := e.verified
	e.mu.Unlock()
	return c.read(e, 0, verified, w)
}

func (c *Cache) read(e *entry, clone int, verified time.Time, w io.Writer) error {
	path := c.clonePath(e, clone)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOFOLLOW|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if errors.Is(err, unix.ENOENT) {
		return damaged(path)
	} else if err != nil {
		return wrap("open", path, err)
	}
	defer func() { _ = unix.Close(fd) }()
	err = e.sum.Compare(fd, e.Size, w)
	var stat unix.Stat_t
	switch {
	case unix.Fstat(fd, &stat) != nil || !e.Matches(&stat):
		return damaged(path)
	case errors.Is(err, ErrMismatch):
		return c.guard.ReportRot(path, verified)
	}
	return wrap("read", path, err)
}

func damaged(path string) error { return fmt.Errorf("%w: %s", guard.ErrDamaged, path) }
