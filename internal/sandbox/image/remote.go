package image

// inotify hears only of what this kernel does. So on a file system that something else may
// write, the times of all files are compared whenever somebody asks whether the image still holds.

import (
	"slices"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// localTypes are the file systems that only this kernel writes. ext2 and ext3 have the number of ext4.
var localTypes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
	unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC,
}

// remoteRoots returns those of the paths, and of the mounts below them, that are on another file system than a local one.
func remoteRoots(paths []string) ([]string, error) {
	mounts, err := readMounts()
	roots := slices.Clone(paths)
	for _, m := range mounts {
		if slices.ContainsFunc(paths, func(path string) bool { return within(m.point, path) }) {
			roots = append(roots, m.point)
		}
	}
	slices.Sort(roots)
	return slices.DeleteFunc(slices.Compact(roots), func(path string) bool {
		var disk unix.Statfs_t
		return unix.Statfs(path, &disk) != nil || slices.Contains(localTypes, uint32(disk.Type)) // what cannot be reached shows steps nothing
	}), err
}
