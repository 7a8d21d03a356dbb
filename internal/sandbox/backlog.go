package sandbox

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A backlog reads a step's output. The step has waited if the pipe is full after a time in which nobody read it: a gap
// in the builder's rounds, or a slow write of the last bytes, which may go to the disk.
type backlog struct {
	pipe    *os.File
	waits   *waits.Tally
	exposed *waits.Tally // takes the times that count if they prove to lie in a gap
	last    waits.Instant
}

func (b *backlog) Read(p []byte) (int, error) {
	writing := waits.Span{From: b.last, To: waits.Now()}
	raw, _ := b.pipe.SyscallConn() // it fails only for nil
	// An error comes again below.
	_ = raw.Read(func(uintptr) bool { return hasEvent(b.pipe, unix.POLLIN) })
	unread := waits.Span{From: b.last, To: waits.Now()}
	if unread.Length() >= leastWait && b.isFull() {
		if b.exposed.Add(unread); writing.Length() >= leastGap {
			b.waits.AddFor(waits.Log, writing)
		}
	}
	n, err := b.pipe.Read(p)
	b.last = waits.Now()
	if reading := (waits.Span{From: unread.To, To: b.last}); n > 0 && reading.Length() >= leastWait {
		b.exposed.Add(reading) // the pipe may have filled after the look
	}
	return n, err
}

// isFull asks the kernel, since a pipe has room for few transfers, however small. It tells only a writer.
func (b *backlog) isFull() bool {
	writer, err := os.OpenFile(pathOf(b.pipe), os.O_WRONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return true
	}
	defer release(writer)
	return !hasEvent(writer, unix.POLLOUT)
}
