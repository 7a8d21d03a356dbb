package tracer

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A thread can have only one tracer. So the filter holds each call that would give it
// one, as debuggers and LeakSanitizer make them, until the escort has let that thread go.

// makeWay answers the held call later, if the escort has the thread that it asks for.
func (t *trace) makeWay() {
	e, answer := t.escort, t.answer()
	thread, own := int(t.now.thread), t.argument(1) == unix.PTRACE_TRACEME
	if !own {
		thread = e.find(int(int32(t.argument(2))))
	}
	if !e.has(thread) {
		return
	}
	t.deferred = true
	t.answers.Go(func() {
		e.dismiss(thread, func(stopping bool) bool {
			if !own || !stopping {
				return false
			}
			// A held thread cannot stop. With a stop pending it takes this answer as the order to call again.
			answer.errno, answer.flags = -restartAlways, 0
			return true
		})
		_ = send(t.listener, answer) // serve meets the error too
	})
}

// find returns the thread that has an id in the step, or zero.
func (e *escort) find(id int) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for thread, known := range e.tasks {
		if known == 0 || known == id {
			if e.tasks[thread] = readProc(thread, "status").number("NSpid"); e.tasks[thread] == id && e.traces(thread) {
				return thread
			}
		}
	}
	return 0
}

// traces reports whether a thread is under the escort, and can still stop.
func (e *escort) traces(thread int) bool {
	status := readProc(thread, "status")
	return status.number("TracerPid") == e.thread && status.last("State") != "(zombie)"
}

// dismiss has a thread let go at its next stop. It waits for that, or until enough says so.
func (e *escort) dismiss(thread int, enough func(stopping bool) bool) {
	e.mutex.Lock()
	e.leaving[thread] = false
	e.mutex.Unlock()
	for pause := 50 * time.Microsecond; e.traces(thread); pause = min(2*pause, 10*time.Millisecond) {
		e.mutex.Lock()
		stopping := e.leaving[thread]
		e.mutex.Unlock()
		if enough(stopping) {
			return
		} else if !stopping {
			_ = unix.Tgkill(unix.Getpid(), e.thread, wakeSignal()) // it is lost unless the escort is waiting
		}
		time.Sleep(pause)
	}
}

// stopLeavers is for the escort's own thread, with the mutex held.
func (e *escort) stopLeavers() {
	for thread, stopping := range e.leaving {
		if _, found := e.tasks[thread]; !found || !stopping && !ptrace(unix.PTRACE_INTERRUPT, thread, 0) {
			delete(e.leaving, thread)
		} else {
			e.leaving[thread] = true
		}
	}
}

// wakeSignal returns a signal that does nothing but interrupt a system call. Go handles every signal, but with SA_RESTART.
var wakeSignal = sync.OnceValue(func() unix.Signal {
	const signal = 63
	var action struct{ handler, flags, restorer, mask uint64 }
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, signal, 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0) // neither can fail
	action.flags &^= restartFlag
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, signal, uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
	return signal
})
