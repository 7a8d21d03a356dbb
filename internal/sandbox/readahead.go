package sandbox

// The first reading of a served file takes a round trip and a new page for each part of it. The supervisor can do
// that before the step starts. The builder cannot, since it must never wait for its own server.
// See journal/reading-ahead.md.

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"
)

// readAheadMark comes on the control socket with a socket that then brings a readAhead.
const readAheadMark = 1

// readWindow is the furthest that the kernel reads ahead for one call.
const readWindow = 128 << 10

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
	s.processors.claim(wholeShare)
	defer s.processors.claim(-wholeShare)
	if r.perform(builder.hasHungUp) {
		_ = builder.hand() // it may be gone
	}
}

// perform goes on after an error, since one damaged file should not leave the others unread.
func (r *readAhead) perform(cancelled func() bool) (done bool) {
	top, topErr := unix.Open(r.Dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	sink, sinkErr := unix.Open("/dev/null", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	defer closeDescriptors(top, sink)
	done = errors.Join(topErr, sinkErr) == nil
	open := func(path string, flags uint64) (int, error) {
		how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
		return unix.Openat2(top, path, &how)
	}
	drain := func(paths []string, next func(fd int) (int, error)) {
		for _, path := range paths {
			fd, err := open(path, unix.O_RDONLY)
			for n := 1; n > 0 && err == nil && !cancelled(); {
				n, err = next(fd)
			}
			if closeDescriptors(fd); cancelled() {
				done = false
				return
			}
			done = done && err == nil
		}
	}
	// Listings come first. After many look-ups, the server would hand over an inode for every file that it lists.
	entries := make([]byte, 32<<10)
	drain(r.Dirs, func(fd int) (int, error) { return unix.Getdents(fd, entries) })
	// This copies no byte. The kernel asks for only a window or two at a time, so steps' reads never queue behind many.
	drain(r.Files, func(fd int) (int, error) { return unix.Sendfile(sink, fd, nil, 32*readWindow) })
	for _, path := range r.Names {
		fd, _ := open(path, unix.O_PATH)
		closeDescriptors(fd)
	}
	return done
}
