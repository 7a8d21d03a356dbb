package sandbox

// The first reading of a served file takes a round trip and a new page for each part of it. The supervisor can do
// that before the step starts. The builder cannot, since it must never wait for its own server.
// See journal/reading-ahead.md.

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// readAheadMark comes on the control socket with a socket that then brings a readAhead.
const readAheadMark = 1

// readWindow is the furthest that the kernel reads ahead for one call.
const readWindow = 128 << 10

// mostReaders overlap their round trips, which between idle processors take far longer than the work.
const mostReaders = 4

// A Reading has paths below a served directory. No link is followed on the way to any.
type Reading struct {
	Dirs  []string // to list
	Files []string // to read
	Names []string // to look up, whether they exist or not
}

type readAhead struct {
	Dir string
	Reading
}

// ReadAhead has the kernel cache some of a served directory, and reports whether all went well.
// It returns only once the supervisor has left the directory, which the end of ctx hastens.
func (s *Sandbox) ReadAhead(ctx context.Context, dir Dir, reading Reading) (done bool) {
	ours, theirs, err := newChannel()
	if err != nil {
		return false
	}
	defer release(ours)
	err = s.control.write([]byte{readAheadMark}, []int{theirs})
	if closeDescriptors(theirs); err != nil || ours.send(readAhead{dir.path(), reading}) != nil {
		return false
	}
	defer context.AfterFunc(ctx, ours.hangUp)()
	_, err = ours.receive(new(byte))
	return err == nil
}

func (s *supervisor) readAhead(socket int) {
	builder, err := openChannel(socket)
	if err != nil {
		return
	}
	defer release(builder)
	var r readAhead
	if _, err := builder.receive(&r); err != nil {
		return
	}
	readers := min(runtime.NumCPU(), mostReaders)
	share := (readers + 1) / 2 * wholeShare // they mostly wait
	s.processors.claim(share)
	defer s.processors.claim(-share)
	if r.perform(readers, builder.hasHungUp) {
		_ = builder.hand() // it may be gone
	}
}

// perform goes on after an error, since one damaged file should not leave the others unread.
func (r *readAhead) perform(readers int, cancelled func() bool) (done bool) {
	top, topErr := unix.Open(r.Dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	sink, sinkErr := unix.Open("/dev/null", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	defer closeDescriptors(top, sink)
	open := func(path string, flags uint64) (int, error) {
		how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
		return unix.Openat2(top, path, &how)
	}
	var failed atomic.Bool
	drain := func(paths []string, next func(fd int) (int, error)) {
		var reading sync.WaitGroup
		var taken atomic.Int64
		for range min(readers, len(paths)) {
			reading.Go(func() {
				for i := int(taken.Add(1)); i <= len(paths) && !cancelled(); i = int(taken.Add(1)) {
					fd, err := open(paths[i-1], unix.O_RDONLY)
					for n := 1; n > 0 && err == nil && !cancelled(); {
						n, err = next(fd)
					}
					if closeDescriptors(fd); err != nil {
						failed.Store(true)
					}
				}
			})
		}
		reading.Wait()
	}
	// Listings come first. After many look-ups, the server would hand over an inode for every file that it lists.
	entries := make([]byte, 32<<10) // which only the kernel writes, and nobody reads
	drain(r.Dirs, func(fd int) (int, error) { return unix.Getdents(fd, entries) })
	// This copies no byte. The kernel asks for only a window or two at a time, so steps' reads never queue behind many.
	drain(r.Files, func(fd int) (int, error) { return unix.Sendfile(sink, fd, nil, 32*readWindow) })
	for _, path := range r.Names {
		fd, _ := open(path, unix.O_PATH)
		closeDescriptors(fd)
	}
	return errors.Join(topErr, sinkErr) == nil && !failed.Load() && !cancelled()
}
