package sandbox

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// cellLife is how long an unused cell is kept, unless it is a spare.
	cellLife = 5 * time.Minute
	// spareCells are left to urgent steps, since making one takes the machine's mount lock four times.
	spareCells = 2
	// reservation is how long a cell waits for a step in the directory that it has kept mounted.
	reservation = time.Second
)

// A cell is an init with its PID, network and mount namespaces. It serves one
// step after another, because making them, and each mount, takes a lock of the
// whole machine. It keeps nothing of a step: no network device is up, and init
// undoes the rest (planInit) or ends. A lasting /build is out of sight of all steps but its own.
type cell struct {
	*plan
	pid     int      // init's. It stays valid until destroy.
	pidfd   *os.File // readable when init has ended
	socket  *os.File // to init
	build   fileID   // what stays mounted at /build, if anything
	freed   time.Time
	written int64 // by init and the steps so far
	expiry  *time.Timer
}

func newCell(limits Limits) (*cell, error) {
	socket, initEnd, err := channel()
	if err != nil {
		return nil, err
	}
	defer closeDescriptors(initEnd)
	c := &cell{plan: planInit(limits, initEnd), socket: socket}
	if c.pid = clone(&c.clone, c.process, runInit); c.pid < 0 {
		c.pins.Unpin()
		release(socket)
		return nil, fmt.Errorf("create a PID namespace: %w", syscall.Errno(-c.pid))
	}
	_ = unix.SetNonblock(int(c.process.pidfd), true) // or else destroy blocks a thread
	c.pidfd = os.NewFile(uintptr(c.process.pidfd), "pidfd")
	return c, nil
}

// cue has init run a step. It fails if init has ended.
func (c *cell) cue(step *plan, mount systemCall, lasting fileID, output int) error {
	c.turn = turn{mount: mount, main: step.process, lasts: lasting != fileID{}}
	c.turn.mounts = !c.turn.lasts || c.build != lasting
	c.turn.unmountsFirst = c.turn.mounts && c.build != fileID{}
	c.build = lasting
	c.wasStopped() // that was before this step
	raw, err := c.socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { // only destroy closes it
			err = unix.Sendmsg(int(fd), []byte{0}, unix.UnixRights(output, output), nil, unix.MSG_NOSIGNAL)
		})
	}
	return os.NewSyscallError("cue the step's init", err)
}

// wasStopped reports whether init has been stopped since the last call, which no step can do to it.
func (c *cell) wasStopped() bool {
	var news unix.Siginfo
	return unix.Waitid(unix.P_PID, c.pid, &news, unix.WSTOPPED|unix.WCONTINUED|unix.WNOHANG, nil) == nil && news.Signo != 0
}

// newlyWritten returns the bytes that the cell's processes have written since the last call. Unlike blocks, they count on any file system.
func (c *cell) newlyWritten() int64 {
	counts, _ := os.ReadFile(fmt.Sprint("/proc/", c.pid, "/io")) // a kernel may not keep them
	before := c.written
	c.written = max(before, field(counts, "wchar"))
	return c.written - before
}

// awaitReport returns at init's report, or its end. It holds a sweep back until beforeSweep has returned.
func (c *cell) awaitReport(beforeSweep func()) {
	for mark := make([]byte, 1); ; {
		if _, err := c.socket.Read(mark); err != nil || mark[0] != sweepMark {
			return
		}
		beforeSweep()
		_, _ = c.socket.Write(mark) // or else init has ended
	}
}

// awaitTidy follows init's report, and tells whether the cell is as new again.
func (c *cell) awaitTidy() bool {
	_, err := c.socket.Read(make([]byte, 1))
	return err == nil
}

// destroy returns when init has ended, and so all of its namespace.
func (c *cell) destroy() {
	_ = unix.Kill(c.pid, unix.SIGKILL)
	collect := func(options int) bool {
		pid, err := unix.Wait4(c.pid, nil, options, nil)
		return pid == c.pid || err == unix.ECHILD
	}
	raw, err := c.pidfd.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool { return collect(unix.WNOHANG) })
	}
	for err != nil && !collect(0) {
		continue // init's memory may not be freed under it
	}
	c.pins.Unpin()
	release(c.pidfd)
	release(c.socket)
}

// idleCells holds the cells that no step uses.
type idleCells struct {
	mutex sync.Mutex
	cells []*cell
}

// take returns the cell that has build mounted, or else one that waits for no other, or else to an urgent step any.
// It prefers the one that was used last, so that a surplus expires.
func (i *idleCells) take(build fileID, urgent bool) *cell {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now, best := time.Now(), -1
	for at, c := range slices.Backward(i.cells) {
		if c.build == build {
			best = at
			break
		}
		if best < 0 && (c.build == fileID{} || now.Sub(c.freed) > reservation) {
			best = at
		}
	}
	switch {
	case len(i.cells) == 0:
		return nil
	case urgent:
		best = max(best, 0)
	case best < 0 || len(i.cells) <= spareCells && (build == fileID{} || i.cells[best].build != build):
		return nil
	}
	c := i.cells[best]
	i.cells = slices.Delete(i.cells, best, best+1)
	c.expiry.Stop()
	return c
}

func (i *idleCells) add(c *cell) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.cells, c.freed = append(i.cells, c), time.Now()
	c.expiry = time.AfterFunc(cellLife, func() {
		if i.removeSurplus(c) {
			c.destroy()
		}
	})
}

func (i *idleCells) removeSurplus(c *cell) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	at := slices.Index(i.cells, c)
	if at < 0 || len(i.cells) <= spareCells {
		return false
	}
	i.cells = slices.Delete(i.cells, at, at+1)
	return true
}
