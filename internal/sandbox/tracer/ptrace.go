package tracer

import "golang.org/x/sys/unix"

// The kernel's ERESTARTSYS, ERESTARTNOINTR and ERESTARTNOHAND.
const restartIfAsked, restartAlways, restartIfUnhandled = 512, 513, 514

// callStop is the signal of a stop at the start or the end of a system call.
const callStop = unix.SIGTRAP | 0x80

func seize(thread int) bool {
	const forks = unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK
	return ptrace(unix.PTRACE_SEIZE, thread, forks|unix.PTRACE_O_TRACEEXEC|unix.PTRACE_O_TRACEEXIT|unix.PTRACE_O_TRACESYSGOOD)
}

// pendingSignal returns the signal that a stopped thread is about to take, or zero.
func pendingSignal(status unix.WaitStatus) unix.Signal {
	if status>>16 != 0 || status.StopSignal() == callStop {
		return 0
	}
	return status.StopSignal()
}

// resume ends a stop, so that the thread notices neither ptrace nor the calls that are held. It reports whether it has left the thread.
func (ts transfers) resume(thread int, status unix.WaitStatus, held func(*call) bool, leaving bool) (left bool) {
	signal := uintptr(pendingSignal(status))
	if ts.carryOn(thread, status, leaving) {
		ptrace(unix.PTRACE_SYSCALL, thread, signal)
		return false
	}
	if signal != 0 {
		restartCall(thread, held)
	}
	switch {
	case leaving:
		return ptrace(unix.PTRACE_DETACH, thread, signal)
	case status>>16 == unix.PTRACE_EVENT_STOP && status.StopSignal() != unix.SIGTRAP: // it stays stopped until SIGCONT
		ptrace(unix.PTRACE_LISTEN, thread, 0)
	default:
		ptrace(unix.PTRACE_CONT, thread, signal)
	}
	return false
}

// abandon gives each thread its own registers back, before their tracer ends.
func (ts transfers) abandon() {
	for len(ts) > 0 {
		for thread := range ts {
			ptrace(unix.PTRACE_INTERRUPT, thread, 0)
		}
		var status unix.WaitStatus
		switch thread, err := unix.Wait4(-1, &status, unix.WCLONE|unix.WNOTHREAD, nil); {
		case err == unix.EINTR:
		case err != nil:
			return
		case status.Stopped():
			ts.resume(thread, status, isWatched, true)
		default:
			delete(ts, thread)
		}
	}
}

func ptrace(request, thread int, data uintptr) bool {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), 0, data, 0, 0)
	return errno == 0
}
