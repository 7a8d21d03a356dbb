package sandbox

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A backlog reads a step's output. The step has waited if the pipe is full after a time in which nobody read it: a gap
// in the builder's rounds, or a slow write of the last bytes, which may go to the disk.
type backlog struct {
	pipe  *os.File
	watch *watch
	waits *waits.Tally
	last  waits.Span // the latest read, which made room
}

func (b *backlog) Read(p []byte) (int, error) {
	began := waits.Now()
	n, err := b.pipe.Read(p)
	read := waits.Span{From: began, To: waits.Now()}
	unread := b.watch.gaps(waits.Span{From: b.last.From, To: read.To})
	if writing := (waits.Span{From: b.last.To, To: began}); b.last.To != 0 && writing.Length() >= leastGap {
		unread = append(unread, writing)
	}
	if len(unread) > 0 && b.mayFill(n, len(p)) {
		b.waits.Add(unread...)
	}
	b.last = read
	return n, err
}

// mayFill takes the bytes that a read got, and those that it asked for. A full pipe's pages may be half empty.
func (b *backlog) mayFill(got, asked int) bool {
	capacity, _ := unix.FcntlInt(uintptr(descriptorOf(b.pipe)), unix.F_GETPIPE_SZ, 0) // or else any may
	return got >= min(capacity/2, asked)
}
