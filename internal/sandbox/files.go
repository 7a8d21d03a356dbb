package sandbox

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Whiteout creates, in a layer, the entry that hides path in the layers below.
// It needs no privilege.
func Whiteout(path string) error {
	if err := unix.Mknod(path, unix.S_IFCHR, 0); err != nil {
		return &fs.PathError{Op: "whiteout", Path: path, Err: err}
	}
	return nil
}

// IsWhiteout reports whether an entry of a layer, or of Upper, stands for a deletion.
// Steps can make no other device.
func IsWhiteout(mode fs.FileMode) bool { return mode&fs.ModeCharDevice != 0 }

// IsOpaque reports whether a directory of Upper replaces the layers' directory
// at its path. Otherwise the step saw the two merged.
func IsOpaque(dir string) bool {
	var value [1]byte
	n, err := unix.Lgetxattr(dir, "user.overlay.opaque", value[:])
	return err == nil && n == 1 && value[0] == 'y'
}

// Unlock gives the owner back the permissions that a step may have taken away:
// to read the files below dir, and to list and empty its directories. It
// follows no link, and keeps the executable bits of files.
func Unlock(dir string) error {
	if err := unlockEntry(unix.AT_FDCWD, dir); err != nil {
		return &fs.PathError{Op: "unlock", Path: dir, Err: err}
	}
	return nil
}

// unlockEntry works from descriptors, because a step's tree may be deeper than a path can be long.
func unlockEntry(parent int, name string) error {
	var stat unix.Stat_t
	if err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	var needed uint32
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		needed = unix.S_IRWXU
	case unix.S_IFREG:
		needed = unix.S_IRUSR
	}
	if stat.Mode&needed != needed {
		if err := unix.Fchmodat(parent, name, stat.Mode&^unix.S_IFMT|needed, 0); err != nil {
			return err
		}
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return nil
	}
	return eachEntry(parent, name, unlockEntry)
}

// eachEntry calls visit for the entries of the directory name, up to the first error.
func eachEntry(parent int, name string, visit func(dir int, name string) error) error {
	fd, err := unix.Openat(parent, name, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	dir := os.NewFile(uintptr(fd), name)
	defer release(dir)
	names, err := dir.Readdirnames(0)
	for i := 0; err == nil && i < len(names); i++ {
		err = visit(fd, names[i])
	}
	return err
}

// RemoveAll is os.RemoveAll for a tree that holds a run's Upper or Work,
// whatever permissions the step and the kernel left there.
func RemoveAll(path string) error {
	if err := os.RemoveAll(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if err := Unlock(path); err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// release closes something whose failure to close loses nothing.
func release(c interface{ Close() error }) { _ = c.Close() }
