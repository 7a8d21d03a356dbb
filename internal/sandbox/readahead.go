package sandbox

// The first reading of a served file takes a round trip and a new page for each part of it. The supervisor can do
// that before the step starts. The builder cannot, since it must never wait for its own server.
// See journal/reading-ahead.md.

import (
	"context"

	"golang.org/x/sys/unix"
)

// readAheadMark comes on the control socket with a socket that then brings a readAhead.
const readAheadMark = 1

// readWindow is the furthest that the kernel reads ahead for one call.
const readWindow = 128 << 10

type readAhead struct {
	Dir   string
	Paths []string
}

// ReadAhead has the kernel cache some files of a served directory. A failure costs only time.
// It returns only once the supervisor has left the directory, which the end of ctx hastens.
func (s *Sandbox) ReadAhead(ctx context.Context, dir Dir, paths []string) {
	ours, theirs, err := newChannel()
	if err != nil {
		return
	}
	defer release(ours)
	err = s.control.write([]byte{readAheadMark}, []int{theirs})
	if closeDescriptors(theirs); err != nil || ours.send(readAhead{dir.path(), paths}) != nil {
		return
	}
	defer context.AfterFunc(ctx, ours.hangUp)()
	_, _ = ours.receive(new(byte)) // nothing comes but the end
}

// readAhead asks for one window at a time, so that the reads of steps never queue behind it.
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
	for _, path := range r.Paths {
		fd, err := unix.Open(r.Dir+"/"+path, unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		for offset, read := int64(0), 1; read > 0 && !builder.hasHungUp(); offset += readWindow {
			_ = unix.Fadvise(fd, offset, readWindow, unix.FADV_WILLNEED)
			read, _ = unix.Pread(fd, make([]byte, 1), offset)
		}
		if closeDescriptors(fd); builder.hasHungUp() {
			return
		}
	}
}
