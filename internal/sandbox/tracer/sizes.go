package tracer

import "golang.org/x/sys/unix"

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
	// While a file is being written, the two may differ for no link's sake.
	return err == nil && kept != uint32(before.Size) && (before.Nlink > 1 || unix.Fstat(fd, &after) == nil && after.Size == before.Size)
}
