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
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// The time between two looks is a part of the step's age. It is bounded, since an old step's children are no older
// than a young one's: see journal/guarded-builders.md.
const leastCensusRest, mostCensusRest, censusPart = 10 * time.Millisecond, 100 * time.Millisecond, 8

// pidfdRoom holds a token for each pidfd of all steps, so that most descriptors are left for running them.
var pidfdRoom = sync.OnceValue(func() chan struct{} {
	var limit unix.Rlimit
	if kernelIsAtLeast(6, 15) {
		_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // or else there is no room
	}
	return make(chan struct{}, min(limit.Cur/4, 1<<20))
})

// A census follows the processes of one step. Its findings may be read once end has returned.
type census struct {
	init int

	mutex  sync.Mutex
	timer  *time.Timer // nil once it has ended
	living map[int]int // pidfds, by the supervisor's ids
	held   []int       // at the last look, by a tracer with no id

	deaths   tracer.Signals
	toll     tracer.Toll // of those that were reaped
	stopped  bool
	debugged bool // one was stopped by a tracer from outside the sandbox, at two looks in a row
}

// takeCensus follows the step under an init. If that is not needed, the census has ended already.
func takeCensus(initPID int, needed bool) *census {
	c := &census{init: initPID}
	if !needed {
		return c
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.living = map[int]int{}
	born := time.Now()
	c.timer = time.AfterFunc(leastCensusRest, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if began := time.Now(); c.timer != nil {
			c.noteDeaths()
			c.look()
			c.timer.Reset(censusRest(time.Since(born), time.Since(began), len(c.held) > 0))
		}
	})
	return c
}

// censusRest follows a look that took so long. What may be a debugger is looked at again soon.
func censusRest(age, took time.Duration, held bool) time.Duration {
	if held {
		age = 0
	}
	return max(leastCensusRest, min(age/censusPart, mostCensusRest), 4*took)
}

// end may be called again.
func (c *census) end() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timer == nil {
		return
	}
	c.timer.Stop()
	c.timer = nil
	c.noteDeaths()
	for pid := range c.living {
		c.forget(pid)
	}
}

// endBeforeSweep also counts the processes that are dying or dead, and not yet reaped. The
// kernel notes why a process ends before it closes its pipes, so before the step can act on that.
func (c *census) endBeforeSweep() {
	if c.living == nil {
		return
	}
	root := "/proc/" + strconv.Itoa(c.init) + "/root" + stepRoot
	var dying tracer.Signals
	for _, inner := range processesIn(root) {
		const exitCode = 52 - 3                                                 // among the fields of proc_pid_stat(5) that follow the name
		stat, _ := os.ReadFile(root + "/proc/" + strconv.Itoa(inner) + "/stat") // or else it has been reaped
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) <= exitCode {
			continue
		}
		status, _ := strconv.Atoi(string(fields[exitCode]))
		if state := string(fields[0]); state != "T" && state != "t" { // or else that is the signal that stopped it
			dying |= intruders.Suspicious(syscall.WaitStatus(status))
		}
	}
	c.mutex.Lock()
	if c.timer != nil {
		c.deaths |= dying
	}
	c.mutex.Unlock()
	c.end()
}

// look passes over what cannot be read, which has just ended.
func (c *census) look() {
	init := "/proc/" + strconv.Itoa(c.init)
	namespace, err := unix.Open(init+"/ns/pid", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer closeDescriptors(namespace)
	statuses := map[int][]byte{}
	for _, inner := range processesIn(init + "/root" + stepRoot) {
		pid, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(namespace), unix.NS_GET_TGID_FROM_PIDNS, uintptr(inner)) // from Linux 6.11
		if errno != 0 {                                                                                                // the step's own /proc names no shield, and so cannot tell of a debugger
			status, _ := os.ReadFile(jailOf(init+"/") + "/proc/" + strconv.Itoa(inner) + "/status")
			c.stopped = c.stopped || isStopped(status)
			continue
		}
		c.follow(int(pid))
		statuses[inner], _ = os.ReadFile("/proc/" + strconv.Itoa(int(pid)) + "/status")
	}
	c.noteStops(statuses)
}

func isStopped(status []byte) bool { return bytes.Contains(status, []byte("\nState:\tT")) }

// noteStops takes each process's status at one look.
func (c *census) noteStops(statuses map[int][]byte) {
	heldBefore := c.held
	c.held = nil
	for inner, status := range statuses {
		c.stopped = c.stopped || isStopped(status)
		// A tracer from outside the supervisor's namespace has no id here. For an instant, nor has one that is letting go.
		if bytes.Contains(status, []byte("\nState:\tt")) && field(status, "TracerPid") == 0 {
			c.debugged, c.held = c.debugged || slices.Contains(heldBefore, inner), append(c.held, inner)
		}
	}
}

func (c *census) follow(pid int) {
	if _, known := c.living[pid]; known {
		return
	}
	select {
	case pidfdRoom() <- struct{}{}:
		if pidfd, err := unix.PidfdOpen(pid, 0); err == nil {
			c.living[pid] = pidfd
		} else {
			<-pidfdRoom()
		}
	default:
	}
}

func (c *census) forget(pid int) {
	closeDescriptors(c.living[pid])
	delete(c.living, pid)
	<-pidfdRoom()
}

// noteDeaths forgets the processes that have been reaped.
func (c *census) noteDeaths() {
	for pid, pidfd := range c.living {
		info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		if unix.IoctlPidfdInfo(pidfd, &info) != nil || info.Mask&unix.PIDFD_INFO_EXIT == 0 {
			continue
		}
		death := intruders.Suspicious(syscall.WaitStatus(info.Exit_code))
		c.deaths |= death
		c.toll.Add(death, 1)
		c.forget(pid)
	}
}
