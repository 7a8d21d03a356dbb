package tracer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// An fallocate takes its room faster than any watchdog looks, or is refused without taking any, so it leaves
// no sign for those who measure. Hence the filter of every step holds one that is large enough to be refused.

// ErrUnreservable is the error of an fallocate of more than Step.Reservable. Neither a disk nor a step's own ulimit gives that call this one.
const ErrUnreservable = unix.ENOBUFS

// A Conduct is what a step asked for, of which its exit code need not tell.
type Conduct struct {
	// Unmet says that it asked fallocate for more room than the disk had, and Unreservable for more than it may.
	Unmet, Unreservable bool
	// Hindered says that it was ended because it wants a listener of its own, or because its Log does not tell enough.
	Hindered bool
	// Woken says that a signal which it ignores may have cut a transfer short, in a way that the tracer cannot mend.
	Woken bool
}

// CanListen reports whether steps can have a listener here. The caller must be under no_new_privs.
func CanListen() bool {
	var errno unix.Errno
	onDoomedThread(func() { // a process can have only one, and some containers give it theirs
		var listener uintptr
		program := unix.SockFprog{Len: 1, Filter: &allow}
		listener, _, errno = unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
		if errno == 0 {
			_ = unix.Close(int(listener))
		}
	})
	return errno == 0
}

// examineConduct looks at a call that is held for another reason than its paths, and reports whether this is one.
func (t *trace) examineConduct() bool {
	switch {
	case t.now.architecture != nativeArchitecture:
		return false
	case t.now.number == unix.SYS_FALLOCATE:
		t.examineReservation()
	case t.now.number == unix.SYS_SYSINFO && t.step.MemoryBytes > 0:
		t.tellMemory()
	case t.now.number == unix.SYS_SECCOMP:
		t.hinder()
	default:
		return false
	}
	return true
}

func (t *trace) examineReservation() {
	const takesNone = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_COLLAPSE_RANGE | unix.FALLOC_FL_INSERT_RANGE
	if t.argument(2)&takesNone != 0 {
		return
	}
	link, bytes := descriptorOf(int(t.now.thread), t.argument(1)), int64(t.argument(4))
	var file unix.Stat_t
	var disk unix.Statfs_t
	if bytes > t.step.Reservable {
		t.conduct.Unreservable, t.refusal = true, ErrUnreservable
	} else if unix.Stat(link, &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFREG && unix.Statfs(link, &disk) == nil && disk.Blocks > 0 {
		const overhead = 64                                   // a file system needs less than this part for its own records
		bytes -= max(file.Blocks*512-int64(t.argument(3)), 0) // what it may have of that range already
		t.conduct.Unmet = t.conduct.Unmet || bytes+bytes/overhead > int64(disk.Bavail)*disk.Bsize
	}
}
