package sandbox

// A step's init is a process that shares the supervisor's memory and runs the
// functions of this file on a stack of its own. So starting one copies no page
// table and loads no program. The Go runtime does not know of it, hence:
//
//   - These functions are nosplit and norace, and call only their like. They
//     never allocate, panic or store a pointer.
//   - All that they touch hangs from one process value on the heap, which the
//     supervisor keeps alive, and leaves alone, until init has ended. The
//     one exception is the sequel, which init reads only after its cue.
//   - Init has no signal handlers. As PID 1 it is then deaf to its step.
//   - Init keeps its capabilities and the step has none, so the step can neither
//     trace it nor see it in /proc.

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// doneFD is init's socket to the supervisor. It reads its cue there, and writes
// once its outcome is complete.
const doneFD = 3

// A systemCall is one line of a script.
type systemCall struct {
	purpose   string // for the message, if it fails
	number    uintptr
	arguments [6]uintptr
}

// A process is an init, or the step's main process up to its exec.
type process struct {
	script   []systemCall // made in order, up to the first failure
	sequel   []systemCall // init: the part of the script that depends on the request
	child    *process     // init: whom it starts after the sequel
	inquest  []systemCall // init: what fills in usage and tmp
	tidying  []systemCall // init: what leaves its cell as it found it
	programs []systemCall // step: an execve for each place where the program may be
	clone    cloneArgs

	// The outcome, written by the process itself.
	made      int           // calls of the script and the sequel that succeeded
	errno     syscall.Errno // of the next one, or else of starting the child or the program
	reaped    bool          // init: status is the child's, and no other process is left
	status    syscall.WaitStatus
	tidied    bool
	leftovers int           // init: processes that outlived the child
	usage     unix.Rusage   // init: of all the step's processes, if it failed
	tmp       unix.Statfs_t // init: as the step left it, if it failed

	pidfd int32
	stack [4096]byte // the linker holds a chain of nosplit functions to less than 1 KiB
}

// cloneArgs is the kernel's struct clone_args, in its first version.
type cloneArgs struct {
	flags, pidfd, _, _, exitSignal, stack, stackSize, _ uint64
}

// clone starts a process that calls run(p). It returns its id, or a negated errno.
// Calling a function by name from assembly would go through a wrapper, which
// the race detector instruments.
//
//go:noescape
func clone(args *cloneArgs, p *process, run func(*process)) int

//go:nosplit
//go:norace
func runProcess(p *process) {
	switch {
	case !p.follow(p.script):
	case p.child == nil:
		p.exec()
	case p.awaitCue() && p.follow(p.sequel):
		p.runChild()
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, 0, 0, 0, 0, 0, 0)
}

//go:nosplit
//go:norace
func (p *process) follow(script []systemCall) bool {
	for i := range script {
		if p.errno = script[i].make(); p.errno != 0 {
			return false
		}
		p.made++
	}
	return true
}

//go:nosplit
//go:norace
func (p *process) awaitCue() bool {
	var cue byte
	n, _, errno := syscall.RawSyscall6(unix.SYS_READ, doneFD, uintptr(unsafe.Pointer(&cue)), 1, 0, 0, 0)
	return errno == 0 && n == 1
}

// runChild runs the step to its end, and kills what it leaves behind.
//
//go:nosplit
//go:norace
func (p *process) runChild() {
	main := clone(&p.child.clone, p.child, runProcess)
	if main < 0 {
		p.errno = syscall.Errno(-main)
		return
	}
	const everyone = ^uintptr(0)
	for {
		var status syscall.WaitStatus
		pid, _, errno := syscall.RawSyscall6(unix.SYS_WAIT4, everyone, uintptr(unsafe.Pointer(&status)), unix.WALL, 0, 0, 0)
		if errno == unix.ECHILD {
			break
		}
		if errno == 0 && main == 0 {
			p.leftovers++
		} else if errno == 0 && int(pid) == main {
			p.status, main = status, 0
			// Killing everyone walks all of the machine's processes, so first see whether anyone is left.
			if _, _, errno := syscall.RawSyscall6(unix.SYS_WAIT4, everyone, 0, unix.WALL|unix.WNOHANG, 0, 0, 0); errno != unix.ECHILD {
				_, _, _ = syscall.RawSyscall6(unix.SYS_KILL, everyone, uintptr(unix.SIGKILL), 0, 0, 0, 0)
			}
		}
	}
	for i := 0; p.status != 0 && i < len(p.inquest); i++ {
		_ = p.inquest[i].make()
	}
	// The result goes out first, since an unmount waits for every processor.
	p.reaped = true
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, doneFD, uintptr(unsafe.Pointer(&p.reaped)), 1, 0, 0, 0)
	_, _, _ = syscall.RawSyscall6(unix.SYS_CLOSE_RANGE, 0, doneFD, 0, 0, 0, 0)
	for i := range p.tidying {
		if p.tidying[i].make() != 0 {
			return
		}
	}
	p.tidied = true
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
