package sandbox

// A cgroup's freezer, and a machine's sleep, end a waiting write as a signal does, although none is sent. So each
// cgroup that holds a step, or its init, also holds a sleeper: a thread that waits for ever, with all signals blocked.
// Only a pause wakes it, and the kernel counts how often it went back to sleep.

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pauseCounter is a sleeper's status, open.
type pauseCounter int

// newPauseCounter starts the sleeper of the supervisor's own cgroup.
func newPauseCounter() (pauseCounter, error) {
	var silent [2]int
	if err := unix.Pipe2(silent[:], unix.O_CLOEXEC); err != nil {
		return 0, os.NewSyscallError("pipe", err)
	}
	var status int
	opened := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil)
		if err == nil {
			status, err = unix.Open("/proc/thread-self/status", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		}
		for opened <- err; ; {
			_, _ = unix.Read(silent[0], make([]byte, 1))
		}
	}()
	err := <-opened
	return pauseCounter(status), os.NewSyscallError("watch for pauses", err)
}

// count rises each time that the sleeper is frozen or stopped. It is not known of one that is dead or stopped now.
func (p pauseCounter) count() (count int64, known bool) {
	for ; ; time.Sleep(time.Millisecond) {
		var status [8 << 10]byte
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64,
			uintptr(p), uintptr(unsafe.Pointer(&status)), uintptr(len(status)), 0, 0, 0)
		if errno != 0 {
			return 0, false
		}
		switch _, state, _ := bytes.Cut(status[:n], []byte("\nState:\t")); state[0] {
		case 'R', 'D':
		case 'S':
			return field(status[:n], "voluntary_ctxt_switches"), true
		default:
			return 0, false
		}
	}
}

// A jailSleeper is the sleeper of a jail's cgroup. It has its own copy of the supervisor's memory,
// since a kill for the step's memory takes every process that shares any with one in the cgroup.
type jailSleeper struct {
	pid    int // zero if there is none
	pauses pauseCounter
}

func startSleeper(g cgroup) (jailSleeper, error) {
	dir, err := unix.Open(string(g), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return jailSleeper{}, os.NewSyscallError("open a jail's cgroup", err)
	}
	defer closeDescriptors(dir)
	p := newPlan(unix.CLONE_INTO_CGROUP | unix.CLONE_CLEAR_SIGHAND)
	defer p.pins.Unpin()
	p.clone.flags, p.clone.cgroup = p.clone.flags&^unix.CLONE_VM, uint64(dir)
	p.add(newCall("", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pin(p, new(^uint64(0))), 0, 8),
		newCall("", unix.SYS_CLOSE_RANGE, 0, uintptr(^uint32(0))), newCall("", unix.SYS_PPOLL))
	pid := clone(&p.clone, p.process, runMain)
	if pid < 0 {
		return jailSleeper{}, fmt.Errorf("start a process in a jail's cgroup: %w", unix.Errno(-pid))
	}
	status, err := unix.Open(fmt.Sprint("/proc/", pid, "/status"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return jailSleeper{pid, pauseCounter(status)}, os.NewSyscallError("watch a jail for pauses", err)
}

func (s *jailSleeper) end() {
	if s.pid == 0 {
		return
	}
	_ = unix.Kill(s.pid, unix.SIGKILL)
	for unix.Waitid(unix.P_PID, s.pid, new(unix.Siginfo), unix.WEXITED, nil) == unix.EINTR {
		continue
	}
	closeDescriptors(int(s.pauses))
	s.pid = 0
}

// A pauseReading counts those of the cgroups that hold a jail's processes.
type pauseReading struct {
	count int64
	known bool
	at    time.Time
}

func (s *supervisor) readPauses(c *jail) pauseReading {
	count, known := s.pauses.count()
	if known && c.cgroup != "" {
		var own int64
		own, known = c.sleeper.pauses.count()
		count += own
	}
	return pauseReading{count, known, time.Now()}
}

// watchPauses is for the start of a step. The last one's reading serves if it is recent: an old one misses nothing.
func (s *supervisor) watchPauses(c *jail) (paused func() bool) {
	const recent = 20 * time.Millisecond
	if time.Since(c.pauses.at) > recent {
		c.pauses = s.readPauses(c)
	}
	return func() bool {
		before := c.pauses
		c.pauses = s.readPauses(c)
		return !before.known || !c.pauses.known || before.count != c.pauses.count
	}
}
