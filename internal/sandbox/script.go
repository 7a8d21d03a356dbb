package sandbox

import (
	"bytes"
	"fmt"
	"runtime"
	"strconv"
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

// plan writes the scripts. The caller unpins them when init has ended.
func (s *supervisor) plan(r *request, fds descriptors) *launch {
	l := new(launch)
	l.init = l.newProcess(unix.CLONE_NEWPID | unix.CLONE_PIDFD | unix.CLONE_CLEAR_SIGHAND)
	l.main = l.newProcess(unix.CLONE_VFORK)
	l.init.child = l.main

	const scratchFD = doneFD + 1 // the lowest free one, once the others are closed
	init := l.init
	init.add("enter a network namespace", unix.SYS_SETNS, uintptr(fds.network), unix.CLONE_NEWNET)
	init.add("enter a mount namespace", unix.SYS_SETNS, uintptr(fds.mounts), unix.CLONE_NEWNS)
	init.add("enter the builder's directory", unix.SYS_CHDIR, l.text(builderDir))
	init.add("set standard output", unix.SYS_DUP3, uintptr(fds.output), 1)
	init.add("set standard error", unix.SYS_DUP3, uintptr(fds.output), 2)
	init.add("keep the supervisor's pipe", unix.SYS_DUP3, uintptr(fds.done), doneFD, unix.O_CLOEXEC)
	init.add("close other descriptors", unix.SYS_CLOSE_RANGE, scratchFD, uintptr(^uint32(0)))
	init.add("create an IPC namespace", unix.SYS_UNSHARE, unix.CLONE_NEWIPC)
	if s.capPIDs {
		// A fork bomb outruns the watchdog. Leave room for it to be seen above its limit, and no more.
		const reservedPIDs = 300
		most := strconv.Itoa(2*s.limits.Processes + reservedPIDs)
		l.open("/proc/sys/kernel/pid_max", unix.O_WRONLY|unix.O_CLOEXEC)
		init.add("bound the processes", unix.SYS_WRITE, scratchFD, l.text(most), uintptr(len(most)))
	}
	if len(r.Overlay) == 0 {
		l.mount(string(r.Upper), WorkingDirectory, unix.MS_BIND, "")
	} else {
		l.mount("overlay", WorkingDirectory, 0, string(r.Overlay))
	}
	l.mount("tmpfs", "/tmp", 0, "size="+strconv.FormatInt(s.limits.MemoryBytes, 10))
	// Read-only, because a root builder's steps own the kernel's settings.
	l.mount("proc", "/proc", unix.MS_RDONLY|unix.MS_NOEXEC, "hidepid=ptraceable")
	// Leaving a chroot takes a capability, and the kernel gives no user namespace to a process in one.
	init.add("enter the root", unix.SYS_CHROOT, l.text(stepRoot))
	init.add("enter "+WorkingDirectory, unix.SYS_CHDIR, l.text(WorkingDirectory))
	init.add("close standard input", unix.SYS_CLOSE, 0)
	l.open("/dev/null", unix.O_RDONLY)

	const children = ^uintptr(0) // RUSAGE_CHILDREN
	init.inquest = []systemCall{
		{number: unix.SYS_GETRUSAGE, arguments: [6]uintptr{children, pin(l, &init.usage)}},
		{number: unix.SYS_STATFS, arguments: [6]uintptr{l.text("/tmp"), pin(l, &init.tmp)}},
	}

	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	l.main.add("leave the supervisor's process group", unix.SYS_SETPGID, 0, 0)
	l.main.add("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pin(l, new(uint64)), 0, 8)
	l.main.add("drop capabilities", unix.SYS_CAPSET, pin(l, header), pin(l, new([2]unix.CapUserData)))
	argv, env := l.list(r.Argv), l.list(r.Env)
	for _, path := range searchPath(r.Argv[0], r.Env) {
		l.main.programs = append(l.main.programs, systemCall{number: unix.SYS_EXECVE, arguments: [6]uintptr{l.text(path), argv, env}})
	}
	return l
}

// searchPath lists the places where a program may be, in order.
func searchPath(program []byte, env [][]byte) []string {
	if bytes.ContainsRune(program, '/') {
		return []string{string(program)}
	}
	var paths []string
	for _, variable := range env {
		if dirs, ok := bytes.CutPrefix(variable, []byte("PATH=")); ok {
			for dir := range bytes.SplitSeq(dirs, []byte(":")) {
				if len(dir) == 0 {
					dir = []byte(".")
				}
				paths = append(paths, fmt.Sprintf("%s/%s", dir, program))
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

func (p *process) add(purpose string, number uintptr, arguments ...uintptr) {
	call := systemCall{purpose: purpose, number: number}
	copy(call.arguments[:], arguments)
	p.script = append(p.script, call)
}

func (l *launch) open(path string, flags uintptr) {
	l.init.add("open "+path, unix.SYS_OPENAT, 0 /* unused: the path is absolute */, l.text(path), flags)
}

func (l *launch) mount(kind, path string, flags uintptr, options string) {
	name := l.text(kind)
	l.init.add("mount "+kind+" on "+path, unix.SYS_MOUNT,
		name, l.text(stepRoot+path), name, flags|unix.MS_NOSUID|unix.MS_NODEV, l.text(options))
	l.init.tidying = append(l.init.tidying, systemCall{number: unix.SYS_UMOUNT2, arguments: [6]uintptr{l.text(path), unix.MNT_DETACH}})
}

// text returns the address of a C string.
func (l *launch) text(text string) uintptr {
	return pin(l, &append([]byte(text), 0)[0])
}

// list returns the address of an array of C strings that ends with a null pointer.
func (l *launch) list(texts [][]byte) uintptr {
	addresses := make([]uintptr, len(texts)+1)
	for i, text := range texts {
		addresses[i] = l.text(string(text))
	}
	return pin(l, &addresses[0])
}

func pin[T any](l *launch, value *T) uintptr {
	l.pins.Pin(value)
	return uintptr(unsafe.Pointer(value))
}
