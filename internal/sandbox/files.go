package sandbox

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// IsWhiteout reports whether an entry of Upper stands for a deletion.
// Steps can make no other device.
func IsWhiteout(mode fs.FileMode) bool { return mode&fs.ModeCharDevice != 0 }

// IsOpaque reports whether a directory of Upper replaces Lower's
// at its path. Otherwise the step saw the two merged.
func IsOpaque(dir string) bool {
	// Only root reads the first, and under a guarded overlay a step may set the second as any other attribute.
	attribute := "trusted.overlay.opaque"
	if !guardedUpper(dir) {
		attribute = "user.overlay.opaque"
	}
	var value [1]byte
	n, err := unix.Lgetxattr(dir, attribute, value[:])
	return err == nil && n == 1 && value[0] == 'y'
}

// MakeOpaque has directories of a guarded run's Upper replace Lower's. Each path starts with a slash.
func MakeOpaque(upper string, dirs []string) error {
	for _, dir := range dirs {
		if err := unix.Lsetxattr(upper+dir, "trusted.overlay.opaque", []byte("y"), 0); err != nil {
			return &fs.PathError{Op: "make opaque", Path: dir, Err: err}
		}
	}
	return nil
}

// IsCopy reports whether an unguarded overlay may have copied a file of Upper from Lower.
func IsCopy(file string) bool {
	_, err := unix.Lgetxattr(file, "user.overlay.origin", nil)
	return !errors.Is(err, unix.ENODATA)
}

// Redirect returns where in Lower a renamed directory of Upper was: a name beside it, or a path that starts with a
// slash. For any other it returns "". No step can set this attribute.
func Redirect(dir string) string {
	var value [unix.PathMax]byte
	n, _ := unix.Lgetxattr(dir, "trusted.overlay.redirect", value[:])
	return string(value[:max(n, 0)])
}

func guardedUpper(dir string) bool {
	var stat unix.Stat_t
	return unix.Lstat(dir, &stat) == nil && stat.Uid == hostID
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

// RemoveAll is os.RemoveAll for a tree that holds a step's files,
// however deep it is, and whatever permissions the step and the kernel left there.
func RemoveAll(path string) error { return remove(path, false) }

func remove(path string, keepTop bool) error {
	remover := walker{
		settles: func(parent int, name string) bool { return unix.Unlinkat(parent, name, 0) == nil },
		visit: func(parent int, name string, stat *unix.Stat_t) error {
			if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
				return unlock(parent, name, stat)
			}
			return unix.Unlinkat(parent, name, 0)
		},
		leave: func(parent int, name string) error {
			if keepTop && parent == unix.AT_FDCWD {
				return nil
			}
			return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
		},
	}
	if err := remover.walk(path); err != nil {
		return &fs.PathError{Op: "remove", Path: path, Err: err}
	}
	return nil
}

// release closes something whose failure to close loses nothing.
func release(c interface{ Close() error }) { _ = c.Close() }
