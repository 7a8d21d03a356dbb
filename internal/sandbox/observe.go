package sandbox

import (
	"bytes"
	"encoding/gob"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// A step's main process puts itself under the tracer's filter, and sends the listener
// over init's socket. The supervisor serves it, out of the step's sight.

// A stepFilter is the seccomp program of one step.
type stepFilter struct {
	program []unix.SockFilter
	listens bool
}

// filterFor holds as few calls of an ordinary step as it can, since a signal makes a held call fail with EINTR.
func (s *supervisor) filterFor(r *request) stepFilter {
	allow := []unix.SockFilter{answer(unix.SECCOMP_RET_ALLOW)}
	var first []unix.SockFilter
	if r.overlay != "" {
		first = holdCopies
	}
	if !r.observed && (r.unheld || !s.canListen) {
		return stepFilter{program: slices.Concat(onReservation(s.reservable, unix.SECCOMP_RET_ERRNO|uint32(ErrUnreservable)), allow)}
	}
	// A smaller fallocate is refused only if most of the room goes while the step runs.
	var disk unix.Statfs_t
	_ = unix.Statfs(r.upper, &disk) // or else all are held
	large := onReservation(min(s.reservable, int64(disk.Bavail)*disk.Bsize/8), unix.SECCOMP_RET_USER_NOTIF)
	if r.observed {
		return stepFilter{slices.Concat(first, large, tracer.Filter()), true}
	}
	return stepFilter{slices.Concat(first, large, holdListeners, allow), true}
}

func (p *plan) installFilter(filter []unix.SockFilter, flags uintptr) {
	p.add(newCall("install a seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW,
		pin(p, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
}

// submitToTracer plans that, for a process that holds only the socket and its output.
func (p *plan) submitToTracer(filter stepFilter) {
	if !filter.listens {
		p.installFilter(filter.program, 0)
		return
	}
	const listener = 3
	flags := uintptr(unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if kernelIsAtLeast(5, 19) {
		flags |= unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	}
	rights := unix.UnixRights(listener)
	message := &unix.Msghdr{Iov: &unix.Iovec{Base: new(byte), Len: 1}, Iovlen: 1, Control: &rights[0], Controllen: uint64(len(rights))}
	p.installFilter(filter.program, flags)
	p.add(
		newCall("hand over the listener", unix.SYS_SENDMSG, socketFD, pin(p, message), tracer.Pass<<32|unix.MSG_NOSIGNAL),
		newCall("close the listener", unix.SYS_CLOSE, listener),
	)
}

// view describes the root that a step gets.
func (r *request) view() tracer.View {
	view := tracer.View{Root: r.root(), System: stepRoot, Own: []string{"/tmp", WorkingDirectory}, Bare: r.bare, Handlers: !canDropHandlers()}
	for _, place := range r.places {
		view.Own = append(view.Own, place.Path)
	}
	if slices.ContainsFunc(r.places, func(p Place) bool { return holds(sharedMemory, p.Path) }) {
		view.Own = append(view.Own, sharedMemory)
	}
	return view
}

// canDropHandlers reports whether a user namespace can have a binfmt_misc of its own.
var canDropHandlers = sync.OnceValue(func() bool { return kernelIsAtLeast(6, 7) })

// dropHandlers gives the supervisor's user namespace a binfmt_misc with no formats, which outlasts its descriptor.
// The machine's would choose interpreters that are part of no step's identity.
func dropHandlers() error {
	if !canDropHandlers() {
		return nil
	}
	fd, err := unix.Fsopen("binfmt_misc", unix.FSOPEN_CLOEXEC)
	if errors.Is(err, unix.ENODEV) { // this kernel has none
		return nil
	} else if err != nil {
		return os.NewSyscallError("open binfmt_misc", err)
	}
	defer closeDescriptors(fd)
	return os.NewSyscallError("create a binfmt_misc", unix.FsconfigCreate(fd))
}

// An observation is the tracing of one step.
type observation struct {
	traced  sync.WaitGroup
	wanted  bool // the report
	report  tracer.Report
	conduct tracer.Conduct
	err     error
}

// observe starts awaitReport once the listener has come. If init's report or its end comes instead, it calls reported.
func (s *supervisor) observe(c *cell, r *request, awaitReport, reported func()) *observation {
	o := &observation{wanted: r.observed}
	step := tracer.Step{View: r.view(), Reservable: s.reservable, End: func() { _ = unix.Kill(c.pid, unix.SIGKILL) }}
	o.traced.Go(func() {
		listener, err := receiveListener(c.socket)
		if o.err = err; listener < 0 {
			reported()
			return
		}
		go awaitReport()
		defer s.tracers.enter()()
		o.report, o.conduct, o.err = tracer.Trace(listener, step, !kernelIsAtLeast(6, 11))
	})
	return o
}

// receiveListener returns -1 if init's report or its end comes instead.
func receiveListener(socket *os.File) (int, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return -1, nil // the cell has been destroyed
	}
	rights := make([]byte, unix.CmsgSpace(4))
	var length, flags int
	_ = raw.Read(func(fd uintptr) bool { // likewise
		_, length, flags, _, err = unix.Recvmsg(int(fd), make([]byte, 1), rights, unix.MSG_CMSG_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR)
	})
	if flags&unix.MSG_CTRUNC != 0 {
		return -1, errors.New("no descriptor is left for the tracer")
	}
	fds, err := parseDescriptors(rights[:max(length, 0)])
	if len(fds) == 0 {
		return -1, err
	}
	return fds[0], nil
}

// complete adds what the tracer found to the verdict on a step that has no process left. A nil observation adds nothing.
func (o *observation) complete(verdict reply, limits Limits) reply {
	if o == nil {
		return verdict
	}
	if o.traced.Wait(); o.wanted && o.err == nil {
		var encoded bytes.Buffer
		o.err = gob.NewEncoder(&encoded).Encode(o.report)
		verdict.Observed = encoded.Bytes()
	}
	switch exit := &verdict.Exit; {
	case o.err != nil:
		return reply{Fault: newFault(o.err, false)}
	case o.conduct.Hindered:
		return reply{Hindered: true}
	case exit.Ending != Exited && exit.Ending != Signalled: // the builder killed it
	case o.conduct.Unreservable:
		*exit = limits.PassedDisk()
	default:
		exit.Unmet, exit.Woken = o.conduct.Unmet, o.conduct.Woken
	}
	return verdict
}

func (r reply) decodeObserved(into *tracer.Report) error {
	*into = tracer.Report{}
	return gob.NewDecoder(bytes.NewReader(r.Observed)).Decode(into)
}

// tracers keeps GOMAXPROCS above their number. One that had to win a processor
// back from the runtime after each wait would hold its step up.
type tracers struct {
	mutex         sync.Mutex
	running, room int
	// ballast is never touched, and so takes no memory. It makes collections rare, each of which stops every tracer and its step.
	ballast []byte
}

func (t *tracers) enter() (leave func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running++; t.running > t.room {
		t.room = 2 * t.running
		runtime.GOMAXPROCS(2 + 2*t.room) // each may have a shield
		if t.ballast == nil {
			t.ballast = make([]byte, 64<<20)
		}
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.running--
	}
}
