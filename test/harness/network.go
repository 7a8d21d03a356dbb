package harness

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// Client stands for a cluster's users, where a Network takes the name of a node.
const Client = "client"

// A Network carries every connection of a cluster, so that a test can cut or slow it.
// It gives each node's file a loopback address of its own for each other node.
type Network struct {
	mu      sync.Mutex
	changed *sync.Cond
	cut     map[[2]string]bool
	narrow  map[[2]string]bool
	rates   map[string]int       // bytes a second, by receiver
	free    map[string]time.Time // when each receiver's link has carried what it was given
}

// UpOnNetwork is Up for a cluster whose connections pass through a Network. Its nodes run by themselves.
func UpOnNetwork(t testing.TB, flags ...string) (*Cluster, *Network) {
	t.Helper()
	c := Up(t, flags...)
	c.Dismiss(t)
	n := &Network{cut: map[[2]string]bool{}, narrow: map[[2]string]bool{}, rates: map[string]int{}, free: map[string]time.Time{}}
	n.changed = sync.NewCond(&n.mu)
	t.Cleanup(n.Heal)
	n.reroute(t, Client, c.Config())
	for _, node := range c.Nodes {
		n.reroute(t, node.Name, filepath.Join(c.Dir, "config", node.Name+".json"))
		node.Restart(t)
	}
	c.AwaitSynced(t)
	return c, n
}

func (n *Network) reroute(t testing.TB, from, path string) {
	data, err := os.ReadFile(path)
	Check(t, err)
	var file map[string]json.RawMessage
	Check(t, json.Unmarshal(data, &file))
	for _, role := range []string{"schedulers", "caches"} {
		var members []map[string]string
		Check(t, json.Unmarshal(file[role], &members))
		for _, member := range members {
			member["address"] = n.listen(t, from, member["name"], member["address"])
		}
		file[role], err = json.Marshal(members)
		Check(t, err)
	}
	data, err = json.Marshal(file)
	Check(t, err)
	Check(t, os.WriteFile(path, data, 0o600))
}

func (n *Network) listen(t testing.TB, from, to, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				n.pass(from, to, 0)
				if far, err := net.Dial("tcp", address); err == nil {
					go n.carry(to, from, far, near)
					n.carry(from, to, near, far)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (n *Network) carry(from, to string, source, sink net.Conn) {
	defer sink.Close()
	for buffer := make([]byte, 16<<10); ; {
		count, err := source.Read(buffer)
		n.pass(from, to, count) // a cut also hides the end of a connection
		if _, lost := sink.Write(buffer[:count]); err != nil || lost != nil {
			return
		}
	}
}

// pass waits for as long as a link is cut, and then for the bytes to cross it.
func (n *Network) pass(from, to string, bytes int) {
	n.mu.Lock()
	for link := [2]string{from, to}; n.cut[link] || n.narrow[link] && bytes > smallPacket; {
		n.changed.Wait()
	}
	wait := max(time.Until(n.free[to]), 0)
	if rate := n.rates[to]; rate > 0 {
		wait += time.Duration(bytes) * time.Second / time.Duration(rate)
		n.free[to] = time.Now().Add(wait)
	}
	n.mu.Unlock()
	time.Sleep(wait)
}

// Cut silences the links between one node and others.
func (n *Network) Cut(name string, others ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, other := range others {
		n.cut[[2]string{name, other}], n.cut[[2]string{other, name}] = true, true
	}
}

const smallPacket = 1400

// Narrow stops each connection from one node to others at its first large packet.
func (n *Network) Narrow(name string, others ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, other := range others {
		n.narrow[[2]string{name, other}] = true
	}
}

// Throttle limits what a node receives.
func (n *Network) Throttle(name string, bytesPerSecond int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rates[name] = bytesPerSecond
}

// Heal ends every cut and limit.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	clear(n.narrow)
	clear(n.rates)
	n.changed.Broadcast()
}

// Names returns the names of the nodes that have a role.
func (c *Cluster) Names(role string) (names []string) {
	for _, node := range c.Role(role) {
		names = append(names, node.Name)
	}
	return names
}
