package sandbox

// Without privileges, nothing tells of a step's forks, and only a process's parent hears how it died. But whoever
// holds a pidfd may ask that afterwards (Linux 6.15). So the supervisor keeps looking for a step's
// processes, which they cannot feel. One that comes and goes between two looks is missed.

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
)

// censusInterval is the least time between two looks.
const censusInterval = 10 * time.Millisecond

// pidfdRoom holds a token for each pidfd of all steps, so that most descriptors are left for running them.
var pidfdRoom = sync.OnceValue(func() chan struct{} {
	var limit unix.Rlimit
	if kernelIsAtLeast(6, 15) {
		_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // or else there is no room
	}
	return make(chan struct{}, min(limit.Cur/4, 1<<20))
})

// A census follows the processes of one step.
type census struct {
	init   int
	living map[int]member // by the supervisor's ids
	held   []int          // at the last look, by a tracer with no id

	killed   []int // by SIGKILL, with the step's own ids
	suspect  bool  // one was stopped, or died of another of intruders.Ending
	debugged bool  // one was stopped by a tracer from outside the sandbox, at two looks in a row
}

type member struct{ pidfd, inner int }

// takeCensus follows the step under an init until end is called.
func takeCensus(initPID int) (end func() *census) {
	c := &census{init: initPID, living: map[int]member{}}
	var mutex sync.Mutex
	var timer *time.Timer // nil once it has ended
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(censusInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if began := time.Now(); timer != nil {
			c.noteDeaths()
			c.look()
			// A look that had to wait for a processor must not put the next one off for long.
			timer.Reset(max(censusInterval, min(time.Since(began)*restFactor, watchInterval), 4*time.Since(began)))
		}
	})
	return func() *census {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
		c.noteDeaths()
		for pid := range c.living {
			c.forget(pid)
		}
		return c
	}
}

// look passes over what cannot be read, which has just ended.
func (c *census) look() {
	init := "/proc/" + strconv.Itoa(c.init)
	namespace, err := unix.Open(init+"/ns/pid", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer closeDescriptors(namespace)
	heldBefore := c.held
	c.held = nil
	for _, inner := range processesIn(init + "/root" + stepRoot) {
		pid, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(namespace), unix.NS_GET_TGID_FROM_PIDNS, uintptr(inner)) // from Linux 6.11
		if errno != 0 {
			continue
		}
		c.follow(int(pid), inner)
		status, _ := os.ReadFile("/proc/" + strconv.Itoa(int(pid)) + "/status")
		c.suspect = c.suspect || bytes.Contains(status, []byte("\nState:\tT"))
		// A tracer from outside the supervisor's namespace has no id here. For an instant, nor has one that is letting go.
		if bytes.Contains(status, []byte("\nState:\tt")) && field(status, "TracerPid") == 0 {
			c.debugged, c.held = c.debugged || slices.Contains(heldBefore, inner), append(c.held, inner)
		}
	}
}

func (c *census) follow(pid, inner int) {
	if _, known := c.living[pid]; known {
		return
	}
	select {
	case pidfdRoom() <- struct{}{}:
		if pidfd, err := unix.PidfdOpen(pid, 0); err == nil {
			c.living[pid] = member{pidfd, inner}
		} else {
			<-pidfdRoom()
		}
	default:
	}
}

func (c *census) forget(pid int) {
	closeDescriptors(c.living[pid].pidfd)
	delete(c.living, pid)
	<-pidfdRoom()
}

// noteDeaths forgets the processes that have been reaped.
func (c *census) noteDeaths() {
	for pid, process := range c.living {
		info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		if unix.IoctlPidfdInfo(process.pidfd, &info) != nil || info.Mask&unix.PIDFD_INFO_EXIT == 0 {
			continue
		}
		if signal := syscall.WaitStatus(info.Exit_code).Signal(); signal == unix.SIGKILL {
			c.killed = append(c.killed, process.inner)
		} else if slices.Contains(intruders.Ending, signal) {
			c.suspect = true
		}
		c.forget(pid)
	}
}
