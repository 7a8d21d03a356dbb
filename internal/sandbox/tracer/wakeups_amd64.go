package tracer

import (
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// For a child's SIGCHLD the kernel wakes the thread that started the child, and no other, unless that thread blocks
// the signal, is stopped, or has another signal to take (complete_signal and wants_signal in kernel/signal.c).
// If that thread takes the signal itself, each of those exceptions shows in how it comes to do so.

// wakeUps follows the threads under one shield.
type wakeUps struct {
	starters map[string]int // threads, by the id that a child of theirs has in the step
	stacks   map[int]uint64 // each thread's at its last stop, unless it went on into a handler
}

func newWakeUps() wakeUps { return wakeUps{map[string]int{}, map[int]uint64{}} }

// noteStop reports whether a stop is for a signal that has woken no other thread.
func (w wakeUps) noteStop(thread int, status unix.WaitStatus) (alone bool) {
	last, known := w.stacks[thread]
	delete(w.stacks, thread)
	var now unix.PtraceRegs
	event, signal := status>>16, pendingSignal(status)
	if event == unix.PTRACE_EVENT_EXEC || event == unix.PTRACE_EVENT_EXIT || unix.PtraceGetRegs(thread, &now) != nil ||
		signal != 0 && hasSignal(thread, "SigCgt", signal) {
		return false
	}
	w.stacks[thread] = now.Rsp
	if event == unix.PTRACE_EVENT_FORK || event == unix.PTRACE_EVENT_VFORK {
		if child, err := unix.PtraceGetEventMsg(thread); err == nil {
			w.starters[readProc(int(child), "status").last("NSpid")] = thread
		}
	}
	if signal != unix.SIGCHLD || w.takeStarter(thread) != thread {
		return false
	}
	// A signal that came during the last stop is taken before the thread's next instruction.
	waiting, err := strconv.ParseUint(readProc(thread, "status").last("ShdPnd"), 16, 64)
	return known && last != now.Rsp && !mayUnblock(&now) && err == nil && waiting == 0
}

// takeStarter returns the thread that started the child whose SIGCHLD a thread is stopped for, or zero.
func (w wakeUps) takeStarter(thread int) int {
	var info struct { // a siginfo_t
		_, _, code, _, pid int32
		_                  [108]byte
	}
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(thread), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	if errno != 0 || info.code <= 0 { // a process sent it
		return 0
	}
	child := strconv.Itoa(int(info.pid))
	defer delete(w.starters, child)
	return w.starters[child]
}

// mayUnblock reports whether a thread is at the end of a call that changes which signals it blocks.
func mayUnblock(r *unix.PtraceRegs) bool {
	switch r.Orig_rax {
	case unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGSUSPEND, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_PPOLL, unix.SYS_PSELECT6,
		unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_IO_PGETEVENTS:
		return true
	}
	return r.Cs == narrowSegment // whose calls have other numbers
}
