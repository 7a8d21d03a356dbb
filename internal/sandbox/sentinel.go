package sandbox

// A signal can fail a held call before the tracer has seen it. The kernel numbers a filter's calls, so a later one
// shows that. A sentinel makes sure of a first and a last call: it is a thread of init, which puts itself under the
// filter, and runs the step between two calls of its own. The last also shows that the step did not wait while the
// supervisor was late (tracerwaits.go). The rules of init.go bind its code.

import (
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sentinelID is below the pid_max of every jail. The step's ids thus begin at 2 with a sentinel too.
const sentinelID = DefaultProcesses + 299

// shelterSentinel is a part of a filter. It refuses under the sentinel's id what restrictSystemCalls does under init's.
var shelterSentinel = []unix.SockFilter{
	load(number), jump(unix.BPF_JEQ, unix.SYS_PRLIMIT64, 0, 3),
	load(firstArgument), jump(unix.BPF_JEQ, sentinelID, 0, 1),
	answer(unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)),
}

// planSentinel returns one for the jail's next turn, which p's pins hold. The filter must hold sysinfo.
func (p *plan) planSentinel(c *jail, filter stepFilter) *process {
	const thread = unix.CLONE_THREAD | unix.CLONE_SIGHAND | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_CHILD_CLEARTID
	w := p.newProcess(thread)
	w.serves, w.id = &c.turn, sentinelID
	w.clone.exitSignal, w.clone.clearID, w.clone.ids, w.clone.idCount = 0, uint64(pin(p, &w.id)), uint64(pin(p, &w.id)), 1
	listener := spareFD
	if c.cgroup != "" { // which is open as that
		listener++
	}
	filter.program = slices.Concat(shelterSentinel, filter.program)
	w.script = p.submitToTracer(filter, listener)
	return w
}

// runBefore is run, by a sentinel.
//
//go:nosplit
//go:norace
func (t *turn) runBefore(w *process) bool {
	id := clone(&w.clone, w, runSentinel)
	for ; id == -int(unix.EEXIST); id = clone(&w.clone, w, runSentinel) { // the last one is not quite gone
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_YIELD, 0, 0, 0, 0, 0, 0)
	}
	if id < 0 {
		t.cloneErrno = syscall.Errno(-id)
		return false
	}
	const futexWait = 0
	for w.id != 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&w.id)), futexWait, sentinelID, 0, 0, 0)
	}
	return w.errno == 0 && t.cloneErrno == 0
}

//go:nosplit
//go:norace
func runSentinel(w *process) {
	if w.followScript() {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SYSINFO, 0, 0, 0, 0, 0, 0)
		w.serves.run()
		_, _, _ = syscall.RawSyscall6(unix.SYS_SYSINFO, 0, 0, 0, 0, 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT, 0, 0, 0, 0, 0, 0)
}
