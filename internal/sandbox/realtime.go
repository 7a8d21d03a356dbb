package sandbox

// A real-time thread gets a processor before all ordinary ones, whatever their number, niceness or session.
// So a builder with one processor takes that priority while it serves a run that would starve it.
// See journal/room-for-a-repeat.md.

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A policy is a thread's scheduling policy with its static priority, as in sched(7).
type policy struct{ kind, priority int32 }

var ordinary, realTime = policy{unix.SCHED_NORMAL, 0}, policy{unix.SCHED_RR, 1}

// give keeps the thread's niceness.
func (p policy) give(thread int) error {
	_, _, errno := unix.Syscall(unix.SYS_SCHED_SETSCHEDULER,
		uintptr(thread), uintptr(p.kind), uintptr(unsafe.Pointer(&p.priority)))
	if errno != 0 {
		return os.NewSyscallError("sched_setscheduler", errno)
	}
	return nil
}

// isOf is false for a thread that has ended.
func (p policy) isOf(thread int) bool {
	kind, _, _ := unix.Syscall(unix.SYS_SCHED_GETSCHEDULER, uintptr(thread), 0, 0)
	return int32(kind) == p.kind
}

// spread gives the policy to all threads of a process. A new thread inherits its creator's, so spread goes on until
// it finds none to change. What it cannot change has ended, or else its run is judged by its waits as any other.
func (p policy) spread(pid int) {
	for changed := true; changed; {
		changed = false
		threads, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			changed = !p.isOf(thread) && p.give(thread) == nil || changed
		}
	}
}

// CanServeInRealTime reports whether Spec.ServedInRealTime has any effect here. That takes CAP_SYS_NICE or an
// RLIMIT_RTPRIO, and a cgroup that allows it. A builder that was started under another policy keeps that.
var CanServeInRealTime = sync.OnceValue(func() bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return ordinary.isOf(0) && realTime.give(0) == nil && ordinary.give(0) == nil
})

// inRealTime counts, for each process, the runs that it serves in real time.
var inRealTime = struct {
	sync.Mutex
	runs map[int]int
}{runs: map[int]int{}}

// serveInRealTime raises every process that a run in that Space can wait for, until end is called.
func (s *Sandbox) serveInRealTime(space *Space) (end func()) {
	servers := []int{os.Getpid(), s.supervisor.Pid}
	if space.volume != nil {
		servers = append(servers, space.volume.Server)
	}
	count := func(change int) {
		inRealTime.Lock()
		defer inRealTime.Unlock()
		for _, pid := range servers {
			if inRealTime.runs[pid] += change; inRealTime.runs[pid] > 0 {
				realTime.spread(pid)
			} else {
				delete(inRealTime.runs, pid)
				ordinary.spread(pid)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

// leaveRealTime is for a jail's init, which may be started meanwhile. Its steps would inherit its policy.
func (p *plan) leaveRealTime() systemCall {
	return newCall("take the ordinary priority", unix.SYS_SCHED_SETSCHEDULER,
		0, uintptr(ordinary.kind), pin(p, new(ordinary.priority)))
}
