package sandbox

// A cgroup's freezer, and a machine's sleep, end a waiting write as a signal does, although none is sent. They
// end an epoll_wait too, with EINTR. So the supervisor, which shares its steps' cgroup, always has a thread in one.

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A pauseCounter counts the times that this process was frozen or stopped.
type pauseCounter struct {
	mutex   sync.Mutex
	ask     int // an eventfd
	answers chan int
}

func newPauseCounter() (*pauseCounter, error) {
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &pauseCounter{answers: make(chan int)}
	if p.ask, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if err := unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, p.ask, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	go p.wait(poll)
	return p, nil
}

func (p *pauseCounter) wait(poll int) {
	const forever = ^uintptr(0)
	var event unix.EpollEvent
	var asked [8]byte
	allSignals := ^uint64(0)
	for pauses := 0; ; {
		_, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(poll), uintptr(unsafe.Pointer(&event)), 1, forever, uintptr(unsafe.Pointer(&allSignals)), 8)
		if errno != 0 {
			pauses++
			continue
		}
		_, _ = unix.Read(p.ask, asked[:]) // it is readable
		p.answers <- pauses
	}
}

// count asks the waiting thread, which may not have run since the last pause.
func (p *pauseCounter) count() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = unix.Write(p.ask, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // an eventfd that is zero takes it
	return <-p.answers
}
