package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/tools/chaos/network"
)

// The roles of nodes.
const (
	scheduler = "scheduler"
	cache     = "cache"
	builder   = "builder"
	gateway   = "gateway"
	nonVoter  = "non-voter" // a scheduler that only evaluates
)

// Node is one entry of nodes.json, and the process that now runs it.
type Node struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	Zone string   `json:"zone"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`

	Listen []string `json:"listen"`

	host  *network.Host           // nil on loopback
	pidfd int                     // signals go through it, so that none can reach a later owner of PID
	fate  func() *os.ProcessState // how the process ended; nil while it is a child of quarry up

	holdsBack bool // it stays on the old release until the end of an upgrade

	alive, paused, drained atomic.Bool  // as far as the faults go
	blows                  atomic.Int64 // how often it was killed or choked, or its disk filled or frozen
}

// detached ties a child's life to this process alone. In the session of a shell, a paused node is sent SIGHUP
// when that shell exits.
func detached(pidfd *int) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL, PidFD: pidfd}
}

// signal does nothing to a node that is dead.
func (n *Node) signal(s syscall.Signal) {
	if n.paused.Store(s == syscall.SIGSTOP); s == syscall.SIGKILL && n.alive.Swap(false) {
		n.blows.Add(1)
	}
	_ = unix.PidfdSendSignal(n.pidfd, s, nil, 0)
}

func (n *Node) running() bool { return n.alive.Load() && !n.paused.Load() }

// exits reports whether the process is gone within so many milliseconds, or ever if they are negative.
func (n *Node) exits(milliseconds int) bool {
	for n.pidfd >= 0 {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(n.pidfd), Events: unix.POLLIN}}, milliseconds)
		if !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
	return true // it was never started
}

func (n *Node) kill() {
	n.signal(syscall.SIGKILL)
	n.exits(-1)
}

// causeOfDeath is for a dead node.
func (n *Node) causeOfDeath() string {
	if n.fate == nil {
		return "quarry up has its exit code"
	}
	return n.fate().String()
}

// start runs a dead node again.
func (n *Node) start() error {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	pidfd := -1
	argv := n.Argv
	if n.host != nil {
		argv = append(n.host.Enter(), argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	cmd.SysProcAttr = detached(&pidfd)
	if err := cmd.Start(); err != nil {
		return err
	}
	fate := sync.OnceValue(func() *os.ProcessState {
		_ = cmd.Wait() // the state says it all
		return cmd.ProcessState
	})
	go fate()
	_ = unix.Close(n.pidfd)
	n.PID, n.pidfd, n.fate = cmd.Process.Pid, pidfd, fate
	n.alive.Store(true)
	return nil
}

// Resident is the node's memory in bytes. It fails if the node is dead.
func (n *Node) Resident() (int64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", n.PID))
	if err != nil || n.exits(0) {
		return 0, fmt.Errorf("%s is dead: see %s", n.Name, n.Log)
	}
	var size, pages int64
	_, err = fmt.Sscan(string(text), &size, &pages)
	return pages * int64(os.Getpagesize()), err
}

func names(nodes []*Node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return all
}
