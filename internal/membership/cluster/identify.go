package cluster

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Identify returns what differs between a file and any copy of it, or "" if it cannot tell. A copy may be given a freed
// inode, but not its time of birth. File systems that keep no such time often make up their inodes too, so there it says nothing.
func Identify(path string) string {
	var info unix.Statx_t
	const wanted = unix.STATX_INO | unix.STATX_BTIME
	if err := unix.Statx(unix.AT_FDCWD, path, 0, wanted, &info); err != nil || info.Mask&wanted != wanted {
		return ""
	}
	return fmt.Sprintf("inode %d, born %d.%09d", info.Ino, info.Btime.Sec, info.Btime.Nsec)
}
