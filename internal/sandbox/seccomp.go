package sandbox

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// unconfinedCalls reach what the namespaces do not divide. They fail as on a
// kernel built without them.
var unconfinedCalls = []uint32{
	unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY, unix.SYS_KEYCTL, // all steps have one user, and so its keyrings
	unix.SYS_SYSLOG,         // the kernel's log
	unix.SYS_IO_URING_SETUP, // it makes sockets unseen by the filter
}

// moveExtents is EXT4_IOC_MOVE_EXT, which changes a file's bytes and none of its times.
const moveExtents = 0xc028660f

// ErrUnreservable is the error of an fallocate of more than Limits.DiskBytes.
const ErrUnreservable = tracer.ErrUnreservable

const number, architecture, firstArgument, secondArgument, fourthArgument = 0, 4, 16, 24, 40 // offsets in struct seccomp_data

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func answer(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}

func jump(test uint16, value uint32, ifSo, ifNot uint8) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_JMP | test | unix.BPF_K, K: value, Jt: ifSo, Jf: ifNot}
}

// The next three are parts of a filter. Each call that they do not answer goes on to what follows them.

// onReservation answers an fallocate of more than so many bytes.
func onReservation(bytes int64, action uint32) []unix.SockFilter {
	high, low := uint32(bytes>>32), uint32(bytes)
	return []unix.SockFilter{
		load(number), jump(unix.BPF_JEQ, unix.SYS_FALLOCATE, 0, 8),
		load(secondArgument), jump(unix.BPF_JSET, unix.FALLOC_FL_PUNCH_HOLE, 6, 0),
		load(fourthArgument + 4), jump(unix.BPF_JGT, high, 3, 0), jump(unix.BPF_JEQ, high, 0, 3),
		load(fourthArgument), jump(unix.BPF_JGT, low, 0, 1),
		answer(action),
	}
}

// holdListeners holds a request for a listener, of which a process can have only one.
var holdListeners = []unix.SockFilter{
	load(number), jump(unix.BPF_JEQ, unix.SYS_SECCOMP, 0, 3),
	load(secondArgument), jump(unix.BPF_JSET, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, 0, 1),
	answer(unix.SECCOMP_RET_USER_NOTIF),
}

// hold holds each call of one kind.
func hold(call uint32) []unix.SockFilter {
	return []unix.SockFilter{load(number), jump(unix.BPF_JEQ, call, 0, 1), answer(unix.SECCOMP_RET_USER_NOTIF)}
}

// restrictSystemCalls puts this process and all that it starts under
// no_new_privs and a seccomp filter. Inheriting them costs a step nothing.
func restrictSystemCalls() error {
	const x32Calls = 1 << 30
	// These two guard the one instruction after them.
	when := func(test uint16, value uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | test | unix.BPF_K, K: value, Jf: 1}
	}
	unless := func(value uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jt: 1}
	}
	absent, allow := answer(unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSYS)), answer(unix.SECCOMP_RET_ALLOW)

	filter := []unix.SockFilter{
		load(architecture), unless(nativeArchitecture), answer(unix.SECCOMP_RET_KILL_PROCESS),
		load(number), when(unix.BPF_JGE, x32Calls), absent,
	}
	for _, call := range unconfinedCalls {
		filter = append(filter, when(unix.BPF_JEQ, call), absent)
	}
	// Only a privileged builder could drop its other groups. So steps are told of none: this "error" is a count of zero.
	filter = append(filter, when(unix.BPF_JEQ, unix.SYS_GETGROUPS), answer(unix.SECCOMP_RET_ERRNO))
	refuse := func(call, argument, value uint32, errno unix.Errno) {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 4},
			load(argument), when(unix.BPF_JEQ, value), answer(unix.SECCOMP_RET_ERRNO|uint32(errno)), allow)
	}
	refuse(unix.SYS_SOCKET, firstArgument, unix.AF_VSOCK, unix.EAFNOSUPPORT) // a virtual machine's way to its host ignores namespaces
	refuse(unix.SYS_PRLIMIT64, firstArgument, 1, unix.EPERM)                 // a limit on its CPU time would kill init
	refuse(unix.SYS_IOCTL, secondArgument, moveExtents, unix.ENOTTY)
	filter = append(filter, allow)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	// TSYNC gives every thread both. Without SPEC_ALLOW, older kernels slow all filtered programs.
	const flags = unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return fmt.Errorf("install the seccomp filter: %w", errno)
	}
	return nil
}
