package localcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// A Node is an entry of nodes.json.
type Node struct {
	Name    string     `json:"name"`
	Role    trust.Role `json:"role"`
	Zone    string     `json:"zone,omitempty"`
	PID     int        `json:"pid"`
	Dir     string     `json:"dir"`
	Listen  []string   `json:"listen"`
	Argv    []string   `json:"argv"`
	Log     string     `json:"log"`
	Monitor string     `json:"monitor,omitempty"`
}

// A process is a node that this process started.
type process struct {
	Node
	command *exec.Cmd
	// logStart is where this run begins in the log.
	logStart int64
	exited   chan struct{}
	// removed says that it ended during the start, on learning that it is no longer a member.
	removed atomic.Bool
}

// startProcess starts a node that cannot outlive this process, and calls onExit when it ends.
func startProcess(node Node, env []string, onExit func(*process)) (*process, error) {
	log, err := os.OpenFile(node.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{Node: node, command: exec.Command(node.Argv[0], node.Argv[1:]...), exited: make(chan struct{})}
	if p.logStart, err = log.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	p.command.Dir, p.command.Env = "/", env
	p.command.Stdout, p.command.Stderr = log, log
	// Its own group keeps a terminal's Ctrl-C from the node, so that we decide when it stops.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}

	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the thread that forked ends, so keep that thread.
		runtime.LockOSThread()
		if err := p.command.Start(); err != nil {
			started <- fmt.Errorf("starting %s: %w", node.Name, err)
			return
		}
		p.PID = p.command.Process.Pid
		started <- nil
		_ = p.command.Wait() // ProcessState says how it ended.
		onExit(p)
		close(p.exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// signal does nothing if the process has ended.
func (p *process) signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// exitError says how the process ended, with its last words.
func (p *process) exitError() error {
	return fmt.Errorf("%s ended (%s) before the cluster was ready. The end of %s:\n%s", p.Name, p.command.ProcessState, p.Log, p.logTail())
}

func (p *process) logTail() string {
	const tailBytes = 2000
	log, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	end, _ := log.Seek(0, io.SeekEnd)
	tail := make([]byte, tailBytes)
	n, _ := log.ReadAt(tail, max(p.logStart, end-tailBytes))
	return strings.TrimSpace(string(tail[:n]))
}
