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

// editPatience is how long an edit waits for another, whose process may be paused.
const editPatience = time.Minute

// lockToReplace locks the file that has the path, though the last holder may have given that to a new one.
func lockToReplace(path string) (*os.File, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), editPatience, fmt.Errorf("another process is changing %s", path))
	defer cancel()
	for {
		file, err := os.OpenFile(path, os.O_RDWR, 0) // as NFS demands for a lock
		if err != nil {
			file, err = os.Open(path) // a read-only file can be replaced too
		}
		if err != nil {
			return nil, err
		}
		if err := Lock(ctx, file, func() {}); err != nil {
			return nil, err
		}
		held, heldErr := file.Stat()
		named, err := os.Stat(path)
		if err = errors.Join(heldErr, err); err == nil && os.SameFile(held, named) {
			return file, nil
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}
