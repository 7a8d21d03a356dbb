package blobs

import "golang.org/x/sys/unix"

// Flags returns what chattr has set on a directory, or zero on a file system without such flags.
func Flags(dir string) (flags uint32) {
	const indexed = 0x1000 // FS_INDEX_FL, which ext4 itself sets on a directory of several blocks
	withDirectory(dir, func(fd int) { flags, _ = unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS) })
	return flags &^ indexed
}

// SpreadChildren asks ext4 to put dir's subdirectories in different block groups.
// Without a journal, it searches past every inode of the group that was freed
// lately each time that it creates one. Other file systems refuse the hint.
func SpreadChildren(dir string) {
	const topDirectory = 0x20000 // FS_TOPDIR_FL
	addFlag(dir, topDirectory)
}

// FreezeAccessTimes asks that reading move no time of what is later made below dir, and reports whether the file system agreed.
func FreezeAccessTimes(dir string) bool {
	const noAccessTime = 0x80 // FS_NOATIME_FL
	return addFlag(dir, noAccessTime)
}

// ClearInheritedFlags takes from an empty directory the flags that steps would notice, such as that for names in any case.
func ClearInheritedFlags(dir string) (err error) {
	const noticed = 0x40000000 | 0x40 | 0x8 | 0x10000 // FS_CASEFOLD_FL, FS_NODUMP_FL, FS_SYNC_FL, FS_DIRSYNC_FL
	if flags := Flags(dir); flags&noticed != 0 {
		withDirectory(dir, func(fd int) { err = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags&^noticed)) })
	}
	return wrap("clear the flags of", dir, err)
}

func addFlag(dir string, flag uint32) (added bool) {
	flags := Flags(dir) | flag
	withDirectory(dir, func(fd int) { added = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags)) == nil })
	return added
}

func withDirectory(dir string, use func(fd int)) {
	if fd, err := unix.Open(dir, unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
		use(fd)
		_ = unix.Close(fd)
	}
}
