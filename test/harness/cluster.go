package harness

import (
	"cmp"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// A Cluster is a running "quarry up".
type Cluster struct {
	Dir     string
	Nodes   []*Node
	up      *Process
	program string // "" for this tree's
}

// A Node is an entry of nodes.json. PID follows restarts.
type Node struct {
	Name, Role, Zone, Dir, Log, Monitor string
	Restarted                           *Process `json:"-"` // from the last Restart. It does not write to Log
	PID                                 int
	Listen, Argv                        []string
}

var (
	shared     *Cluster
	sharedOnce sync.Once
)

// SharedSlots is the size of each builder of the shared cluster.
const SharedSlots = 16

// Shared returns the one cluster that is for all tests which do it no harm.
func Shared(t testing.TB) *Cluster {
	t.Helper()
	sharedOnce.Do(func() {
		c := &Cluster{Dir: filepath.Join(scratch, "shared")}
		c.start(t, "--slots", strconv.Itoa(SharedSlots))
		shared = c
	})
	if shared == nil {
		t.Fatal("the shared cluster did not start: see the first test that failed")
	}
	return shared
}

// Up starts a cluster for one test, with these flags of "quarry up".
func Up(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return UpIn(t, filepath.Join(TempDir(t), "a cluster"), flags...)
}

// UpIn is Up in a directory that may already hold a cluster.
func UpIn(t testing.TB, dir string, flags ...string) *Cluster {
	t.Helper()
	return UpWith(t, "", dir, flags...)
}

// UpWith is UpIn with another program than this tree's.
func UpWith(t testing.TB, program, dir string, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Dir: dir, program: program}
	t.Cleanup(func() {
		if c.up != nil {
			c.up.Terminate()
		}
		if t.Failed() {
			c.printLogs(t)
		}
	})
	c.start(t, flags...)
	return c
}

// Resume runs "quarry up" again, on a cluster that has stopped.
func (c *Cluster) Resume(t testing.TB, flags ...string) {
	t.Helper()
	c.start(t, flags...)
}

// Dismiss stops the cluster, for a test that starts its nodes itself. It keeps other tests off their ports, as "quarry up" did.
func (c *Cluster) Dismiss(t testing.TB) {
	t.Helper()
	c.up.Terminate().Expect(t, 0)
	for _, node := range c.Nodes {
		for _, address := range append([]string{node.Monitor}, node.Listen...) {
			claim, err := net.ListenPacket("udp", address)
			Check(t, err)
			t.Cleanup(func() { _ = claim.Close() })
		}
	}
}

func (c *Cluster) start(t testing.TB, flags ...string) {
	t.Helper()
	// A relative directory shows that what "up" writes down does not depend on where it ran.
	argv := append([]string{cmp.Or(c.program, Program(t)), "up", "--dir", filepath.Base(c.Dir)}, flags...)
	c.up = start(t, filepath.Dir(c.Dir), nil, argv...)
	Await(t, "the cluster to be ready", func() bool { return c.up.Exited() || strings.HasPrefix(c.up.stdout.String(), "ready") })
	if c.up.Exited() {
		t.Fatalf("quarry up ended: %+v", c.up.Wait())
	}
	data, err := os.ReadFile(filepath.Join(c.Dir, "nodes.json"))
	Check(t, err)
	c.Nodes = nil
	Check(t, json.Unmarshal(data, &c.Nodes))
}

func (c *Cluster) printLogs(t testing.TB) {
	const tailBytes = 1500
	for _, node := range c.Nodes {
		log, _ := os.ReadFile(node.Log)
		t.Logf("the end of %s's log:\n%s", node.Name, log[max(0, len(log)-tailBytes):])
	}
}

// Process returns "quarry up" itself.
func (c *Cluster) Process() *Process { return c.up }

// Config returns the path of the admin's configuration.
func (c *Cluster) Config() string { return filepath.Join(c.Dir, "client.json") }

// Role returns the nodes that have a role.
func (c *Cluster) Role(role string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Role != role })
}

// Leader returns the scheduler that leads, once a live one does.
func (c *Cluster) Leader(t testing.TB) *Node {
	t.Helper()
	w := c.Workspace(t)
	var index int
	Await(t, "a leader", func() bool {
		leader := w.Status().Leader
		index = slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == leader && Alive(n.PID) })
		return index >= 0
	})
	return c.Nodes[index]
}

// BuilderOf returns the builder under which a step's process runs.
func (c *Cluster) BuilderOf(t testing.TB, pid int) *Node {
	t.Helper()
	for _, node := range c.Role("builder") {
		if descends(pid, node.PID) {
			return node
		}
	}
	t.Fatalf("process %d is below no builder", pid)
	return nil
}

// AwaitSynced returns once there is a leader, and every node is up and synced.
func (c *Cluster) AwaitSynced(t testing.TB) {
	t.Helper()
	c.AwaitSyncedFor(t, c.Workspace(t))
}

// AwaitSyncedFor is AwaitSynced with a given client, such as one of another release.
func (c *Cluster) AwaitSyncedFor(t testing.TB, w *Workspace) {
	t.Helper()
	Await(t, "every node to be up and synced", func() bool {
		result := w.Quarry("status", "--json")
		if result.Code == 69 { // no scheduler has finished starting
			return false
		}
		status := Decode[Status](t, result.Expect(t, 0))
		return status.Leader != "" && !slices.ContainsFunc(c.Nodes, func(n *Node) bool {
			return !status.Node(n.Name).Up || !status.Node(n.Name).Synced
		})
	})
}

// AwaitDown returns once the cluster has noticed that a node is gone.
func (c *Cluster) AwaitDown(t testing.TB, node *Node) {
	t.Helper()
	w := c.Workspace(t)
	Await(t, node.Name+" to be reported down", func() bool { return !w.Status().Node(node.Name).Up })
}

// Signal sends the node a signal. After SIGSTOP it returns once the node has stopped: the kernel gives the signal
// to one thread, and the others run on until that one gets a processor.
func (n *Node) Signal(t testing.TB, signal syscall.Signal) {
	t.Helper()
	if Check(t, syscall.Kill(n.PID, signal)); signal == syscall.SIGSTOP {
		Await(t, n.Name+" to stop", func() bool { return hasStopped(n.PID) || !Alive(n.PID) })
	}
}

// Kill crashes the node, and returns when it is gone.
func (n *Node) Kill(t testing.TB) {
	t.Helper()
	n.Signal(t, syscall.SIGKILL)
	AwaitDeath(t, n.PID)
}

// Wipe empties a dead node's directory, as the loss of its disk would.
func (n *Node) Wipe(t testing.TB) {
	t.Helper()
	entries, err := os.ReadDir(n.Dir)
	Check(t, err)
	for _, entry := range entries {
		Check(t, removeTree(filepath.Join(n.Dir, entry.Name())))
	}
}

// Restart runs a dead node's argv, until the test ends.
func (n *Node) Restart(t testing.TB) *Process {
	t.Helper()
	p := start(t, "/", nil, n.Argv...)
	n.PID, n.Restarted = p.PID(), p
	t.Cleanup(func() {
		if result := p.Terminate(); t.Failed() {
			t.Logf("%s, restarted, exited with %d:\n%.3000s", n.Name, result.Code, result.Stderr)
		}
	})
	return p
}
