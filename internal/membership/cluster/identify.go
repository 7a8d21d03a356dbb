//go:build linux && !portable

package cluster

import (
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Identify returns what differs between a file and any copy of it, or "" if it cannot tell. A copy may be given a freed
// inode, but not its time of birth. File systems that keep no such time often make up their inodes too, so there it says nothing.
func Identify(path string) string {
	info, known := inspect(path)
	if !known {
		return ""
	}
	return fmt.Sprintf("inode %d, born %d.%09d", info.Ino, info.Btime.Sec, info.Btime.Nsec)
}

// LinkedIn reports whether a file that was made in its directory is now in a copy of that, as 'cp -al' makes:
// it has another name, and is older than the directory. Identify cannot tell such a copy.
func LinkedIn(path string) bool {
	file, fileKnown := inspect(path)
	dir, dirKnown := inspect(filepath.Dir(path))
	born := func(info unix.Statx_t) time.Time { return time.Unix(info.Btime.Sec, int64(info.Btime.Nsec)) }
	return fileKnown && dirKnown && file.Nlink > 1 && born(file).Before(born(dir))
}

func inspect(path string) (info unix.Statx_t, known bool) {
	const wanted = unix.STATX_INO | unix.STATX_BTIME
	err := unix.Statx(unix.AT_FDCWD, path, 0, wanted|unix.STATX_NLINK, &info)
	return info, err == nil && info.Mask&wanted == wanted
}
