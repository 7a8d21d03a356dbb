package sandbox

// A cgroup's freezer, and a machine's sleep, end a waiting write as a signal does, although none is sent. So the
// supervisor, which shares its steps' cgroup, has a thread that waits at a pipe for ever, and that nothing else wakes.

import (
	"bytes"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pauseCounter is that thread's status, open.
type pauseCounter int

func newPauseCounter() (pauseCounter, error) {
	var silent [2]int
	if err := unix.Pipe2(silent[:], unix.O_CLOEXEC); err != nil {
		return 0, os.NewSyscallError("pipe", err)
	}
	var status int
	opened := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil)
		if err == nil {
			status, err = unix.Open("/proc/thread-self/status", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		}
		for opened <- err; ; {
			_, _ = unix.Read(silent[0], make([]byte, 1))
		}
	}()
	err := <-opened
	return pauseCounter(status), os.NewSyscallError("watch for pauses", err)
}

// count rises each time that this process is frozen or stopped.
func (p pauseCounter) count() int64 {
	for ; ; time.Sleep(time.Millisecond) {
		var status [8 << 10]byte
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64,
			uintptr(p), uintptr(unsafe.Pointer(&status)), uintptr(len(status)), 0, 0, 0)
		if errno == 0 && bytes.Contains(status[:n], []byte("\nState:\tS")) {
			return field(status[:n], "voluntary_ctxt_switches")
		}
	}
}
