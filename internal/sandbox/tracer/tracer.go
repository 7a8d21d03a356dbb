package tracer

import (
	"cmp"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A View describes a step's file system.
type View struct {
	// Root is the step's root, as /proc spells it in the caller's links to the step's files.
	Root string
	// System is the read-only part of that root.
	System *System
	// Own lists the step's directories that cover System, or are missing from it.
	Own []string
	// Bare says that the step has nothing of System but /dev and /proc.
	Bare bool
	// Handlers says that binfmt_misc may have formats for the step.
	Handlers bool
}

// A Step says how to trace one.
type Step struct {
	View
	// MemoryBytes, if set, is what a held sysinfo tells as the machine's memory.
	MemoryBytes int64
	// InputTime, if set, is the time in seconds by which the tracer knows an input.
	InputTime int64
	// TakesTurns keeps one thread from opening an input while another has it copied up. Conduct.Rewrote then stays unset.
	TakesTurns bool
	// Quiet says that its filter holds few calls. The tracer then waits without a thread.
	Quiet bool
	// Apart says that the tracer has a processor which the step lacks, and must not be drawn to the step's.
	Apart bool
	// Activity, if set, is kept up to date.
	Activity *Activity
	// End kills the step.
	End func()
	// Follow must be set under a LogFilter. It begins the step's Log.
	// Between its first held call and its first exec, the step must make a call that is logged.
	Follow func() Log
}

// A notification is the kernel's struct seccomp_notif.
type notification struct {
	id           uint64
	thread       uint32
	_            uint32
	number       uint32
	architecture uint32
	after        uint64 // the address of the next instruction
	arguments    [6]uint64
}

// A response is the kernel's struct seccomp_notif_resp.
type response struct {
	id    uint64
	_     int64
	errno int32 // negated
	flags uint32
}

// A trace is the state of one call of Trace.
type trace struct {
	View
	listener int
	now      notification // the call that is being held
	glance   Glance       // of that call
	streak   streak
	report   Report
	bytes    int // of the report's paths

	recorded map[Access]bool
	settled  map[string]bool // keys of the look-ups whose repetition tells nothing new
	found    map[string]bool // the report's System
	mark     []byte          // see Forget
	key      []byte
	text     [unix.PathMax]byte // from the step's memory
	target   [unix.PathMax]byte // of a link

	words     []string // see Overhear
	heard     map[string]bool
	heardText []byte // those, each with a zero at its end

	shields    sync.WaitGroup
	drop       chan struct{} // closed to end them
	unshielded bool
	woken      atomic.Bool // see Conduct

	step     Step // zero but for Trace
	activity *Activity
	conduct  Conduct
	refusal  unix.Errno // of the held call, if it must fail
	answered bool       // the tracer has done the held call's work

	name              []byte              // see noteName
	passages, copying map[uint32]*passage // by thread; the second has those that may copy an input up

	log       Log  // or nil
	late      bool // the call being examined is one of its, and long over
	examining sync.Mutex

	watcher func(Access, Use) unix.Errno // nil but for Watch
	told    bool                         // the watcher has been told of the held call
	use     Use                          // of the held call
	stop    int                          // a descriptor, or -1
}

// Trace serves the listener of a Filter until no process is under it, and closes it.
// mustPoll is for kernels before 6.11, which leave a receiver waiting at that point.
//
// Unless the step is Quiet, it keeps a thread and one of GOMAXPROCS busy.
// The caller must be allowed to ptrace the step.
func Trace(listener int, step Step, mustPoll bool) (Report, Conduct, error) {
	t := newTrace(listener, step.View, -1)
	t.step, t.activity = step, cmp.Or(step.Activity, t.activity)
	endLog := t.beginLog()
	_, err := t.serve(mustPoll)
	endLog()
	t.shields.Wait()
	t.conduct.Woken = t.woken.Load()
	return t.report, t.conduct, err
}

// Watch is Trace for processes that run on this machine as they are, under a WatchFilter. It tells
// watcher of each access before that happens, and returns once the descriptor stop can be read.
// What it reports is why it may have missed something, or "". Talking to another machine counts as that,
// and so does what Conduct calls Woken.
// If watcher returns an error, the call fails with that.
func Watch(listener, stop int, watcher func(Access, Use) unix.Errno) (unsure string, _ error) {
	view := View{System: NewSystem(-1), Bare: true, Own: []string{SharedMemory}, Handlers: hasHandlers()}
	t := newTrace(listener, view, stop)
	t.watcher = watcher
	report, err := t.serve(true)
	if t.dropShields(); report.Unsure == "" && t.woken.Load() {
		report.Unsure = "an ignored signal may have cut one of its calls short"
	}
	return report.Unsure, err
}

// Release lets every call that comes to a listener go on unexamined, for as long as it has processes.
func Release(listener int) error {
	t := newTrace(listener, View{}, -1)
	t.unshielded, t.report.Unsure = true, "nobody is watching"
	_, err := t.serve(true)
	return err
}

func newTrace(listener int, view View, stop int) *trace {
	return &trace{
		View: view, listener: listener, stop: stop, streak: streak{moving: map[uint32]bool{}}, drop: make(chan struct{}),
		recorded: map[Access]bool{}, settled: map[string]bool{}, found: map[string]bool{}, activity: new(Activity),
		passages: map[uint32]*passage{}, copying: map[uint32]*passage{},
	}
}

func (t *trace) serve(mustPoll bool) (Report, error) {
	listener := t.listener
	defer t.streak.end()
	await := func() (deserted bool) { return mustPoll && t.deserted(-1) }
	if t.step.Quiet && unix.SetNonblock(listener, true) == nil {
		file := os.NewFile(uintptr(listener), "listener")
		defer file.Close()
		await = func() bool {
			awaitEvent(file)
			return t.deserted(-1)
		}
	} else {
		defer unix.Close(listener)
	}
	defer t.activity.begin(listener)()
	if !t.step.Apart {
		// Step and tracer take turns on one processor, which spares waking another. Kernels before 6.6 refuse.
		_ = unix.IoctlSetInt(listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	}
	for {
		if await() {
			return t.report, nil
		}
		t.now = notification{}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&t.now)))
		switch {
		case errno == 0:
			t.activity.takeCall(t.now.id)
			t.examining.Lock()
			t.catchUp()
			if t.refusal, t.answered = 0, false; !t.examineConduct() {
				t.examine()
				t.takeTurn()
			}
			t.examining.Unlock()
			err := t.release()
			if t.activity.served(); err != nil {
				return Report{}, err
			}
		case errno != unix.ENOENT && errno != unix.EINTR: // ENOENT: the caller has given up, or all have ended
			return Report{}, os.NewSyscallError("receive a step's call", errno)
		case t.deserted(0):
			return t.report, nil
		}
	}
}

// awaitEvent waits in Go's poller, if it can.
func awaitEvent(listener *os.File) {
	raw, _ := listener.SyscallConn() // it fails only for nil
	_ = raw.Read(func(fd uintptr) bool {
		events, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return events != 0
	})
}

// deserted waits for a call, and reports whether instead the last process has ended.
func (t *trace) deserted(milliseconds int) bool {
	fds := []unix.PollFd{{Fd: int32(t.listener), Events: unix.POLLIN}, {Fd: int32(t.stop), Events: unix.POLLIN}}
	poll(fds, milliseconds)
	return fds[0].Revents&unix.POLLHUP != 0 || fds[1].Revents != 0
}

// poll takes a listener first.
func poll(fds []unix.PollFd, milliseconds int) {
	for {
		// POLLERR alone means that a signal met the wait for the listener's lock.
		if _, err := unix.Poll(fds, milliseconds); err != unix.EINTR && fds[0].Revents != unix.POLLERR {
			return
		}
	}
}

// release lets the held call go on.
func (t *trace) release() error {
	answer := response{id: t.now.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if t.refusal != 0 || t.answered {
		answer = response{id: t.now.id, errno: -int32(t.refusal)}
	}
	for {
		switch _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(t.listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer))); errno {
		case 0, unix.ENOENT: // the caller was killed
			return nil
		case unix.EINTR:
		default:
			return os.NewSyscallError("let a step's call go on", errno)
		}
	}
}

// doubt makes the report Unsure, unless the held call will never be made.
func (t *trace) doubt(reason string) {
	if t.report.Unsure == "" && (t.late || t.stillHeld()) {
		t.report.Unsure = reason
	}
}

// stillHeld reports whether the caller is still there, and so was while it was examined.
func (t *trace) stillHeld() bool {
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(t.listener), unix.SECCOMP_IOCTL_NOTIF_ID_VALID,
		uintptr(unsafe.Pointer(&t.now.id)))
	if errno == unix.EINTR {
		return t.stillHeld()
	}
	return errno != unix.ENOENT
}

func (t *trace) record(access Access) {
	if t.watcher != nil {
		t.refusal, t.told = cmp.Or(t.refusal, t.watcher(access, t.use)), true
	} else if !t.recorded[access] {
		t.recorded[access] = true
		t.add(access)
	}
}

// find notes a path of the system that exists.
func (t *trace) find(path string) {
	if t.found[path] || t.watcher != nil {
		return
	}
	if t.bytes += len(path); t.bytes > MaxBytes {
		t.report.Unsure = "it looked at too many paths"
		return
	}
	t.found[path], t.report.System = true, append(t.report.System, path)
}

// add is record for an access that is known to be new.
func (t *trace) add(access Access) {
	if t.bytes += len(access.Path) + len(access.Other); t.bytes > MaxBytes || len(t.report.Accesses) == MaxAccesses {
		t.report.Unsure = "it looked at too many paths"
		return
	}
	t.report.Accesses = append(t.report.Accesses, access)
}
