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

	pidfd int // signals go through it, so that none can reach a later owner of PID
}

// Up starts a cluster in dir, with further flags for quarry up, and returns once it is ready.
func Up(program, dir string, flags ...string) (*Cluster, error) {
	c := &Cluster{Config: filepath.Join(dir, "client.json")}
	c.up = exec.Command(program, append([]string{"up", "--dir", dir}, flags...)...)
	c.up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var stderr strings.Builder
	c.up.Stderr = &stderr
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
			return nil, fmt.Errorf("quarry up ended before it was ready: %s", &stderr)
		}
	}
	if err := c.adopt(filepath.Join(dir, "nodes.json")); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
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
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, PidFD: &pidfd}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }()
	_ = unix.Close(n.pidfd)
	n.PID, n.pidfd = cmd.Process.Pid, pidfd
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
