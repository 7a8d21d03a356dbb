package sandbox

import (
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tmpOptions never let a write be refused, which a step could pass over. The watchdog bounds what is in /tmp, by ending the step.
const tmpOptions = "size=64t"

// A plan is a process with its scripts. Its owner unpins it when the process has ended.
type plan struct {
	*process
	pins runtime.Pinner // holds all whose address is in a script
}

// planInit plans a cell's init, which talks to the supervisor over socket.
func planInit(limits Limits, socket int) *plan {
	p := newPlan(unix.CLONE_NEWPID | unix.CLONE_PIDFD | unix.CLONE_CLEAR_SIGHAND)
	closeOthers := newCall("close other descriptors", unix.SYS_CLOSE_RANGE, socketFD+1, uintptr(^uint32(0)))
	newIPC := newCall("create an IPC namespace", unix.SYS_UNSHARE, unix.CLONE_NEWIPC)
	tmp := p.text(stepRoot + "/tmp")
	stat := func(into *unix.Stat_t) systemCall {
		return newCall("examine /tmp", unix.SYS_NEWFSTATAT, 0 /* unused: the path is absolute */, tmp, pin(p, into))
	}
	newTmp := []systemCall{p.mount("tmpfs", "/tmp", 0, tmpOptions), stat(&p.tmp.fresh)}

	p.add(newCall("keep the supervisor's socket", unix.SYS_DUP3, uintptr(socket), socketFD), closeOthers)
	p.add(newCall("create namespaces", unix.SYS_UNSHARE, unix.CLONE_NEWNET|unix.CLONE_NEWNS), newIPC)
	p.add(newCall("drop the builder's personality", unix.SYS_PERSONALITY, 0)) // as from setarch, which changes what uname says
	p.add(p.mount("proc", "/proc", unix.MS_NOEXEC, "hidepid=ptraceable"))
	if kernelIsAtLeast(6, 14) { // before that, pid_max is the whole machine's
		// A fork bomb outruns the watchdog. Leave so much room above its limit that it is seen there before a fork is refused.
		const reservedPIDs = 300
		// In a shared /proc, each look-up would pass the entries of all other cells.
		p.add(p.set(stepRoot+"/proc/sys/kernel/pid_max", limits.Processes+max(limits.Processes, DefaultProcesses)+reservedPIDs)...)
	}
	// Read-only, because a root builder's steps own the kernel's settings.
	p.add(p.mount("proc", "/proc", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOEXEC, ""))
	p.add(newTmp...)

	cue, rights := &unix.Iovec{Base: new(byte), Len: 1}, make([]byte, unix.CmsgSpace(2*4))
	p.message = unix.Msghdr{Iov: cue, Iovlen: 1, Control: &rights[0], Controllen: uint64(len(rights))}
	p.receive = newCall("", unix.SYS_RECVMSG, socketFD, pin(p, &p.message))

	p.unmount = newCall("", unix.SYS_UMOUNT2, p.text(stepRoot+WorkingDirectory), unix.MNT_DETACH)
	const afterOutputs = socketFD + 3 // tidying closes it
	p.count = []systemCall{p.open("/proc/loadavg", unix.O_RDONLY), newCall("", unix.SYS_READ, afterOutputs, pin(p, &p.turn.loadavg), uintptr(len(p.turn.loadavg)))}
	p.tidying = append([]systemCall{closeOthers, newIPC}, p.set("/proc/sys/kernel/ns_last_pid", 1)...) // so that every step is process 2
	p.tmp.exactTimes = kernelIsAtLeast(6, 13)
	p.tmp.inspect = []systemCall{newCall("", unix.SYS_STATFS, tmp, pin(p, &p.tmp.space)), stat(&p.tmp.now)}
	p.tmp.replace = append([]systemCall{newCall("", unix.SYS_UMOUNT2, tmp, unix.MNT_DETACH)}, newTmp...)
	return p
}

// planStep plans a step's main process, and the mount that init makes for it.
// The plan must be unpinned even after an error.
func planStep(r *request, filter stepFilter) (p *plan, mount systemCall, err error) {
	p = newPlan(unix.CLONE_VFORK)
	p.rename = newCall("", unix.SYS_PRCTL, unix.PR_SET_NAME, p.text(r.name))
	if r.overlay == "" {
		mount = p.mount(r.upper, WorkingDirectory, unix.MS_BIND, "")
	} else {
		mount = p.mount("overlay", WorkingDirectory, 0, r.overlay)
	}
	if len(r.places) > 0 {
		if err := p.buildScene(r.places, r.bare); err != nil {
			return p, mount, err
		}
		p.undo = []systemCall{newCall("", unix.SYS_UMOUNT2, p.text(sceneRoot), unix.MNT_DETACH)}
	}
	// Leaving a chroot takes a capability, and the kernel gives no user namespace to a process in one.
	p.add(newCall("enter the root", unix.SYS_CHROOT, p.text(r.root())))
	p.add(newCall("leave the builder's directory", unix.SYS_CHDIR, p.text("/")))
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	// This comes before a path of the step's choice, which might lead through init's /proc/1/root.
	p.add(newCall("drop capabilities", unix.SYS_CAPSET, pin(p, header), pin(p, new([2]unix.CapUserData))))
	p.submitToTracer(filter)
	enter := newCall("enter "+strconv.Quote(r.dir), unix.SYS_CHDIR, p.text(r.dir))
	enter.ownFault = r.dir != WorkingDirectory || len(r.places) > 0
	p.add(newCall("close the supervisor's socket", unix.SYS_CLOSE, socketFD))
	if r.console {
		control := newCall("take the terminal", unix.SYS_IOCTL, 0, unix.TIOCSCTTY, 0)
		control.harmless = unix.ENOTTY
		p.add(newCall("read from the console", unix.SYS_DUP, 1), newCall("start a session", unix.SYS_SETSID), control)
	} else {
		p.add(p.open("/dev/null", unix.O_RDONLY), newCall("leave the supervisor's process group", unix.SYS_SETPGID, 0, 0))
	}
	p.add(enter, newCall("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pin(p, new(uint64)), 0, 8))
	if r.nice > 0 {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 less the niceness; it cannot fail for the caller itself
		p.add(newCall("lower the priority", unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uintptr(20-priority+r.nice)))
	}
	if r.announced {
		p.add(newCall("announce the start", unix.SYS_WRITE, 1, p.text(""), 1))
	}
	argv, env := p.list(r.argv), p.list(r.env)
	for _, path := range searchPath(r.argv[0], r.env) {
		p.programs = append(p.programs, newCall("", unix.SYS_EXECVE, p.text(path), argv, env))
	}
	return p, mount, nil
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

func newPlan(flags uint64) *plan {
	const callerFrame = 64 // room above the first frame for its argument
	p := &plan{process: new(process)}
	stack := (pin(p, &p.stack) + 15) &^ 15
	p.clone = cloneArgs{
		flags:      unix.CLONE_VM | flags,
		pidfd:      uint64(pin(p, &p.pidfd)),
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

func (p *plan) add(calls ...systemCall) { p.script = append(p.script, calls...) }

// set writes one of the kernel's settings, for an init that holds only its socket.
func (p *plan) set(path string, value int) []systemCall {
	const fd = socketFD + 1
	text := strconv.Itoa(value)
	return []systemCall{
		p.open(path, unix.O_WRONLY),
		newCall("write "+path, unix.SYS_WRITE, fd, p.text(text), uintptr(len(text))),
		newCall("close "+path, unix.SYS_CLOSE, fd),
	}
}

func (p *plan) open(path string, flags uintptr) systemCall {
	return newCall("open "+path, unix.SYS_OPENAT, 0 /* unused: the path is absolute */, p.text(path), flags)
}

func (p *plan) mount(kind, path string, flags uintptr, options string) systemCall {
	name := p.text(kind)
	return newCall("mount "+kind+" on "+path, unix.SYS_MOUNT,
		name, p.text(stepRoot+path), name, flags|unix.MS_NOSUID|unix.MS_NODEV, p.text(options))
}

// text returns the address of a C string.
func (p *plan) text(text string) uintptr {
	return pin(p, &append([]byte(text), 0)[0])
}

// list returns the address of an array of C strings that ends with a null pointer.
func (p *plan) list(texts []string) uintptr {
	addresses := make([]uintptr, len(texts)+1)
	for i, text := range texts {
		addresses[i] = p.text(text)
	}
	return pin(p, &addresses[0])
}

func pin[T any](p *plan, value *T) uintptr {
	p.pins.Pin(value)
	return uintptr(unsafe.Pointer(value))
}
