// Package network makes a private network of hosts on one machine, and cuts and slows its links.
//
// Each host is a network namespace with one link to a hub, which is a namespace too. The hub routes all packets, and
// drops or delays them. The machine's own network is never touched, and the namespaces end with this process.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Network is a hub and its hosts. It is safe for concurrent use.
type Network struct {
	hub *Host

	mu    sync.Mutex
	hosts []*Host
	cut   []Link
}

// Host is a network namespace with an address.
type Host struct {
	Name string
	IP   string

	port   string    // the hub's end of its link
	holder *exec.Cmd // keeps the namespace alive
}

// Link is one direction between two hosts.
type Link struct{ From, To *Host }

const rules = `table ip chaos {
	set cut { type ipv4_addr . ipv4_addr; }
	set lossy { type ipv4_addr . ipv4_addr; }
	chain forward {
		type filter hook forward priority 0;
		ip saddr . ip daddr @cut drop
		ip saddr . ip daddr @lossy numgen random mod 100 < 15 drop
	}
}`

// New makes a network with no hosts. It needs root, nsenter, ip, tc and nft.
func New() (*Network, error) {
	for _, tool := range []string{"nsenter", "ip", "tc", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			return nil, fmt.Errorf("a private network needs util-linux, iproute2 and nftables: %w", err)
		}
	}
	hub, err := newNamespace("hub")
	if err != nil {
		return nil, fmt.Errorf("a private network needs root: %w", err)
	}
	n := &Network{hub: hub}
	if err := errors.Join(hub.run("1", "tee", "/proc/sys/net/ipv4/ip_forward"), hub.run(rules, "nft", "-f", "-")); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func newNamespace(name string) (*Host, error) {
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setsid: true, Pdeathsig: syscall.SIGKILL}
	return &Host{Name: name, holder: holder}, holder.Start()
}

// Add makes a host.
func (n *Network) Add(name string) (*Host, error) {
	h, err := newNamespace(name)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	n.hosts = append(n.hosts, h)
	number := len(n.hosts)
	n.mu.Unlock()

	subnet := fmt.Sprintf("10.%d.%d", 9+number/256, number%256)
	h.IP, h.port = subnet+".2", fmt.Sprint("port", number)
	return h, errors.Join(
		n.hub.run(fmt.Sprintf("link add %[1]s type veth peer name eth0 netns %[2]d\naddr add %[3]s.1/24 dev %[1]s\nlink set %[1]s up\n",
			h.port, h.holder.Process.Pid, subnet), "ip", "-batch", "-"),
		h.run(fmt.Sprintf("link set lo up\naddr add %[1]s.2/24 dev eth0\nlink set eth0 up\nroute add 10.0.0.0/8 via %[1]s.1\n",
			subnet), "ip", "-batch", "-"))
}

// Cut silently drops the packets of these links and of no others, from one instant on. With none, it heals all cuts.
func (n *Network) Cut(links ...Link) error {
	n.mu.Lock()
	n.cut = links
	n.mu.Unlock()
	return n.fill("cut", links)
}

// Linked reports whether neither direction between two hosts is cut.
func (n *Network) Linked(a, b *Host) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !slices.Contains(n.cut, Link{a, b}) && !slices.Contains(n.cut, Link{b, a})
}

// Fray is Cut for 15% of the packets.
func (n *Network) Fray(links ...Link) error { return n.fill("lossy", links) }

func (n *Network) fill(set string, links []Link) error {
	var script strings.Builder
	fmt.Fprintf(&script, "flush set ip chaos %s\n", set)
	for _, link := range links {
		fmt.Fprintf(&script, "add element ip chaos %s { %s . %s }\n", set, link.From.IP, link.To.IP)
	}
	return n.hub.run(script.String(), "nft", "-f", "-")
}

// Throttle limits what a host receives, or else what it sends, to so many megabits a second, until undo is called.
func (n *Network) Throttle(h *Host, uplink bool, mbits int) (undo func() error, err error) {
	sender, device := n.hub, h.port
	if uplink {
		sender, device = h, "eth0"
	}
	return func() error { return sender.run("", "tc", "qdisc", "del", "dev", device, "root") },
		sender.run("", "tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate", fmt.Sprint(mbits, "mbit"), "burst", "128k", "latency", "400ms")
}

// Close gives up the namespaces. Each ends with the last process in it.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range append(n.hosts, n.hub) {
		_ = h.holder.Process.Kill()
		_ = h.holder.Wait() // it says only that it was killed
	}
}

// Enter returns the words that, put before a command, run it on the host in the same process.
func (h *Host) Enter() []string { return []string{"nsenter", "--net=" + h.namespace()} }

// Dial connects from the host to an IP address and port.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, homeErr := os.Open("/proc/thread-self/ns/net")
	there, err := os.Open(h.namespace())
	defer home.Close()
	defer there.Close()
	if err := errors.Join(homeErr, err); err != nil {
		return nil, err
	}
	if err := unix.Setns(int(there.Fd()), unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp4", address) // for one address, on this goroutine
	if stuck := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); stuck != nil {
		panic(stuck) // the thread cannot be ended either, since the nodes that it started would die with it
	}
	return conn, err
}

func (h *Host) namespace() string { return fmt.Sprintf("/proc/%d/ns/net", h.holder.Process.Pid) }

func (h *Host) run(input string, argv ...string) error {
	words := append(h.Enter(), argv...)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s on %s: %w: %s", strings.Join(argv, " "), h.Name, err, out)
	}
	return nil
}

// OneWay returns the links from each of some hosts to each of others.
func OneWay(from, to []*Host) (links []Link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				links = append(links, Link{a, b})
			}
		}
	}
	return links
}

// Between returns the links between two groups of hosts, in both directions.
func Between(these, those []*Host) []Link {
	return append(OneWay(these, those), OneWay(those, these)...)
}
