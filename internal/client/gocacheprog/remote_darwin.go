package gocacheprog

import "golang.org/x/sys/unix"

// isRemote reports whether another machine may date the files of a directory.
func isRemote(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && system.Flags&unix.MNT_LOCAL == 0
}

func isOverlay(string) bool { return false }
