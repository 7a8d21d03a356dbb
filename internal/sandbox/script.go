package sandbox

import (
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A plan is a process with its scripts. Its owner unpins it when the process has ended.
type plan struct {
	*process
	pins   runtime.Pinner // holds all whose address is in a script
	gauged int            // the words of its gauges that are in use
}

// planInit plans a jail's init, which talks to the supervisor over socket, and mounts the tmpfs files.
func planInit(config settings, socket, files int) *plan {
	p, limits := newPlan(unix.CLONE_NEWPID|unix.CLONE_PIDFD|unix.CLONE_CLEAR_SIGHAND), config.Limits
	if config.RealTime {
		p.add(p.leaveRealTime())
	}
	closeOthers := newCall("close other descriptors", unix.SYS_CLOSE_RANGE, socketFD+1, uintptr(^uint32(0)))
	newIPC := newCall("create an IPC namespace", unix.SYS_UNSHARE, unix.CLONE_NEWIPC)
	p.add(
		newCall("create namespaces", unix.SYS_UNSHARE, unix.CLONE_NEWNET|unix.CLONE_NEWNS), newIPC,
		newCall("mount the jail's tmpfs", unix.SYS_MOVE_MOUNT,
			uintptr(files), p.text(""), 0, p.text(spaceDir), unix.MOVE_MOUNT_F_EMPTY_PATH),
		newCall("keep the supervisor's socket", unix.SYS_DUP3, uintptr(socket), socketFD), closeOthers,
		newCall("keep news of children", unix.SYS_RT_SIGPROCMASK, unix.SIG_BLOCK, pin(p, new(uint64(childSignal))), 0, 8),
		// As from setarch, which changes what uname says.
		newCall("drop the builder's personality", unix.SYS_PERSONALITY, 0),
		p.mount("proc", "/proc", unix.MS_NOEXEC, "hidepid=ptraceable"), p.bind("/proc", jailDir+"/proc"),
	)
	loopback, _ := unix.NewIfreq("lo") // it fails only for a long name
	loopback.SetUint16(unix.IFF_UP)
	p.add(newCall("open a socket", unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_DGRAM),
		newCall("start the loopback", unix.SYS_IOCTL, socketFD+1, unix.SIOCSIFFLAGS, pin(p, loopback)), closeOthers)
	if kernelIsAtLeast(6, 14) { // before that, pid_max is the whole machine's
		// A fork bomb outruns the watchdog. Leave so much room that it is seen past its limit before a fork is refused.
		const reservedPIDs = 300
		p.add(p.set("/proc/sys/kernel/pid_max", limits.Processes+max(limits.Processes, DefaultProcesses)+reservedPIDs)...)
	}

	cue, rights := &unix.Iovec{Base: new(byte), Len: 1}, make([]byte, unix.CmsgSpace(2*4))
	p.message = unix.Msghdr{Iov: cue, Iovlen: 1, Control: &rights[0], Controllen: uint64(len(rights))}
	p.receive = newCall("", unix.SYS_RECVMSG, socketFD, pin(p, &p.message))
	p.planGauges(newIPC)
	p.planTmp()
	return p
}

// planGauges plans how init tells that a jail is as new. After a packet, a port can stay taken though no process is
// left. A new IPC namespace for each step would take several locks of the whole machine. So init chooses the next id of
// each kind of object, a choice that the first such object uses up, even if the step removes it again.
func (p *plan) planGauges(newIPC systemCall) {
	p.gauges = new([2]gauges)
	now, fresh, fd := &p.gauges[0], &p.gauges[1], uintptr(keptFD-1)
	closeLow := newCall("", unix.SYS_CLOSE_RANGE, socketFD+1, keptFD-1)
	keep := func(path string, flags uintptr) {
		fd++
		p.setting = append(p.setting,
			p.open(path, flags), newCall("", unix.SYS_DUP3, socketFD+1, fd, unix.O_CLOEXEC), closeLow)
	}
	gauge := func(path string, words int) {
		keep(path, unix.O_RDONLY)
		p.setting = append(p.setting, p.gauge(words, unix.SYS_PREAD64, fd))
	}
	keep("/proc/loadavg", unix.O_RDONLY)
	p.count = []systemCall{newCall("", unix.SYS_PREAD64, fd, pin(p, &p.turn.loadavg), uintptr(len(p.turn.loadavg)))}
	keep("/proc/sys/kernel/ns_last_pid", unix.O_WRONLY)
	p.tidying = []systemCall{closeLow, newCall("", unix.SYS_PWRITE64, fd, p.text("1"), 1)} // every step is process 2
	gauge("/proc/net/dev", 128)
	gauge("/proc/net/sockstat", 2) // "sockets: used 0". One in flight outlives its step, and can hold files and locks
	if !kernelIsAtLeast(5, 19) {   // only root could choose ids
		p.tidying = append(p.tidying, newIPC)
		return
	}
	for _, kind := range []string{"msg", "sem", "shm"} {
		const distantID = 1 << 30 // the following ones start at 0
		path := "/proc/sys/kernel/" + kind + "_next_id"
		p.setting = append(p.setting, p.set(path, distantID)...)
		gauge(path, 1)
	}
	stat := func(into *unix.Stat_t) systemCall {
		return newCall("", unix.SYS_NEWFSTATAT, 0, p.text(queuesDir), pin(p, into))
	}
	p.setting = append(p.setting, p.mount("mqueue", queuesDir, 0, ""), stat(&fresh.queues))
	p.count = append(p.count, stat(&now.queues))
}

// gauge plans a call that fills so many words after each step, and returns the one that tells what they should hold.
func (p *plan) gauge(words int, number, subject uintptr) systemCall {
	at := p.gauged
	p.gauged += words
	fill := func(g *gauges) systemCall {
		return newCall("examine a jail", number, subject, pin(p, &g.texts[at:p.gauged][0]), uintptr(8*words))
	}
	p.count = append(p.count, fill(&p.gauges[0]))
	return fill(&p.gauges[1])
}

// planTmp resets what else a step can change of /tmp, since an unmount would wait for every processor.
func (p *plan) planTmp() {
	const fd, path = socketFD + 1, stepRoot + "/tmp"
	tmp := p.text(path)
	p.count = slices.Insert(p.count, 0, newCall("", unix.SYS_STATFS, tmp, pin(p, &p.tmp.space)))
	p.tmp.mount = []systemCall{p.mount("tmpfs", path, 0, tmpfsOptions()), p.gauge(16, unix.SYS_LISTXATTR, tmp)}
	p.tmp.unmount = p.unmount(path)
	clearFlags := newCall("", unix.SYS_IOCTL, fd, unix.FS_IOC_SETFLAGS, pin(p, new(int64)))
	clearFlags.harmless = unix.ENOTTY // it has none before Linux 6.0
	p.tidying = append(p.tidying, newCall("", unix.SYS_FCHMODAT, 0, tmp, unix.S_ISVTX|0o777), p.open(path, unix.O_RDONLY),
		clearFlags, newCall("", unix.SYS_UTIMENSAT, fd), newCall("", unix.SYS_CLOSE, fd))
}

// planTurn plans a step's main process, and what init does around that. The plan must be unpinned even after an error.
func (s *supervisor) planTurn(c *jail, r *request, filter stepFilter) (p *plan, t turn, err error) {
	p = newPlan(unix.CLONE_VFORK)
	t.main = p.process
	if c.root != r.Root {
		if c.root != "" {
			t.before = append(t.before, p.unmount(stepRoot))
		}
		t.before = slices.Concat(t.before, p.mountRoot(r.Root, s.live, s.Guarded), c.tmp.mount)
	} else if c.bound != 0 && c.bound != r.Upper {
		t.before = append(t.before, p.unmount(stepRoot+WorkingDirectory))
	}
	if c.root != r.Root || c.bound == 0 || c.bound != r.Upper {
		t.before = append(t.before, p.mountBuild(r, s.Guarded))
	}
	if c.bound = r.Upper; c.bound == 0 && len(r.Places) == 0 {
		t.after = append(t.after, p.unmount(stepRoot+WorkingDirectory))
	} else if c.bound == 0 { // it goes with the scene, since each unmount interrupts every processor
		t.after = append(t.after, newCall("move the step's files into its scene", unix.SYS_MOUNT,
			p.text(stepRoot+WorkingDirectory), p.text(sceneRoot+"/proc"), 0, unix.MS_MOVE))
	}
	if len(r.Places) > 0 {
		t.after = append(t.after, p.unmount(sceneRoot))
	}
	if r.OnDisk {
		t.before = append(t.before, p.bind(spaceDir+tmpName, stepRoot+"/tmp"))
		t.after = append(t.after, c.tmp.unmount)
	}
	if c.cgroup != "" {
		t.before = append(t.before, p.open(string(c.cgroup), unix.O_PATH))
		p.clone.flags, p.clone.cgroup = p.clone.flags|unix.CLONE_INTO_CGROUP, spareFD
		p.add(newCall("close the cgroup", unix.SYS_CLOSE, spareFD))
	}
	if len(r.Places) > 0 {
		err = p.buildScene(r, s.Guarded)
	}
	if r.Apart {
		p.spareProcessor(c.pid)
	}
	if filter.hasSentinel {
		t.sentinel, filter = p.planSentinel(c, filter), stepFilter{}
	}
	p.planMain(r, filter, s.Guarded)
	return p, t, err
}

// planMain plans the way from a jail's init to a step's program.
func (p *plan) planMain(r *request, filter stepFilter, guarded bool) {
	if guarded {
		p.add(p.open(usersPath, unix.O_RDONLY))
	}
	// Leaving a chroot takes a capability, and the kernel gives no user namespace to a process in one.
	p.add(newCall("enter the root", unix.SYS_CHROOT, p.text(r.top())))
	p.add(newCall("leave the supervisor's root", unix.SYS_CHDIR, p.text("/")))
	if guarded {
		p.becomeStepUser()
	}
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	// This comes before a path of the step's choice, which might lead through init's /proc/1/root.
	p.add(newCall("drop capabilities", unix.SYS_CAPSET, pin(p, header), pin(p, new([2]unix.CapUserData))))
	p.add(p.submitToTracer(filter, spareFD)...)
	enter := newCall("enter "+strconv.Quote(r.Dir), unix.SYS_CHDIR, p.text(r.Dir))
	enter.ownFault = r.Dir != WorkingDirectory || len(r.Places) > 0
	p.add(enter, newCall("close the supervisor's socket", unix.SYS_CLOSE, socketFD))
	p.add(p.open("/dev/null", unix.O_RDONLY)) // also for a console, since a tracer's Log awaits this call
	if r.Console {
		control := newCall("take the terminal", unix.SYS_IOCTL, 0, unix.TIOCSCTTY, 0)
		control.harmless = unix.ENOTTY
		p.add(newCall("read from the console", unix.SYS_DUP3, 1, 0),
			newCall("start a session", unix.SYS_SETSID), control)
	} else {
		p.add(newCall("leave the supervisor's process group", unix.SYS_SETPGID, 0, 0))
	}
	p.add(newCall("unblock signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, pin(p, new(uint64)), 0, 8))
	if r.Lowered {
		p.add(newCall("take the lowest priority", unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, lowestPriority))
	} else if r.Nice > 0 {
		p.add(newCall("lower the priority", unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uintptr(niceness()+r.Nice)))
	}
	argv, env := p.list(r.Argv), p.list(r.Env)
	for _, path := range searchPath(r.Argv[0], r.Env) {
		p.programs = append(p.programs, newCall("", unix.SYS_EXECVE, p.text(path), argv, env))
	}
}

// niceness is the supervisor's, which it has from its builder.
var niceness = sync.OnceValue(func() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // it cannot fail for the caller itself
	return 20 - priority
})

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
	p := new(plan)
	p.process = p.newProcess(flags)
	return p
}

func (p *plan) newProcess(flags uint64) *process {
	const callerFrame = 64 // room above the first frame for its argument
	made := new(process)
	stack := (pin(p, &made.stack) + 15) &^ 15
	made.clone = cloneArgs{
		flags:      unix.CLONE_VM | flags,
		pidfd:      uint64(pin(p, &made.pidfd)),
		exitSignal: uint64(unix.SIGCHLD),
		stack:      uint64(stack),
		stackSize:  uint64(len(made.stack) - callerFrame),
	}
	return made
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
		name, p.text(path), name, flags|unix.MS_NOSUID|unix.MS_NODEV, p.text(options))
}

func (p *plan) bind(source, path string) systemCall {
	return newCall("bind "+path, unix.SYS_MOUNT, p.text(source), p.text(path), 0, unix.MS_BIND|unix.MS_REC)
}

func (p *plan) unmount(path string) systemCall {
	return newCall("unmount "+path, unix.SYS_UMOUNT2, p.text(path), unix.MNT_DETACH)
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
