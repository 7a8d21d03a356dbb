package network

import (
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// TestCutsDropWhatTheyName shows that the faults strike: a check under cuts that cut nothing would pass too.
func TestCutsDropWhatTheyName(t *testing.T) {
	n, err := New()
	if err != nil {
		testkit.Lacks(t, "what a private network needs ("+err.Error()+")")
	}
	defer n.Close()
	var hosts []*Host
	sockets := map[*Host]net.PacketConn{}
	for _, name := range []string{"a", "b", "c"} {
		h, err := n.Add(name)
		if err != nil {
			t.Fatal(err)
		}
		hosts, sockets[h] = append(hosts, h), listen(t, h)
	}
	a, b, c := hosts[0], hosts[1], hosts[2]
	expect := func(from, to *Host, arrives bool) {
		t.Helper()
		wait := 200 * time.Millisecond
		if arrives {
			wait = time.Minute
		}
		if _, err := sockets[from].WriteTo([]byte{1}, sockets[to].LocalAddr()); err != nil {
			t.Fatal(err)
		}
		_ = sockets[to].SetReadDeadline(time.Now().Add(wait))
		if _, _, err := sockets[to].ReadFrom([]byte{0}); (err == nil) != arrives {
			t.Errorf("from %s to %s: got %v; want the packet to arrive: %t", from.Name, to.Name, err, arrives)
		}
	}
	cut := func(links ...Link) {
		t.Helper()
		if err := n.Cut(links...); err != nil {
			t.Fatal(err)
		}
	}

	cut(OneWay([]*Host{a}, []*Host{b})...)
	expect(a, b, false)
	expect(b, a, true)
	expect(a, c, true)

	cut(Between([]*Host{a, b}, []*Host{c})...)
	expect(a, b, true)
	expect(a, c, false)
	expect(c, b, false)

	cut()
	expect(c, b, true)
}

// listen opens a socket on a host.
func listen(t *testing.T, h *Host) (socket net.PacketConn) {
	namespace, err := os.Open(h.namespace())
	if err != nil {
		t.Fatal(err)
	}
	defer namespace.Close()
	opened := make(chan error)
	go func() {
		runtime.LockOSThread()
		home, err := os.Open("/proc/thread-self/ns/net")
		if err != nil {
			opened <- err
			return
		}
		defer home.Close()
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			socket, err = net.ListenPacket("udp", h.IP+":0")
		}
		// The thread must live on: its end would kill the namespaces' holders that it started.
		if unix.Setns(int(home.Fd()), unix.CLONE_NEWNET) == nil {
			runtime.UnlockOSThread()
		}
		opened <- err
	}()
	if err := <-opened; err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}
