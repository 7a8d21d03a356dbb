package sandbox

// A jail's init is a process that shares the supervisor's memory and runs the
// functions of this file on a stack of its own. So starting one copies no page
// table and loads no program. The Go runtime does not know of it, hence:
//
//   - These functions are nosplit and norace, and call only their like. They
//     never allocate, panic or store a pointer.
//   - All that they touch hangs from one process value on the heap, which the
//     supervisor keeps alive, and leaves alone, until init has ended. The
//     one exception is the turn, which is init's only from a cue to its last report.
//   - Init has no signal handlers. As PID 1 it is then deaf to its step.
//   - Init keeps its capabilities and the step has none, so the step can neither
//     trace it nor see it in /proc.

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketFD is init's socket to the supervisor, and between steps its only descriptor below keptFD.
// A cue comes with the step's standard output and error, which arrive as 1 and 2. Init
// writes one byte when the turn's outcome is complete, and unless that says tidy, another when it has tidied.
const socketFD = 0

// spareFD is the next descriptor that init or a main process gets during a turn.
const spareFD = socketFD + 3

// keptFD is the first of the files that init keeps open. A main process loses them at its exec.
const keptFD = 16

// sweepMark is what init writes before it kills what a step has left behind. It then waits for a byte.
const sweepMark = 1

// childSignal is SIGCHLD in a mask.
const childSignal = 1 << (unix.SIGCHLD - 1)

// A systemCall is one line of a script.
type systemCall struct {
	purpose   string // for the message, if it fails
	number    uintptr
	arguments [6]uintptr
	harmless  syscall.Errno // counts as success in a script
	ownFault  bool          // if it fails for a path's sake, the step asked for what cannot be
}

// A process is an init, its sentinel, or the step's main process up to its exec.
type process struct {
	script []systemCall  // made first, in order, up to the first failure
	made   int           // how many of them succeeded
	errno  syscall.Errno // of the next one, or else of starting the program
	clone  cloneArgs

	programs []systemCall // main: an execve for each place where the program may be

	// For an init:
	receive systemCall   // waits for a cue
	message unix.Msghdr  // of receive
	count   []systemCall // fills in tmp's space, the turn's loadavg, and the gauges
	tidying []systemCall // leaves the jail as new, but for the files in /tmp and the turn's mounts
	gauges  *[2]gauges   // as they are, and as they were before the first step
	setting []systemCall // opens and sets those. If that fails, the jail serves once
	tmp     tmpMount
	turn    turn

	// For a sentinel:
	serves *turn
	id     int32 // which the kernel clears when it ends

	pidfd int32
	stack [4096]byte // the linker holds a chain of nosplit functions to less than 1 KiB
}

// A turn is one step in a jail.
type turn struct {
	before, after []systemCall // init makes them around the step
	main          *process
	sentinel      *process // or nil

	// The outcome, written by init.
	made              int           // of before
	errno, cloneErrno syscall.Errno // of the next of those, and of starting main
	reaped            bool          // status is main's, and no other process is left
	reset             bool          // the jail can serve again
	tidy              bool          // nothing is left to undo
	stopped           bool          // one of init's children has been, such as main
	status            syscall.WaitStatus
	leftovers         int      // processes that outlived main
	blocks            int64    // written by all processes
	largest           int64    // KiB, the most that one had resident. Up to its exec, main has the supervisor's
	loadavg           [80]byte // the jail's, which ends with its last process id
}

// gauges show whether a step has used its jail's network or IPC namespace, or left attributes on /tmp.
type gauges struct {
	texts  [160]uint64 // of files and calls, each in its own words
	queues unix.Stat_t
}

// A tmpMount is a jail's /tmp. It serves the next step only if the last one left no file there, not even a nameless one.
type tmpMount struct {
	mount   []systemCall
	unmount systemCall
	space   unix.Statfs_t // at the end of the last step
}

// cloneArgs is the kernel's struct clone_args, in its third version.
type cloneArgs struct {
	flags, pidfd, clearID, _, exitSignal, stack, stackSize, _, ids, idCount, cgroup uint64
}

// clone starts a process that calls run(p). It returns its id, or a negated errno.
// Calling a function by name from assembly would go through a wrapper, which
// the race detector instruments.
//
//go:noescape
func clone(args *cloneArgs, p *process, run func(*process)) int

//go:nosplit
//go:norace
func runInit(p *process) {
	ready := p.followScript()
	for set := ready && succeeds(p.setting); ready; {
		ready = p.awaitCue() && p.turn.prepare() && p.turn.take() && p.finishTurn(set)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, 0, 0, 0, 0, 0, 0)
}

//go:nosplit
//go:norace
func runMain(p *process) {
	if p.followScript() {
		p.exec()
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, 0, 0, 0, 0, 0, 0)
}

//go:nosplit
//go:norace
func (p *process) followScript() bool {
	p.made, p.errno = follow(p.script)
	return p.errno == 0
}

//go:nosplit
//go:norace
func follow(script []systemCall) (made int, errno syscall.Errno) {
	for i := range script {
		if errno := script[i].make(); errno != 0 && errno != script[i].harmless {
			return i, errno
		}
	}
	return len(script), 0
}

//go:nosplit
//go:norace
func succeeds(script []systemCall) bool {
	_, errno := follow(script)
	return errno == 0
}

//go:nosplit
//go:norace
func (p *process) awaitCue() bool {
	// The kernel sets the length to what it has filled in, which is the same for every cue.
	room := p.message.Controllen
	return p.receive.make() == 0 && p.message.Controllen == room && p.message.Flags&unix.MSG_CTRUNC == 0
}

//go:nosplit
//go:norace
func (t *turn) prepare() bool {
	t.made, t.errno = follow(t.before)
	return t.errno == 0
}

//go:nosplit
//go:norace
func (t *turn) take() bool {
	if t.sentinel != nil {
		return t.runBefore(t.sentinel)
	}
	return t.run()
}

// heardOfStop takes init's SIGCHLD, which is blocked. Unlike wait4, that tells of a stop after its process has ended.
//
//go:nosplit
//go:norace
func heardOfStop() bool {
	const stopped, continued = 5, 6 // CLD_STOPPED and CLD_CONTINUED
	var news unix.Siginfo
	var atOnce unix.Timespec
	wanted := uint64(childSignal)
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGTIMEDWAIT,
		uintptr(unsafe.Pointer(&wanted)), uintptr(unsafe.Pointer(&news)), uintptr(unsafe.Pointer(&atOnce)), 8, 0, 0)
	return news.Code == stopped || news.Code == continued
}

// run runs the step to its end, and kills what it leaves behind.
//
//go:nosplit
//go:norace
func (t *turn) run() bool {
	main := clone(&t.main.clone, t.main, runMain)
	if main < 0 {
		t.cloneErrno = syscall.Errno(-main)
		return false
	}
	const everyone, mostUnreaped = ^uintptr(0), 1 << 10
	for options := uintptr(unix.WALL); ; {
		var status syscall.WaitStatus
		var usage unix.Rusage
		pid, _, errno := syscall.RawSyscall6(unix.SYS_WAIT4, everyone, uintptr(unsafe.Pointer(&status)), options, uintptr(unsafe.Pointer(&usage)), 0, 0)
		t.blocks, t.largest = t.blocks+usage.Oublock, max(t.largest, usage.Maxrss)
		t.stopped = heardOfStop() || t.stopped
		switch {
		case errno == unix.ECHILD:
			return true
		case errno != 0:
		case pid != 0 && int(pid) == main:
			// Killing everyone walks all of the machine's processes, so first see whether anyone is left alive.
			t.status, main, options = status, 0, unix.WALL|unix.WNOHANG
		case pid != 0 && main == 0:
			t.leftovers++
		}
		if options&unix.WNOHANG != 0 && (pid == 0 || t.leftovers > mostUnreaped) {
			options = unix.WALL
			announceSweep()
			_, _, _ = syscall.RawSyscall6(unix.SYS_KILL, everyone, uintptr(unix.SIGKILL), 0, 0, 0, 0)
		}
	}
}

// finishTurn reports before it unmounts, since an unmount waits for every processor.
//
//go:nosplit
//go:norace
func (p *process) finishTurn(set bool) bool {
	unused := succeeds(p.count) && set && p.gauges[0].equal(&p.gauges[1])
	empty := p.tmp.space.Files-p.tmp.space.Ffree == 1
	p.turn.reset = succeeds(p.tidying) && unused
	p.turn.tidy = p.turn.reset && empty && len(p.turn.after) == 0
	if p.turn.reaped = true; p.turn.tidy {
		return report()
	}
	return report() && succeeds(p.turn.after) &&
		(empty || p.tmp.unmount.make() == 0 && succeeds(p.tmp.mount)) && report()
}

//go:nosplit
//go:norace
func report() bool {
	var mark byte
	_, _, errno := syscall.RawSyscall6(unix.SYS_WRITE, socketFD, uintptr(unsafe.Pointer(&mark)), 1, 0, 0, 0)
	return errno == 0
}

// announceSweep lets the supervisor see who is dying already, and then tells an intruders.Connector of the sweep.
//
//go:nosplit
//go:norace
func announceSweep() {
	mark := byte(sweepMark)
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, socketFD, uintptr(unsafe.Pointer(&mark)), 1, 0, 0, 0)
	_, _, _ = syscall.RawSyscall6(unix.SYS_READ, socketFD, uintptr(unsafe.Pointer(&mark)), 1, 0, 0, 0)
	name := [...]byte{'i', 'n', 'i', 't', 0}
	_, _, _ = syscall.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(&name)), 0, 0, 0, 0)
}

//go:nosplit
//go:norace
func (g *gauges) equal(other *gauges) bool {
	var differences uint64
	for i := range g.texts {
		differences |= g.texts[i] ^ other.texts[i]
	}
	return differences == 0 && g.queues.Size == other.queues.Size
}

// exec tries each program as execvp does, but implies no shell. It returns only if none starts.
//
//go:nosplit
//go:norace
func (p *process) exec() {
	failure := unix.ENOENT
	for i := range p.programs {
		errno := p.programs[i].make()
		if errno == unix.ENOENT || errno == unix.ENOTDIR {
			continue
		}
		if failure = errno; errno != unix.EACCES {
			break
		}
	}
	p.errno = failure
}

//go:nosplit
//go:norace
func (c *systemCall) make() syscall.Errno {
	a := &c.arguments
	_, _, errno := syscall.RawSyscall6(c.number, a[0], a[1], a[2], a[3], a[4], a[5])
	return errno
}
