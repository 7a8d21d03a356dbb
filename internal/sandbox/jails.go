package sandbox

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// A jail is a container that is used again: an init with its PID, network and mount namespaces, and a tmpfs for its
// Space. It serves one step after another, because making them, and each mount, takes a lock of the whole machine.
// It keeps nothing of a step: init undoes what it can (planInit), and after anything else the jail ends.
type jail struct {
	*plan
	pid       int            // init's. It stays valid until destroy.
	pidfd     *os.File       // readable when init has ended
	namespace uint32         // the number of its PID namespace
	procDir   string         // init's, with a final slash
	known     *tracer.System // of root, or nil
	socket    *channel       // to init
	files     *os.File       // the tmpfs
	cgroup    cgroup         // empty if there is none
	memory    int64          // its limit
	sleeper   jailSleeper    // in it
	pauses    pauseReading   // the latest
	root      string         // what stays mounted at stepRoot, if anything
	bound     uint64         // the request.Upper that is still mounted at /build, or zero
}

// newJail makes a tmpfs unless it is given files.
func newJail(config settings, files *os.File) (c *jail, err error) {
	c = &jail{files: files}
	defer func() {
		if err != nil {
			c.destroy()
		}
	}()
	if config.CgroupDir != "" {
		if c.cgroup, err = newCgroup(cgroupsDir, config.Limits); err != nil {
			return c, err
		}
		if c.sleeper, err = startSleeper(c.cgroup); err != nil {
			return c, err
		}
	}
	if files == nil {
		if c.files, err = newTmpfs(); err != nil {
			return c, err
		}
	}
	socket, initEnd, err := newChannel()
	if err != nil {
		return c, err
	}
	defer closeDescriptors(initEnd)
	c.socket, c.plan = socket, planInit(config, initEnd, descriptorOf(c.files))
	if c.pid = clone(&c.clone, c.process, runInit); c.pid < 0 {
		return c, fmt.Errorf("create a PID namespace: %w", syscall.Errno(-c.pid))
	}
	c.planRound()
	c.procDir = fmt.Sprint("/proc/", c.pid, "/")
	_ = unix.SetNonblock(int(c.process.pidfd), true) // or else destroy blocks a thread
	c.pidfd = os.NewFile(uintptr(c.process.pidfd), "pidfd")
	return c, nil
}

// proc returns the path of an entry of init's in the supervisor's /proc.
func (c *jail) proc(name string) string { return c.procDir + name }

// cue has init take a turn. It fails if init has ended.
func (c *jail) cue(t turn, output []int) error {
	c.turn = t
	c.wasStopped() // that was before this step
	if err := c.socket.hand(output...); err != nil {
		return fmt.Errorf("cue the step's init: %w", err)
	}
	return nil
}

// wasStopped reports whether init has been stopped since the last call, which no step can do to it.
func (c *jail) wasStopped() bool {
	var news unix.Siginfo
	_, _, errno := unix.RawSyscall6(unix.SYS_WAITID, // raw for the reason in channel.go
		unix.P_PID, uintptr(c.pid), uintptr(unsafe.Pointer(&news)), unix.WSTOPPED|unix.WCONTINUED|unix.WNOHANG, 0, 0)
	return errno == 0 && news.Signo != 0
}

// await reads init's socket up to its next report. It holds a sweep back until beforeSweep has returned,
// and passes on the listener of a step's filter. It asks mayGoOn at each round, and returns at a no.
func (c *jail) await(beforeSweep func(), listen func(listener int), mayGoOn func() bool) error {
	for {
		var mark byte
		files, err := c.socket.receive(&mark)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			if c.planRound(); mayGoOn != nil && !mayGoOn() {
				return err
			}
		case err != nil:
			return err
		case len(files) > 0:
			listen(files[0])
		case mark == sweepMark:
			beforeSweep()
			_, _ = c.socket.Write([]byte{mark}) // or else init has ended
		default:
			return nil
		}
	}
}

// planRound sets a deadline that outlasts the step, so that short ones set no timer.
func (c *jail) planRound() {
	_ = c.socket.readable.SetReadDeadline(time.Now().Add(untilNextRound())) // or else the next read fails too
}

// destroy returns when init has ended, and so all of its namespace. It may be called again.
func (c *jail) destroy() {
	if c.pid > 0 {
		c.reap()
		c.pid = 0
	}
	if c.plan != nil {
		c.pins.Unpin()
		release(c.socket)
	}
	release(c.files)
	if c.cgroup != "" {
		c.sleeper.end()
		_ = unix.Rmdir(string(c.cgroup)) // or else the next builder does
	}
}

func (c *jail) reap() {
	defer release(c.pidfd)
	_ = unix.Kill(c.pid, unix.SIGKILL)
	collect := func(options int) bool {
		pid, err := unix.Wait4(c.pid, nil, options, nil)
		return pid == c.pid || errors.Is(err, unix.ECHILD)
	}
	raw, err := c.pidfd.SyscallConn()
	if err == nil {
		err = raw.Read(func(uintptr) bool { return collect(unix.WNOHANG) })
	}
	for err != nil && !collect(0) {
		continue // init's memory may not be freed under it
	}
}
