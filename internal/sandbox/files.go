package sandbox

import (
	"io/fs"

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
	if err := (walker{visit: unlock}).walk(dir); err != nil {
		return &fs.PathError{Op: "unlock", Path: dir, Err: err}
	}
	return nil
}

func unlock(parent int, name string, stat *unix.Stat_t) error {
	var needed uint32
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		needed = unix.S_IRWXU
	case unix.S_IFREG:
		needed = unix.S_IRUSR
	}
	if stat.Mode&needed == needed {
		return nil
	}
	return unix.Fchmodat(parent, name, stat.Mode&^unix.S_IFMT|needed, 0)
}

// RemoveAll is os.RemoveAll for a tree that holds a run's Upper or Work,
// however deep it is, and whatever permissions the step and the kernel left there.
func RemoveAll(path string) error {
	remove := walker{
		visit: func(parent int, name string, stat *unix.Stat_t) error {
			if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
				return unlock(parent, name, stat)
			}
			return unix.Unlinkat(parent, name, 0)
		},
		leave: func(parent int, name string) error { return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR) },
	}
	if err := remove.walk(path); err != nil {
		return &fs.PathError{Op: "remove", Path: path, Err: err}
	}
	return nil
}

// release closes something whose failure to close loses nothing.
func release(c interface{ Close() error }) { _ = c.Close() }
