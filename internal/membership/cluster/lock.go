package cluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// ErrDirInUse means that another process holds a directory's lock.
var ErrDirInUse = errors.New("in use by another process")

// lockPatience covers the time that a process which was just killed takes to die.
const lockPatience = 2 * time.Second

// LockDir creates a directory if need be, and locks it until the returned file is
// closed or the process dies. The lock is on the directory itself, so it leaves
// nothing inside, and emptying the directory does not break it.
func LockDir(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockPatience); ; time.Sleep(5 * time.Millisecond) {
		err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		switch {
		case err == nil:
			return dir, nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return nil, errors.Join(fmt.Errorf("locking %s: %w", path, err), dir.Close())
		case time.Now().After(deadline):
			return nil, errors.Join(fmt.Errorf("%s is %w", path, ErrDirInUse), dir.Close())
		}
	}
}
