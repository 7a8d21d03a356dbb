package cluster

import (
	"context"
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
	ctx, cancel := context.WithTimeoutCause(context.Background(), lockPatience, fmt.Errorf("%s is %w", path, ErrDirInUse))
	defer cancel()
	if err := Lock(ctx, dir, func() {}); err != nil {
		return nil, err
	}
	return dir, nil
}

// Lock locks a file until it is closed. If another holds the lock, it calls waiting, and waits until ctx ends.
// After an error it has closed the file, or soon will.
func Lock(ctx context.Context, file *os.File, waiting func()) error {
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		waiting()
		result := make(chan error, 1)
		go func() { result <- syscall.Flock(int(file.Fd()), syscall.LOCK_EX) }()
		select {
		case err = <-result:
		case <-ctx.Done():
			go func() { _, _ = <-result, file.Close() }() // nothing can end a flock that waits
			return context.Cause(ctx)
		}
	}
	if err != nil {
		return errors.Join(fmt.Errorf("locking %s: %w", file.Name(), err), file.Close())
	}
	return nil
}
