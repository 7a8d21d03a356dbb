package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// patience is how long a supervisor may take to start, or to kill a step, before it counts as stuck.
const patience = time.Minute

// startSupervisor returns once the supervisor is ready.
func (s *Sandbox) startSupervisor() error {
	program, err := copyProgram()
	if err != nil {
		return err
	}
	defer release(program)
	control, theirs, err := newChannel()
	if err != nil {
		return err
	}
	command := supervisorCommand(os.NewFile(uintptr(theirs), "control"), program, s.config.Guarded)
	err = command.Start()
	if release(command.ExtraFiles[0]); err != nil {
		release(control)
		return newFault(fmt.Errorf("create namespaces: %w", err), true)
	}
	s.supervisor, s.control = command.Process, control
	go func() {
		_ = command.Wait() // its calls report its death
		close(s.ended)
	}()

	var ready reply
	var files []*os.File
	if err = errors.Join(control.readable.SetReadDeadline(time.Now().Add(patience)), control.send(s.config)); err == nil {
		ready, files, err = control.reply()
	}
	if err == nil { // no identity covers this program, so no step may run or read it
		err = program.Chmod(0)
	}
	if err != nil {
		release(control)
		s.Kill()
		return err
	}
	s.namespace, s.shelf = ready.Namespace, files[0]
	if len(files) > 1 {
		s.fuse = files[1]
	}
	return nil
}

func supervisorCommand(control, program *os.File, guarded bool) *exec.Cmd {
	attributes := &syscall.SysProcAttr{
		// Not a session of its own: the kernel may share processors among sessions before it heeds Spec.Nice.
		Setpgid: true,
		// Without an IPC namespace, segmentBytes could not return to the supervisor's.
		Cloneflags: unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWNET | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC,
	}
	if guarded {
		attributes.Credential = new(syscall.Credential) // root, with no other groups
	} else {
		// It is not root in its namespace, so that steps gain nothing by exec. Its capabilities are ambient ones.
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: UserID, HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: GroupID, HostID: os.Getegid(), Size: 1}}
		for capability := range uintptr(unix.CAP_SETFCAP + 1) {
			attributes.AmbientCaps = append(attributes.AmbientCaps, capability)
		}
	}
	return &exec.Cmd{
		Path:        fmt.Sprint("/proc/self/fd/", programFD),
		Args:        []string{supervisorName},
		Env:         []string{"GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0"}, // see processors
		Stderr:      os.Stderr,
		ExtraFiles:  []*os.File{control, program},
		SysProcAttr: attributes,
	}
}

// isGone reports whether the supervisor has ended. Its sockets close a moment before that.
func (s *Sandbox) isGone() bool {
	select {
	case <-s.ended:
		return true
	case <-time.After(100 * time.Millisecond):
		return s.control.hasHungUp()
	}
}

// A line is the builder's end of one jail.
type line struct {
	*channel
	files, init *os.File // the jail's tmpfs, and a pidfd
	namespace   *os.File // of process ids. While it is open, no other has its number
	number      uint32
	initID      int32  // as this process knows it
	ready       bool   // by the last reply
	called      bool   // since it was last settled
	furnished   bool   // its tmpfs has the directories of a Space, which no overlay has used
	uppers      uint64 // how many have been made there
	stopped     atomic.Bool
	expiry      *time.Timer
	label       any    // of its Stash
	fresh       [5]any // the attributes of a new directory there
}

// dial has the supervisor make a jail, on a volume if one is given.
func (s *Sandbox) dial(volume ...*os.File) (*line, error) {
	ours, theirs, err := newChannel()
	if err != nil {
		return nil, err
	}
	fds := []int{theirs}
	for _, mount := range volume {
		fds = append(fds, descriptorOf(mount))
	}
	err = s.control.hand(fds...)
	closeDescriptors(theirs)
	var ready reply
	var files []*os.File
	if err == nil {
		ready, files, err = ours.reply()
	}
	if err != nil {
		release(ours)
		return nil, err
	}
	l := &line{channel: ours, files: files[0], init: files[1], namespace: files[2], number: ready.Namespace}
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", descriptorOf(l.init)))
	if err != nil {
		l.close()
		return nil, err
	}
	l.initID = int32(field(info, "Pid"))
	return l, nil
}

func (l *line) alive() bool { return !hasEvent(l.init, unix.POLLIN) }

// call runs a step. The end of ctx kills it. That of timely, which comes no later, asks it to end.
func (l *line) call(ctx, timely context.Context, r *request, spec *Spec, exposed *waits.Tally) (reply, error) {
	l.furnished = l.furnished && r.binds()
	if r.binds() {
		r.Upper = l.uppers
	}
	began, pipes := waits.Now(), 1
	if spec.Errors != nil {
		pipes++
	}
	readEnds, writeEnds, err := openPipes(pipes, spec.Space)
	for _, end := range readEnds {
		defer release(end)
	}
	if l.called, l.ready = err == nil, false; err == nil && spec.Console != nil { // the pipes then stay empty
		err = l.send(r, descriptorOf(spec.Console), descriptorOf(spec.Console))
	} else if err == nil && r.OnDisk {
		err = l.send(r, writeEnds[0], writeEnds[pipes-1], descriptorOf(spec.Space.volume.Mount))
	} else if err == nil {
		err = l.send(r, writeEnds[0], writeEnds[pipes-1])
	}
	if closeDescriptors(writeEnds...); err != nil {
		return reply{}, err
	}
	disarm := context.AfterFunc(ctx, func() {
		l.stop()
		for _, end := range readEnds {
			_ = end.SetDeadline(time.Now().Add(patience))
		}
	})
	spare := context.AfterFunc(timely, l.terminate)
	defer func() {
		if disarmed, spared := disarm(), spare(); !disarmed || !spared { // neither may meet the jail's next step
			l.stopped.Store(true)
		}
	}()
	from := func(pipe *os.File) io.Reader {
		return &backlog{pipe: pipe, waits: spec.Waits, exposed: exposed, last: began}
	}
	var errorsCopied errgroup.Group
	if spec.Errors != nil {
		errorsCopied.Go(func() error { return l.copyOutput(spec.Errors, from(readEnds[1])) })
	}
	copyErr := errors.Join(l.copyOutput(spec.Output, from(readEnds[0])), errorsCopied.Wait())
	answer, _, err := l.reply()
	_, refused := errors.AsType[*fault](err)
	switch l.ready = answer.Ready; {
	case copyErr != nil:
		return reply{}, fmt.Errorf("copy the step's output: %w", copyErr)
	case refused && l.stopped.Load():
		return reply{Stopped: true}, nil
	case answer.Stopped && !l.stopped.Load():
		return reply{}, &fault{Message: "the step's init was killed"}
	}
	return answer, err
}

// openPipes returns what it has opened also with an error.
func openPipes(count int, space *Space) (readEnds []*os.File, writeEnds []int, err error) {
	for len(readEnds) < count && err == nil {
		var read *os.File
		var write int
		if read, write, err = pipe(); err == nil {
			readEnds, writeEnds = append(readEnds, read), append(writeEnds, write)
			err = read.Chown(space.Owner()) // or else the step could not open /dev/stdout
		}
	}
	return readEnds, writeEnds, err
}

type outputBuffer [32 << 10]byte

var outputBuffers = sync.Pool{New: func() any { return new(outputBuffer) }}

// copyOutput stops the step if it fails.
func (l *line) copyOutput(to io.Writer, output io.Reader) error {
	buffer := outputBuffers.Get().(*outputBuffer)
	defer outputBuffers.Put(buffer)
	if to == nil {
		to = io.Discard
	}
	_, err := io.CopyBuffer(to, output, buffer[:])
	if err != nil {
		l.stop()
	}
	return err
}

// stop kills the step, and its jail with it.
func (l *line) stop() {
	l.stopped.Store(true)
	_ = l.readable.SetDeadline(time.Now().Add(patience)) // it fails only when the line is closed
	kill(l.init)
}

// kill ends the process of a pidfd, unless that has ended or is closed.
func kill(pidfd *os.File) {
	if raw, err := pidfd.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), unix.SIGKILL, nil, 0) })
	}
}

// settle waits until the last step's mounts are gone, and reports whether the jail can serve another.
func (l *line) settle() bool {
	if !l.called {
		return true
	}
	if l.called = false; l.ready {
		return !l.stopped.Load()
	}
	defer time.AfterFunc(patience, l.stop).Stop()
	_, _, err := l.reply()
	return err == nil && !l.stopped.Load()
}

func (l *line) close() {
	for _, c := range []io.Closer{l.channel, l.files, l.init, l.namespace} {
		release(c)
	}
}

// hasEvent polls once.
func hasEvent(file syscall.Conn, event int16) (found bool) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
			found = ready > 0
		})
	}
	return found
}

// pathOf returns the path by which this process reaches what a descriptor stands for.
func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", descriptorOf(file)) }
