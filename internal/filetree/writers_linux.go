//go:build !portable

package filetree

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// hasWriter reports whether a process is known to have a file at or below name open for writing, or mapped so.
// The kernel tells that by refusing a lease, but only to the file's owner.
func hasWriter(root *os.Root, name string) (found bool) {
	if info, err := root.Lstat(name); err != nil || info.Mode().Type() == fs.ModeSymlink { // which the walk would follow
		return false
	}
	_ = fs.WalkDir(root.FS(), name, func(path string, entry fs.DirEntry, err error) error {
		if found = err == nil && entry.Type().IsRegular() && isOpenForWriting(root, path); found {
			return fs.SkipAll
		}
		return nil // what cannot be read cannot be hashed either, and so is put back
	})
	return found
}

func isOpenForWriting(root *os.Root, path string) bool {
	file, err := root.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); !errors.Is(err, unix.EAGAIN) {
		return false
	}
	var system unix.Statfs_t // one on a network also refuses a lease that its server has not granted
	return unix.Fstatfs(int(file.Fd()), &system) == nil &&
		(DatesEveryWrite(&system) || system.Type == unix.TMPFS_MAGIC || system.Type == unix.OVERLAYFS_SUPER_MAGIC)
}
