package rpctest

import (
	"io"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// A Wire carries one connection to a server, and can fail in ways that only a kernel sees.
type Wire struct {
	Address        string
	Caller, Server *End
}

// An End is the socket that faces one side of a Wire.
type End struct {
	// Ended is closed when the connection has ended.
	Ended chan struct{}

	t       testing.TB
	reading sync.Mutex
	ready   chan struct{}
	socket  *net.TCPConn
}

// NewWire listens for the first connection, until the test ends.
func NewWire(t testing.TB, server string) *Wire {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	far, err := net.Dial("tcp", server)
	check(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), far.Close() })
	newEnd := func() *End { return &End{t: t, Ended: make(chan struct{}), ready: make(chan struct{})} }
	w := &Wire{Address: listener.Addr().String(), Caller: newEnd(), Server: newEnd()}
	go func() {
		if near, err := listener.Accept(); err == nil { // or else the test has ended
			defer near.Close()
			go w.Caller.carry(near, far)
			w.Server.carry(far, near)
		}
	}()
	return w
}

func (e *End) carry(from, to net.Conn) {
	e.socket, _ = from.(*net.TCPConn)
	close(e.ready)
	_, _ = io.Copy(gatedWriter{e, to}, from) // any end is the same
	close(e.Ended)
}

type gatedWriter struct {
	end *End
	to  io.Writer
}

func (w gatedWriter) Write(data []byte) (int, error) {
	w.end.reading.Lock()
	defer w.end.reading.Unlock()
	return w.to.Write(data)
}

// Pause stops the reading, as the stop of a process does. The kernel goes on acknowledging.
func (e *End) Pause() {
	e.reading.Lock()
	e.t.Cleanup(e.reading.Unlock)
}

// DropOver has the kernel drop the arriving packets of more than so many bytes, unacknowledged.
func (e *End) DropOver(bytes uint32) {
	<-e.ready
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: bytes, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: bytes},
	}
	raw, err := e.socket.SyscallConn()
	check(e.t, err)
	check(e.t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}))
	if err != nil {
		testkit.Lacks(e.t, "a filter on a socket ("+err.Error()+")")
	}
}

// Close closes the socket, as the death of a process does.
func (e *End) Close() {
	<-e.ready
	check(e.t, e.socket.Close())
}
