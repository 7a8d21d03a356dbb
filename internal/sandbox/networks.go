package sandbox

import (
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// networks lends network namespaces, each to one step at a time, because they
// are slow to make and to destroy. With no device up, one keeps nothing once
// its step's sockets are closed.
type networks struct {
	mutex sync.Mutex
	free  []int
}

// take returns the descriptor of a namespace that no step uses.
func (n *networks) take() (int, error) {
	n.mutex.Lock()
	if last := len(n.free) - 1; last >= 0 {
		fd := n.free[last]
		n.free = n.free[:last]
		n.mutex.Unlock()
		return fd, nil
	}
	n.mutex.Unlock()

	// The thread stays in the new namespace. The supervisor makes no sockets, so that is harmless.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return 0, fmt.Errorf("create a network namespace: %w", err)
	}
	return unix.Open("/proc/thread-self/ns/net", unix.O_CLOEXEC, 0)
}

func (n *networks) giveBack(fd int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.free = append(n.free, fd)
}
