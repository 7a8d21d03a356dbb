package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// patience is how long a supervisor may take to start, or to kill a step,
// before it counts as stuck.
const patience = time.Minute

var errSupervisorGone = errors.New("the sandbox's supervisor has ended")

// A connection is the builder's end of a supervisor's control socket.
type connection struct {
	control *net.UnixConn
	process *os.Process
	spare   *call // opened ahead, so that the supervisor is ready for the next step
}

// startSupervisor returns once the supervisor is ready. running counts it until it has ended,
// and the end of ctx kills it.
func startSupervisor(ctx context.Context, config Config, running *sync.WaitGroup) (*connection, error) {
	program, err := copyProgram()
	if err != nil {
		return nil, err
	}
	defer release(program)
	pair, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	defer release(ours)
	command := supervisorCommand(theirs, program)
	err = command.Start()
	release(theirs)
	if err != nil {
		return nil, newFault(fmt.Errorf("create namespaces: %w", err), true)
	}
	running.Go(func() {
		defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
		_ = command.Wait() // its calls report its death
	})

	control, err := unixConn(ours)
	if err != nil {
		return nil, err
	}
	err = control.SetReadDeadline(time.Now().Add(patience))
	if err == nil {
		err = json.NewEncoder(control).Encode(config)
	}
	if err == nil {
		_, err = readReply(control)
	}
	if err == nil { // no identity covers this program, so no step may run or read it
		err = program.Chmod(0)
	}
	if err != nil {
		release(control)
		_ = command.Process.Kill() // it may have ended already
		return nil, err
	}
	return &connection{control: control, process: command.Process}, nil
}

func supervisorCommand(control, program *os.File) *exec.Cmd {
	// The supervisor is not root in its namespace, so that steps gain nothing
	// by exec. Its capabilities cross its own exec as ambient ones.
	var capabilities []uintptr
	for capability := range uintptr(unix.CAP_SETFCAP + 1) {
		capabilities = append(capabilities, capability)
	}
	return &exec.Cmd{
		Path:       fmt.Sprint("/proc/self/fd/", programFD),
		Args:       []string{supervisorName},
		Env:        []string{"GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0"},
		Stderr:     os.Stderr,
		ExtraFiles: []*os.File{control, program},
		SysProcAttr: &syscall.SysProcAttr{
			// Not a session of its own: the kernel may share processors among sessions before it heeds Spec.Nice.
			Setpgid: true,
			Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID |
				unix.CLONE_NEWNET | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC, // segmentBytes could not return to the machine's
			UidMappings: []syscall.SysProcIDMap{{ContainerID: UserID, HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{ContainerID: GroupID, HostID: os.Getegid(), Size: 1}},
			AmbientCaps: capabilities,
		},
	}
}

// retire lets the supervisor end after its last step.
func (c *connection) retire() {
	release(c.control)
	if c.spare != nil {
		c.spare.close()
	}
}

// A call is the builder's end of one step.
type call struct{ socket, output *os.File }

// open gives the step a console in place of the pipe, which then stays empty, if console is not nil.
func (c *connection) open(console *os.File) (*call, error) {
	if spare := c.spare; spare != nil && console == nil {
		if c.spare = nil; spare.waiting() {
			return spare, nil
		}
		spare.close()
	}
	output, writeEnd, err := pipe()
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(writeEnd)
	if console != nil {
		writeEnd = int(console.Fd())
	}
	pair, err := socketPair(unix.SOCK_STREAM)
	if err != nil {
		release(output)
		return nil, err
	}
	defer closeDescriptors(pair[1])
	opened := &call{socket: os.NewFile(uintptr(pair[0]), "step"), output: output}
	if _, _, err := c.control.WriteMsgUnix([]byte{0}, unix.UnixRights(pair[1], writeEnd), nil); err != nil {
		opened.close()
		if errors.Is(err, unix.EPIPE) || errors.Is(err, unix.ECONNRESET) {
			return nil, errSupervisorGone
		}
		return nil, err
	}
	return opened, nil
}

// waiting reports whether the supervisor still holds a call that has no request.
func (c *call) waiting() (alive bool) {
	if raw, err := c.output.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_, err := unix.Read(int(fd), make([]byte, 1))
			alive = errors.Is(err, unix.EAGAIN)
		})
	}
	return alive
}

type outputBuffer [32 << 10]byte

var outputBuffers = sync.Pool{New: func() any { return new(outputBuffer) }}

// await copies the output and reads the reply. The end of ctx kills the step.
func (c *call) await(ctx context.Context, output io.Writer, started func()) (reply, error) {
	defer context.AfterFunc(ctx, c.stop)()
	if output == nil {
		output = io.Discard
	}
	buffer := outputBuffers.Get().(*outputBuffer)
	defer outputBuffers.Put(buffer)
	if started != nil {
		if _, err := c.output.Read(buffer[:1]); err == nil { // or else the copy meets it too
			started()
		}
	}
	if _, err := io.CopyBuffer(output, struct{ io.Reader }{c.output}, buffer[:]); err != nil { // File.WriteTo would allocate its own
		c.stop()
		_, _ = readReply(c.socket) // only to wait for the step's end
		return reply{}, fmt.Errorf("copy the step's output: %w", err)
	}
	return readReply(c.socket)
}

// stop asks for the step to be killed. It fails only when the call is over.
func (c *call) stop() {
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_WR) })
	}
	deadline := time.Now().Add(patience)
	_, _ = c.socket.SetDeadline(deadline), c.output.SetDeadline(deadline)
}

// Mounts stands for a run's mounts, which last a little longer than Run. The zero value stands for none.
type Mounts struct{ call *call }

// Wait returns when they are gone.
func (m *Mounts) Wait() {
	if c := m.call; c != nil {
		m.call = nil
		c.stop()
		_, _ = io.Copy(io.Discard, c.socket)
		c.close()
	}
}

func (c *call) close() {
	release(c.socket)
	release(c.output)
}
