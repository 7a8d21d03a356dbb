package blobs

import "golang.org/x/sys/unix"

// Flags returns what chattr has set on a directory, or zero on a file system without such flags.
func Flags(dir string) (flags uint32) {
	withDirectory(dir, func(fd int) { flags, _ = unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS) })
	return flags
}

// SpreadChildren asks ext4 to put dir's subdirectories in different block groups.
// Without a journal, it searches past every inode of the group that was freed
// lately each time that it creates one. Other file systems refuse the hint.
func SpreadChildren(dir string) {
	const topDirectory = 0x20000 // FS_TOPDIR_FL
	flags := Flags(dir) | topDirectory
	withDirectory(dir, func(fd int) { _ = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags)) })
}

func withDirectory(dir string, use func(fd int)) {
	if fd, err := unix.Open(dir, unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
		use(fd)
		_ = unix.Close(fd)
	}
}
