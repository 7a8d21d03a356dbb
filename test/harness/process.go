package harness

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A Process is a command that has been started.
type Process struct {
	command        *exec.Cmd
	stdout, stderr output
	exited         chan struct{}
}

// A Result is how a command ended. Code is -1 after a signal.
type Result struct {
	Argv           []string
	Code           int
	Stdout, Stderr string
}

// start runs argv in dir, with env over the test's own environment.
func start(t testing.TB, dir string, env []string, argv ...string) *Process {
	t.Helper()
	if len(argv) > 2 && argv[1] == "node" && !canGuard() {
		unguard(t, dir, argv[2:])
	}
	p := &Process{command: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	p.command.Dir, p.command.Env = dir, append(os.Environ(), env...)
	p.command.Stdout, p.command.Stderr = &p.stdout, &p.stderr
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig follows this thread.
		err := p.command.Start()
		started <- err
		if err == nil {
			_ = p.command.Wait() // ProcessState says how it ended.
			close(p.exited)
		}
	}()
	Check(t, <-started)
	return p
}

// PID returns the process's id.
func (p *Process) PID() int { return p.command.Process.Pid }

// Stdout returns what the process has printed so far.
func (p *Process) Stdout() string { return p.stdout.String() }

// Stderr returns what the process has said so far.
func (p *Process) Stderr() string { return p.stderr.String() }

// Signal sends a signal, unless the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Exited reports whether the process has ended.
func (p *Process) Exited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Wait returns once the process has ended. One that hangs is made to print its goroutines.
func (p *Process) Wait() Result {
	defer time.AfterFunc(Patience, func() { p.Signal(syscall.SIGQUIT) }).Stop()
	<-p.exited
	return Result{p.command.Args, p.command.ProcessState.ExitCode(), p.stdout.String(), p.stderr.String()}
}

// Terminate sends SIGTERM and waits.
func (p *Process) Terminate() Result {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	return p.Wait()
}

// Expect ends the test unless the command exited with the code, and said each
// of the phrases on standard error.
func (r Result) Expect(t testing.TB, code int, phrases ...string) Result {
	t.Helper()
	if r.Code != code {
		t.Fatalf("%q exited with %d, not %d\nstdout: %.2000s\nstderr: %.4000s", r.Argv[1:], r.Code, code, r.Stdout, r.Stderr)
	}
	for _, phrase := range phrases {
		if !strings.Contains(r.Stderr, phrase) {
			t.Fatalf("%q did not say %q\nstderr: %.4000s", r.Argv[1:], phrase, r.Stderr)
		}
	}
	return r
}

// output can be read while a process writes it.
type output struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (o *output) Write(data []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.buffer.Write(data)
}

func (o *output) String() string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.buffer.String()
}
