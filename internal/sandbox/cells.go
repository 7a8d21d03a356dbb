package sandbox

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// A cell is a network and a mount namespace, lent to one step at a time, because
// making and destroying them holds locks of the whole machine. It keeps nothing
// of a step: no network device is up, and init takes away the mounts that it adds.
type cell struct{ network, mounts int }

type cells struct {
	home  int // the supervisor's mount namespace
	mutex sync.Mutex
	free  []cell
}

func openNamespace(kind string) (int, error) {
	fd, err := unix.Open("/proc/thread-self/ns/"+kind, unix.O_CLOEXEC, 0)
	return fd, os.NewSyscallError("open a namespace", err)
}

// take returns a cell that no step uses. Cells are made as they are first needed.
func (c *cells) take() (cell, error) {
	c.mutex.Lock()
	if last := len(c.free) - 1; last >= 0 {
		taken := c.free[last]
		c.free = c.free[:last]
		c.mutex.Unlock()
		return taken, nil
	}
	c.mutex.Unlock()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET | unix.CLONE_NEWNS); err != nil {
		return cell{}, fmt.Errorf("create namespaces: %w", err)
	}
	network, networkErr := openNamespace("net")
	mounts, mountsErr := openNamespace("mnt")
	// The thread may stay in the new network, since the supervisor makes no sockets.
	// But a cell copied from this one's mounts would hold a step's files.
	if err := errors.Join(unix.Setns(c.home, unix.CLONE_NEWNS), unix.Chdir(builderDir)); err != nil {
		panic(fmt.Errorf("leave a mount namespace: %w", err))
	}
	if err := errors.Join(networkErr, mountsErr); err != nil {
		closeDescriptors(network, mounts)
		return cell{}, err
	}
	return cell{network, mounts}, nil
}

// giveBack keeps a clean cell for the next step, and destroys any other.
func (c *cells) giveBack(used cell, clean bool) {
	if !clean {
		closeDescriptors(used.network, used.mounts)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.free = append(c.free, used)
}
