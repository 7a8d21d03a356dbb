package tracer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Under ptrace even a signal that is ignored, such as SIGCHLD, wakes a thread. A write that waits for
// a pipe then returns what it has done so far, and a program without handlers may never check that.
// So the tracer has the thread make the call again for the rest, and returns the sum.

// transfers holds the threads that are doing so.
type transfers map[int]*transfer

type transfer struct {
	asked   unix.PtraceRegs // at the end of the thread's own call, with the sum so far for its result
	entered bool
}

// carryOn looks at a stop, and reports whether the thread must go on to the start or the end of a call.
// If not, the thread's registers are its own. A tracer that is leaving starts no further call.
func (ts transfers) carryOn(thread int, status unix.WaitStatus, leaving bool) bool {
	t, signal := ts[thread], status.StopSignal()
	delete(ts, thread)
	if status>>16 == unix.PTRACE_EVENT_EXEC || status>>16 == unix.PTRACE_EVENT_EXIT { // at an exec the id may have been another thread's
		return false
	}
	var now unix.PtraceRegs
	if unix.PtraceGetRegs(thread, &now) != nil {
		return false
	}
	continued := status>>16 == unix.PTRACE_EVENT_STOP && signal == unix.SIGTRAP // SIGCONT wakes each thread
	if continued {
		signal = unix.SIGCONT
	}
	more := (status>>16 == 0 || continued) && signal != unix.SIGPIPE && signal != unix.SIGXFSZ // these two tell why it ended
	switch result := int64(now.Rax); {
	case t == nil:
		t = &transfer{asked: now}
	case signal == callStop && !t.entered:
		if t.entered, ts[thread] = true, t; leaving {
			ptrace(unix.PTRACE_INTERRUPT, thread, 0) // so that the call does not wait
		}
		return true
	case signal == callStop:
		t.asked.Rax += uint64(max(result, 0))
		more = result > 0 || result == -restartIfAsked || result == -int64(unix.EINTR)
	}
	if next, short := rest(thread, t.asked); short && more && !leaving && (signal == callStop || !hasSignal(thread, "SigCgt", signal)) {
		next.Rax, next.Orig_rax, next.Rip = next.Orig_rax, ^uint64(0), next.Rip-2 // back to the instruction
		t.entered, ts[thread] = false, t
		return unix.PtraceSetRegs(thread, &next) == nil
	}
	if now != t.asked {
		_ = unix.PtraceSetRegs(thread, &t.asked) // it fails only if the thread has been killed
	}
	return false
}

// endsUnmendable reports whether a stopped thread has just made part or all of a transfer that rest does not know,
// or has left a wait that the kernel does not resume. Repeating that would begin its timeout again.
func endsUnmendable(thread int) bool {
	var r unix.PtraceRegs
	if unix.PtraceGetRegs(thread, &r) != nil {
		return false
	} else if result := int64(r.Rax); result <= 0 {
		return result == -int64(unix.EINTR)
	}
	switch r.Orig_rax {
	case unix.SYS_SPLICE, unix.SYS_VMSPLICE, unix.SYS_TEE, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_SENDMMSG, unix.SYS_PWRITEV2:
		return true
	}
	return false
}

// rest returns the call that does the next part of what one has left, if that would not have ended early by itself.
func rest(thread int, r unix.PtraceRegs) (_ unix.PtraceRegs, short bool) {
	done := r.Rax
	if int64(done) <= 0 || r.Cs == narrowSegment {
		return r, false
	}
	advance := func(address, length *uint64) {
		short, *address, *length = done < *length, *address+done, *length-done
	}
	inParts := func(at, count uint64) {
		parts := make([][2]uint64, min(count, 1024)) // each a struct iovec
		peek(thread, at, parts)
		for _, part := range parts {
			if r.Rsi, r.Rdx = part[0], part[1]; done < r.Rdx {
				advance(&r.Rsi, &r.Rdx)
				return
			}
			done -= r.Rdx
		}
	}
	switch r.Orig_rax {
	case unix.SYS_WRITE, unix.SYS_SENDTO:
		advance(&r.Rsi, &r.Rdx)
	case unix.SYS_WRITEV:
		r.Orig_rax = unix.SYS_WRITE
		inParts(r.Rsi, r.Rdx)
	case unix.SYS_SENDMSG:
		var message [4]uint64 // the start of a struct msghdr
		peek(thread, r.Rsi, message[:])
		r.Orig_rax, r.R10, r.R8, r.R9 = unix.SYS_SENDTO, r.Rdx, 0, 0
		inParts(message[2], message[3])
	case unix.SYS_SENDFILE:
		advance(new(uint64), &r.R10)
	case unix.SYS_COPY_FILE_RANGE:
		advance(new(uint64), &r.R8)
	case unix.SYS_GETRANDOM:
		advance(&r.Rdi, &r.Rsi)
	case unix.SYS_READ:
		const memoryDevices = 1 // such as /dev/zero and /dev/urandom
		var file unix.Stat_t
		if done < r.Rdx && unix.Stat(descriptorOf(thread, r.Rdi), &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFCHR && unix.Major(file.Rdev) == memoryDevices {
			advance(&r.Rsi, &r.Rdx)
		}
	case unix.SYS_RECVFROM:
		if r.R10&(unix.MSG_WAITALL|unix.MSG_PEEK) == unix.MSG_WAITALL && isStream(descriptorOf(thread, r.Rdi)) {
			advance(&r.Rsi, &r.Rdx)
		}
	}
	return r, short
}

func isStream(socket string) bool {
	var name [32]byte
	_, _ = unix.Getxattr(socket, "system.sockprotoname", name[:])
	protocol := unix.ByteSliceToString(name[:])
	return protocol == "UNIX-STREAM" || protocol == "TCP" || protocol == "TCPv6"
}

// peek leaves what it cannot read as it is.
func peek[T any](thread int, at uint64, into []T) {
	size := len(into) * int(unsafe.Sizeof(*new(T)))
	local := unix.Iovec{Base: (*byte)(unsafe.Pointer(unsafe.SliceData(into))), Len: uint64(size)}
	_, _ = unix.ProcessVMReadv(thread, []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(at), Len: size}}, 0)
}
