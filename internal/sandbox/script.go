package sandbox

import (
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptors are those that an init takes from the supervisor.
type descriptors struct {
	cell
	output, done int
}

// A launch is the plan of one step's init and main process.
type launch struct {
	init, main *process
	pins       runtime.Pinner // holds all whose address is in a script
}

// plan writes the part of the scripts that needs no request. The caller unpins them when init has ended.
func (s *supervisor) plan(fds descriptors) *launch {
	l := new(launch)
	l.init = l.newProcess(unix.CLONE_NEWPID | unix.CLONE_PIDFD | unix.CLONE_CLEAR_SIGHAND)
	l.main = l.newProcess(unix.CLONE_VFORK)
	l.init.child = l.main

	const scratchFD = doneFD + 1 // the lowest free one, once the others are closed
	init := l.init
	init.add(newCall("enter a network namespace", unix.SYS_SETNS, uintptr(fds.network), unix.CLONE_NEWNET))
	init.add(newCall("enter a mount namespace", unix.SYS_SETNS, uintptr(fds.mounts), unix.CLONE_NEWNS))
	init.add(newCall("enter the builder's directory", unix.SYS_CHDIR, l.text(builderDir)))
	init.add(newCall("set standard output", unix.SYS_DUP3, uintptr(fds.output), 1))
	init.add(newCall("set standard error", unix.SYS_DUP3, uintptr(fds.output), 2))
	init.add(newCall("keep the supervisor's socket", unix.SYS_DUP3, uintptr(fds.done), doneFD, unix.O_CLOEXEC))
	init.add(newCall("close other descriptors", unix.SYS_CLOSE_RANGE, scratchFD, uintptr(^uint32(0))))
	init.add(newCall("create an IPC namespace", unix.SYS_UNSHARE, unix.CLONE_NEWIPC))
	init.add(l.mount("proc", "/proc", unix.MS_NOEXEC, "hidepid=ptraceable"))
	if s.capPIDs {
		// A fork bomb outruns the watchdog. Leave room for it to be seen above its limit, and no more.
		const reservedPIDs = 300
		most := strconv.Itoa(2*s.limits.Processes + reservedPIDs)
		// In a shared /proc, each look-up would pass the entries of all other steps.
		init.add(l.open(stepRoot+"/proc/sys/kernel/pid_max", unix.O_WRONLY|unix.O_CLOEXEC))
		init.add(newCall("bound the processes", unix.SYS_WRITE, scratchFD, l.text(most), uintptr(len(most))))
		init.add(newCall("close the setting", unix.SYS_CLOSE, scratchFD))
	}
	init.add(l.mount("tmpfs", "/tmp", 0, "size="+strconv.FormatInt(s.limits.MemoryBytes, 10)))
	// Read-only, because a root builder's steps own the kernel's settings.
	init.add(l.mount("proc", "/proc", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOEXEC, ""))
	init.add(newCall("close standard input", unix.SYS_CLOSE, 0))
	init.add(l.open(stepRoot+"/dev/null", unix.O_RDONLY))

	// An unmount waits for every processor and a move does not, so the three mounts go as one tree.
	init.tidying = []systemCall{
		newCall("", unix.SYS_MOUNT, l.text("/tmp"), l.text("/proc/fs"), 0, unix.MS_MOVE),
		newCall("", unix.SYS_MOUNT, l.text(WorkingDirectory), l.text("/proc/driver"), 0, unix.MS_MOVE),
		newCall("", unix.SYS_UMOUNT2, l.text("/proc"), unix.MNT_DETACH),
	}

	const children = ^uintptr(0) // RUSAGE_CHILDREN
	init.inquest = []systemCall{
		newCall("", unix.SYS_GETRUSAGE, children, pin(l, &init.usage)),
		newCall("", unix.SYS_STATFS, l.text("/tmp"), pin(l, &init.tmp)),
	}

	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	l.main.add(newCall("leave the supervisor's process group", unix.SYS_SETPGID, 0, 0))
	l.main.add(newCall("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pin(l, new(uint64)), 0, 8))
	l.main.add(newCall("drop capabilities", unix.SYS_CAPSET, pin(l, header), pin(l, new([2]unix.CapUserData))))
	return l
}

// complete writes the rest, while init may be running.
func (l *launch) complete(r *request) {
	var build systemCall
	if r.overlay == "" {
		build = l.mount(r.upper, WorkingDirectory, unix.MS_BIND, "")
	} else {
		build = l.mount("overlay", WorkingDirectory, 0, r.overlay)
	}
	l.init.sequel = []systemCall{
		build,
		// Leaving a chroot takes a capability, and the kernel gives no user namespace to a process in one.
		newCall("enter the root", unix.SYS_CHROOT, l.text(stepRoot)),
		newCall("enter "+WorkingDirectory, unix.SYS_CHDIR, l.text(WorkingDirectory)),
	}
	if r.nice > 0 {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 less the niceness; it cannot fail for the caller itself
		l.main.add(newCall("lower the priority", unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uintptr(20-priority+r.nice)))
	}
	argv, env := l.list(r.argv), l.list(r.env)
	for _, path := range searchPath(r.argv[0], r.env) {
		l.main.programs = append(l.main.programs, newCall("", unix.SYS_EXECVE, l.text(path), argv, env))
	}
}

// searchPath lists the places where a program may be, in order.
func searchPath(program string, env []string) []string {
	if strings.ContainsRune(program, '/') {
		return []string{program}
	}
	var paths []string
	for _, variable := range env {
		if dirs, ok := strings.CutPrefix(variable, "PATH="); ok {
			for dir := range strings.SplitSeq(dirs, ":") {
				if dir == "" {
					dir = "."
				}
				paths = append(paths, dir+"/"+program)
			}
			break
		}
	}
	return paths
}

func (l *launch) newProcess(flags uint64) *process {
	const callerFrame = 64 // room above the first frame for its argument
	p := new(process)
	stack := (pin(l, &p.stack) + 15) &^ 15
	p.clone = cloneArgs{
		flags:      unix.CLONE_VM | flags,
		pidfd:      uint64(pin(l, &p.pidfd)),
		exitSignal: uint64(unix.SIGCHLD),
		stack:      uint64(stack),
		stackSize:  uint64(len(p.stack) - callerFrame),
	}
	return p
}

func newCall(purpose string, number uintptr, arguments ...uintptr) systemCall {
	call := systemCall{purpose: purpose, number: number}
	copy(call.arguments[:], arguments)
	return call
}

func (p *process) add(call systemCall) { p.script = append(p.script, call) }

func (l *launch) open(path string, flags uintptr) systemCall {
	return newCall("open "+path, unix.SYS_OPENAT, 0 /* unused: the path is absolute */, l.text(path), flags)
}

func (l *launch) mount(kind, path string, flags uintptr, options string) systemCall {
	name := l.text(kind)
	return newCall("mount "+kind+" on "+path, unix.SYS_MOUNT,
		name, l.text(stepRoot+path), name, flags|unix.MS_NOSUID|unix.MS_NODEV, l.text(options))
}

// text returns the address of a C string.
func (l *launch) text(text string) uintptr {
	return pin(l, &append([]byte(text), 0)[0])
}

// list returns the address of an array of C strings that ends with a null pointer.
func (l *launch) list(texts []string) uintptr {
	addresses := make([]uintptr, len(texts)+1)
	for i, text := range texts {
		addresses[i] = l.text(text)
	}
	return pin(l, &addresses[0])
}

func pin[T any](l *launch, value *T) uintptr {
	l.pins.Pin(value)
	return uintptr(unsafe.Pointer(value))
}
