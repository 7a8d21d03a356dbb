package tracer

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An escort has every thread of a step under ptrace, since only a parent or a tracer learns how a process ended.
// They stop for signals, forks and execs. It also does the work of a shield.
type escort struct {
	Step
	main   int           // the step's first process
	thread int           // the tracer
	ended  chan struct{} // closed when no thread of the step is under it
	cut    transfers

	mutex   sync.Mutex
	tasks   map[int]int  // the threads, each with its id in the step if that has been looked up. Some may be gone
	leaving map[int]bool // those that a debugger waits for, and whether each has been asked to stop
	doomed  map[target]bool
	conduct Conduct
}

// CanEscort reports whether steps can have one here. The caller must be under no_new_privs.
func CanEscort() bool {
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); !canMend || string(scope) == "3\n" {
		return false
	}
	var errno unix.Errno
	onDoomedThread(func() { // a process can have only one listener, and some containers give it theirs
		var listener uintptr
		program := unix.SockFprog{Len: 1, Filter: &allow}
		listener, _, errno = unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
		if errno == 0 {
			_ = unix.Close(int(listener))
		}
	})
	return errno == 0
}

// examineFilter ends a step that asks for a listener of its own, which the escort's is in the way of. An observed step can never have one.
func (t *trace) examineFilter() {
	if e := t.escort; !e.Observed && uint32(t.argument(1)) == unix.SECCOMP_SET_MODE_FILTER && t.argument(2)&unix.SECCOMP_FILTER_FLAG_NEW_LISTENER != 0 {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.conduct.Hindered = true
		_ = unix.Kill(e.main, unix.SIGKILL) // it may have ended
	}
}

// begin takes main, which is held, and all that it will start. It does nothing if someone is debugging the builder.
func (e *escort) begin(main int) {
	e.main, e.ended = main, make(chan struct{})
	seized := make(chan struct{})
	go func() {
		defer close(e.ended)
		runtime.LockOSThread() // a tracer is a thread
		defer runtime.UnlockOSThread()
		e.thread = unix.Gettid()
		ok := seize(main)
		if ok {
			e.tasks[main] = 0
		}
		for close(seized); ok; {
			ok = e.serve()
		}
	}()
	<-seized
}

// end waits for the last of the step's threads.
func (e *escort) end() Conduct {
	if e.ended != nil {
		<-e.ended
	}
	return e.conduct
}

func (e *escort) has(thread int) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, found := e.tasks[thread]
	return found
}

// A signalInfo is the kernel's siginfo_t, as for a child or for a signal that a process sent.
type signalInfo struct {
	_, _, code, _   int32
	pid, _, outcome int32
	_               [100]byte
}

// serve deals with one event, and reports whether there may be more.
func (e *escort) serve() bool {
	// These options match all that this thread traces, and no child of the caller that ends with SIGCHLD. The dead stay in /proc.
	const options = unix.WEXITED | unix.WCLONE | unix.WNOTHREAD | unix.WNOWAIT
	const killed, trapped = 2, 4 // CLD_KILLED and CLD_TRAPPED
	var event signalInfo
	err := unix.Waitid(unix.P_ALL, 0, (*unix.Siginfo)(unsafe.Pointer(&event)), options, nil)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case err == nil && event.code == trapped:
		e.resume(int(event.pid), unix.WaitStatus(event.outcome<<8|0x7f))
	case err == nil:
		e.bury(int(event.pid), event.code == killed && unix.Signal(event.outcome) == unix.SIGKILL)
	}
	e.stopLeavers()
	return err == nil || err == unix.EINTR
}

func (e *escort) resume(thread int, status unix.WaitStatus) {
	if _, known := e.tasks[thread]; !known { // it may stop before its parent does
		e.tasks[thread] = 0
	}
	signal := pendingSignal(status)
	if signal != 0 {
		e.noteSignal(thread, signal)
	} else if event := status >> 16; event == unix.PTRACE_EVENT_FORK || event == unix.PTRACE_EVENT_VFORK || event == unix.PTRACE_EVENT_CLONE {
		if child, err := unix.PtraceGetEventMsg(thread); err == nil {
			e.tasks[int(child)] = 0
		}
	}
	// Only the open of a named pipe waits by itself, and a request to end should get through to that.
	held := func(c *call) bool { return e.holds(c) && (c.form != opening || !slices.Contains(unshielded, signal)) }
	if _, leaves := e.leaving[thread]; e.cut.resume(thread, status, held, leaves) {
		delete(e.tasks, thread)
	}
}

// bury hands a dead thread to its parent.
func (e *escort) bury(thread int, killed bool) {
	if killed && unix.Kill(e.main, 0) == nil { // once main has gone, init kills the rest
		e.noteKill(thread)
	}
	delete(e.tasks, thread)
	delete(e.cut, thread)
	if thread == e.main { // so this is the last time to tell who was killed already
		for other := range e.tasks {
			if wasKilled(other) && readProc(other, "status").number("TracerPid") == e.thread {
				e.noteKill(other)
			}
		}
	}
	_, _ = unix.Wait4(thread, nil, unix.WALL|unix.WNOHANG|unix.WNOTHREAD, nil)
}
