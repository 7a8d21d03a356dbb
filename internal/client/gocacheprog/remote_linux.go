package gocacheprog

import (
	"slices"

	"golang.org/x/sys/unix"
)

var remoteSystems = []uint32{
	unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC, unix.AFS_FS_MAGIC,
	unix.V9FS_MAGIC, unix.FUSE_SUPER_MAGIC,
}

// isRemote reports whether another machine may date the files of a directory.
func isRemote(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && slices.Contains(remoteSystems, uint32(system.Type))
}

func isOverlay(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && system.Type == unix.OVERLAYFS_SUPER_MAGIC
}
