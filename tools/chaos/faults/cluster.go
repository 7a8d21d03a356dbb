// Package faults starts a cluster with quarry up and harms it, within the bounds of the promises.
// It touches only that cluster's processes and directories.
package faults

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Cluster is a running quarry up.
type Cluster struct {
	Config string // for QUARRY_CONFIG
	Nodes  []*Node
	up     *exec.Cmd
}

// Node is one entry of nodes.json, and the process that now runs it.
type Node struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`

	pidfd int        // signals go through it, so that none can reach a later owner of PID
	fate  chan error // how the process ended; nil while it is a child of quarry up
}

// Up starts a cluster in dir, with further flags for quarry up, and returns once it is ready.
func Up(program, dir string, flags ...string) (*Cluster, error) {
	c := &Cluster{Config: filepath.Join(dir, "client.json")}
	c.up = exec.Command(program, append([]string{"up", "--dir", dir}, flags...)...)
	c.up.SysProcAttr = detached(nil)
	c.up.Stderr = os.Stderr
	stdout, err := c.up.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(stdout); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			c.Stop()
			return nil, errors.New("quarry up ended before it was ready")
		}
	}
	if err := c.adopt(filepath.Join(dir, "nodes.json")); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// detached ties a child's life to this process alone. In the session of a shell, a paused node is sent SIGHUP
// when that shell exits.
func detached(pidfd *int) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL, PidFD: pidfd}
}

func (c *Cluster) adopt(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var nodes []*Node
	if err := json.Unmarshal(text, &nodes); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, n := range nodes {
		if n.pidfd, err = unix.PidfdOpen(n.PID, 0); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
		c.Nodes = append(c.Nodes, n)
	}
	return nil
}

// Stop ends every node, and quarry up.
func (c *Cluster) Stop() {
	for _, n := range c.Nodes {
		n.kill()
		_ = unix.Close(n.pidfd)
	}
	_ = c.up.Process.Signal(syscall.SIGTERM)
	_ = c.up.Wait() // its nodes were killed, so its exit code says nothing
}

func (c *Cluster) withRole(role string) (nodes []*Node) {
	for _, n := range c.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// signal does nothing to a node that is dead.
func (n *Node) signal(s syscall.Signal) { _ = unix.PidfdSendSignal(n.pidfd, s, nil, 0) }

// exits reports whether the process is gone within so many milliseconds, or ever if they are negative.
func (n *Node) exits(milliseconds int) bool {
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(n.pidfd), Events: unix.POLLIN}}, milliseconds)
		if !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
}

func (n *Node) kill() {
	n.signal(syscall.SIGKILL)
	n.exits(-1)
}

// causeOfDeath may be asked once of a dead node.
func (n *Node) causeOfDeath() string {
	if n.fate == nil {
		return "quarry up has its exit code"
	}
	if err := <-n.fate; err != nil {
		return err.Error()
	}
	return "exit status 0"
}

// start runs a dead node again.
func (n *Node) start() error {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	pidfd := -1
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	cmd.SysProcAttr = detached(&pidfd)
	if err := cmd.Start(); err != nil {
		return err
	}
	fate := make(chan error, 1)
	go func() { fate <- cmd.Wait() }()
	_ = unix.Close(n.pidfd)
	n.PID, n.pidfd, n.fate = cmd.Process.Pid, pidfd, fate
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
