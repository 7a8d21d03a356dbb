package blobs

import (
	"io"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Writing to new pages takes a processor about 0.4 ns a byte, and 6 if a virtual machine's host must supply them.
	dearNanoseconds = 2
	dearFor         = time.Minute
)

// PagesAreDear reports whether the machine has lately been slow to give memory to the packs.
func (c *Cache) PagesAreDear() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.dearUntil)
}

// A timedWriter tells its cache what long writes cost.
type timedWriter struct {
	io.Writer
	cache *Cache
}

func (w timedWriter) Write(data []byte) (int, error) {
	if len(data) < streamBytes {
		return w.Writer.Write(data)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	n, err := w.Writer.Write(data)
	w.cache.noteWrite(float64(threadTime()-began) / float64(len(data)))
	return n, err
}

func threadTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // or else pages seem cheap
	return now.Nano()
}

func (c *Cache) noteWrite(nanosecondsPerByte float64) {
	const smoothing = 8
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writeCost += (nanosecondsPerByte - c.writeCost) / smoothing; c.writeCost > dearNanoseconds {
		c.dearUntil = time.Now().Add(dearFor)
	}
}
