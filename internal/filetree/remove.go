package filetree

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// checkNoMount refuses a tree with a mount at or below it, since removing the tree would remove files that live elsewhere.
func checkNoMount(root *os.Root, name string) error { return checkTree(root, name, false) }

// checkRemovable also refuses a tree with a directory that may not be changed, which would stop a replacement halfway.
func checkRemovable(root *os.Root, name string) error { return checkTree(root, name, true) }

func checkTree(root *os.Root, name string, modes bool) error {
	top, err := root.Open(".")
	if err != nil {
		return err
	}
	defer func() { _ = top.Close() }()
	return checkTreeAt(top, name, modes)
}

func checkTreeAt(parent *os.File, name string, modes bool) error {
	path := filepath.Join(parent.Name(), name)
	fd, err := uninterrupted(func() (int, error) {
		return unix.Openat2(int(parent.Fd()), name, &unix.OpenHow{
			Flags:   unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC,
			Resolve: unix.RESOLVE_NO_XDEV,
		})
	})
	if modes && errors.Is(err, unix.EACCES) {
		return closedDirectory(path)
	}
	switch {
	case errors.Is(err, unix.EXDEV):
		return fmt.Errorf("something is mounted at %s: unmount it first", path)
	case errors.Is(err, unix.ENOENT), errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ELOOP), errors.Is(err, unix.EACCES):
		return nil // no removal can go below it
	case err != nil:
		return &os.PathError{Op: "open", Path: path, Err: err}
	}
	dir := os.NewFile(uintptr(fd), path)
	defer func() { _ = dir.Close() }()
	if modes && errors.Is(unix.Faccessat2(int(parent.Fd()), name, unix.W_OK|unix.X_OK, unix.AT_EACCESS), unix.EACCES) {
		return closedDirectory(path)
	}
	entries, err := dir.Readdirnames(0)
	for _, entry := range entries {
		if err == nil { // a file can be mounted too
			err = checkTreeAt(dir, entry, modes)
		}
	}
	return err
}

func closedDirectory(path string) error {
	return fmt.Errorf("you may not change the directory %s: make it writable, or remove it", path)
}

// removeAll removes a tree that holds no mount. A pool first unlinks what it can, in parallel.
// RemoveAll then takes the directories and the rest, and reports any failure.
func removeAll(root *os.Root, name string) error {
	if top, err := root.Open("."); err == nil {
		runJobs(context.Background(), nil, []job{unlinkFiles(int(top.Fd()), location{name})})
		_ = top.Close()
	}
	return root.RemoveAll(name)
}

func unlinkFiles(top int, at location) job {
	return func(r *reader) {
		fd, err := unix.Openat2(top, at.path, &unix.OpenHow{
			Flags:   unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC,
			Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
		})
		if err != nil {
			return
		}
		defer closeRead(fd)
		entries, _ := r.list(fd, at, &Options{})
		for _, entry := range entries {
			if entry.Kind == content.KindDirectory {
				r.pool.add(unlinkFiles(top, at.child(entry.Name)))
			} else {
				_ = unix.Unlinkat(fd, entry.Name, 0)
			}
		}
	}
}
