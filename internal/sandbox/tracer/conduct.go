package tracer

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrUnreservable is the error of a held fallocate. A filter holds one that a volume might refuse without a trace.
// Neither a disk nor a step's own ulimit gives that call this error.
const ErrUnreservable = unix.ENOBUFS

// A Conduct is what a step asked for, of which its exit code need not tell.
type Conduct struct {
	// Unreservable says that it met ErrUnreservable.
	Unreservable bool
	// Hindered says that it was ended because it wants a listener of its own, or because its Log does not tell enough.
	Hindered bool
	// Woken says that a signal which it ignores may have cut a transfer short, in a way that the tracer cannot mend.
	Woken bool
	// Rewrote says that it set about changing an input's bytes or time in place.
	Rewrote bool
	// Terminal says that it may have looked for a new pseudo-terminal.
	Terminal bool
	// Sent are the signals that its held calls asked for. See HoldSenders.
	Sent Signals
	// Victims is the most processes that those calls can have ended.
	Victims Toll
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
		t.conduct.Unreservable, t.refusal = true, ErrUnreservable
	case t.now.number == unix.SYS_SYSINFO && t.step.MemoryBytes > 0:
		t.tellMemory()
	case t.now.number == unix.SYS_SECCOMP:
		t.hinder()
	case t.isRecall():
		t.answerRecall()
	default:
		t.noteSender()
		return false
	}
	return true
}

// noteRewrite looks at the file that the held call would change. If that cannot be found, the call changes none.
func (t *trace) noteRewrite(c *call) {
	if t.step.InputTime == 0 || t.step.TakesTurns || t.conduct.Rewrote || t.argument(c.path) == 0 {
		return
	}
	if target, ok := t.locate(c.dir, c.path, true); ok {
		_, t.conduct.Rewrote = t.inputAt(target.Path)
	}
}

type inode struct{ device, number uint64 }

// inputAt reports whether a path of the step's leads to an input that has not been written to.
func (t *trace) inputAt(path string) (_ inode, is bool) {
	root, err := unix.Open(t.caller()+"/root", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return inode{}, false
	}
	defer unix.Close(root)
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	file, err := unix.Openat2(root, path, &how)
	for err == unix.EAGAIN { // something on the machine was renamed meanwhile
		file, err = unix.Openat2(root, path, &how)
	}
	if err != nil {
		return inode{}, false
	}
	defer unix.Close(file)
	var stat unix.Stat_t
	var system unix.Statfs_t
	is = unix.Fstat(file, &stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFREG && stat.Mtim.Sec == t.step.InputTime &&
		unix.Fstatfs(file, &system) == nil && system.Type == unix.OVERLAYFS_SUPER_MAGIC
	return inode{stat.Dev, stat.Ino}, is
}
