package tracer

import (
	"time"

	"golang.org/x/sys/unix"
)

// renewalPatience bounds the wait for a file's lock. A splice holds that while it waits for a pipe, whose writer may wait for the tracer.
const renewalPatience = 5 * time.Second

// hasStaleSize reports whether copy_file_range would be wrong about a file's size. An overlay keeps one for an input
// and another for a hard link that the step makes to it. FIONREAD tells the low half of that, and stat the true one.
func hasStaleSize(path string) bool {
	var before, after unix.Stat_t
	if unix.Stat(path, &before) != nil || before.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	var disk unix.Statfs_t
	if unix.Statfs(path, &disk) != nil || disk.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return false
	}
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return before.Nlink > 1
	}
	defer unix.Close(fd)
	kept, err := unix.IoctlGetUint32(fd, unix.TIOCINQ) // which is FIONREAD
	if err != nil || kept == uint32(before.Size) {
		return false
	}
	renewSize(path)
	if kept, err = unix.IoctlGetUint32(fd, unix.TIOCINQ); err != nil || unix.Fstat(fd, &after) != nil {
		return true
	}
	if grown := after.Size - before.Size; grown >= 0 {
		return int64(kept-uint32(before.Size)) > grown
	}
	return before.Nlink > 1 && kept != uint32(after.Size) // it is being cut, so the two may differ for no link's sake
}

// renewSize has an overlay wait for a write that is under way, and then take over the true size. It does both
// when asked to remove an attribute, even one that no file can have.
func renewSize(path string) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = unix.Removexattr(path, "system.quarry")
	}()
	select {
	case <-done:
	case <-time.After(renewalPatience):
	}
}
