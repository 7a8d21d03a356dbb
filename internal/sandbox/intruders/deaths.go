package intruders

// Without BPF, the kernel's proc connector may still tell of each fork and exit of the machine, though not who sent a
// signal. A step is all that descends from its init. Events come in the order of their causes, so a thread is known
// before it can fork or end.

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// Suspicious returns the signal of which a process died, if any. It leaves out SIGPIPE, which every pipeline may raise.
// It returns tracer.Handled for the codes with which a JVM, or a shell's trap, ends after SIGINT or SIGTERM.
func Suspicious(status syscall.WaitStatus) tracer.Signals {
	if handled := syscall.Signal(status.ExitStatus() - 128); handled == unix.SIGINT || handled == unix.SIGTERM {
		return tracer.Handled
	}
	return tracer.SignalSet(status.Signal()) &^ tracer.SignalSet(unix.SIGPIPE)
}

const (
	// The kernel keeps at least 500 events.
	drainInterval = 10 * time.Millisecond
	// exitPatience bounds the wait for a step's last exits, of which the kernel tells their parents first.
	exitPatience = 5 * time.Second
)

// The kernel's PROC_EVENT_FORK, _PTRACE, _COMM and _EXIT, and CN_IDX_PROC, which is also CN_VAL_PROC.
const forkEvent, traceEvent, nameEvent, exitEvent, processEvents = 1, 0x100, 0x200, 0x80000000, 1

const messageHeader = unix.SizeofNlMsghdr + 20 // and a struct cn_msg

// A Connector follows the steps of this process.
type Connector struct {
	socket int

	mutex   sync.Mutex
	runs    map[*run]bool
	threads map[int32]*run // by the machine's ids. Some have ended, and the fork that reuses an id corrects that
	timer   *time.Timer
}

// Events are what a Connector has heard of one run.
type Events struct {
	Deaths   tracer.Signals // the Suspicious ones
	Toll     tracer.Toll
	Debugged bool // by a tracer from outside
}

type run struct {
	Events
	init, supervisor int32
	threads          []int32
	living           int
	sweeping         bool
	lossy            bool // the kernel has dropped events meanwhile
}

// Connect returns this process's Connector. It needs the machine's first namespaces. Before Linux 6.6, and on some
// later kernels, it needs CAP_NET_ADMIN too.
var Connect = sync.OnceValues(func() (*Connector, error) {
	for name, first := range map[string]uint64{"pid": 0xeffffffc, "user": 0xeffffffd} {
		var namespace unix.Stat_t
		if unix.Stat("/proc/self/ns/"+name, &namespace) != nil || namespace.Ino != first {
			return nil, errors.New("the kernel tells a container of no exits") // it would ignore the request
		}
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err != nil {
		return nil, os.NewSyscallError("open the proc connector", err)
	}
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_RCVBUFFORCE} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, 8<<20) // without CAP_NET_ADMIN, net.core.rmem_max bounds it
	}
	const listen = 1
	// Before Linux 6.6 the kernel ignores the second request, and so tells of more.
	err = errors.Join(unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: processEvents}),
		request(fd, listen), request(fd, listen, forkEvent|traceEvent|nameEvent|exitEvent))
	if err != nil {
		_ = unix.Close(fd)
		return nil, os.NewSyscallError("listen to the proc connector", err)
	}
	c := &Connector{socket: fd, runs: map[*run]bool{}, threads: map[int32]*run{}}
	c.timer = time.AfterFunc(drainInterval, c.tick)
	return c, nil
})

func request(socket int, words ...uint32) error {
	size := uint32(4 * len(words))
	header := []uint32{messageHeader + size, unix.NLMSG_DONE, 0, 0, processEvents, processEvents, 0, 0, size}
	message, _ := binary.Append(nil, binary.LittleEndian, slices.Concat(header, words)) // their size is fixed
	return unix.Sendto(socket, message, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
}

// Follow is for a step that an init is about to start. Init must set its own name before it kills what the step leaves
// behind. Those deaths are left out. Call end once no process is left.
func (c *Connector) Follow(init, supervisor int32) (end func() Events) {
	r := &run{init: init, supervisor: supervisor, threads: []int32{init}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.drain(); len(c.runs) == 0 {
		c.timer.Reset(drainInterval)
	}
	c.runs[r], c.threads[init] = true, r
	return func() Events { return c.end(r) }
}

func (c *Connector) end(r *run) Events {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := time.Now().Add(exitPatience)
	for c.drain(); r.living > 0 && !r.lossy && time.Now().Before(deadline); c.drain() {
		c.mutex.Unlock()
		time.Sleep(100 * time.Microsecond)
		c.mutex.Lock()
	}
	delete(c.runs, r)
	for _, thread := range r.threads {
		if c.threads[thread] == r {
			delete(c.threads, thread)
		}
	}
	return r.Events
}

func (c *Connector) tick() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.runs) > 0 {
		c.drain()
		c.timer.Reset(drainInterval)
	}
}

func (c *Connector) drain() {
	var message [256]byte
	for {
		switch _, err := unix.Read(c.socket, message[:]); {
		case err == nil:
			c.apply(message[messageHeader:])
		case errors.Is(err, unix.ENOBUFS):
			for r := range c.runs {
				r.lossy = true
			}
		default:
			return
		}
	}
}

// apply takes a struct proc_event.
func (c *Connector) apply(event []byte) {
	data := func(index int) int32 { return int32(binary.NativeEndian.Uint32(event[16+4*index:])) }
	switch binary.NativeEndian.Uint32(event) {
	case forkEvent: // it names the new thread's parent, which belongs to the same step as its maker
		child := data(2)
		if r := c.threads[data(1)]; r != nil {
			c.threads[child], r.threads, r.living = r, append(r.threads, child), r.living+1
		} else {
			delete(c.threads, child)
		}
	case traceEvent: // it names no tracer when one lets go
		if r, by := c.threads[data(1)], data(3); r != nil && by != 0 && by != r.supervisor && c.threads[by] != r {
			r.Debugged = r.Debugged || !r.lossy // or else its fork may be unheard of
		}
	case nameEvent:
		if r := c.threads[data(1)]; r != nil && r.init == data(1) {
			r.sweeping = true
		}
	case exitEvent: // by the id of its process, since an exec can change a thread's
		if r := c.threads[data(1)]; r != nil && r.init != data(1) {
			r.living--
			if status := syscall.WaitStatus(data(2)); !r.sweeping || status.Signal() != unix.SIGKILL {
				r.Deaths |= Suspicious(status)
				if data(0) == data(1) {
					r.Toll.Add(Suspicious(status), 1)
				}
			}
		}
	}
}
