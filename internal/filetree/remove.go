package filetree

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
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
	fd, err := uninterrupted(func() (int, error) { return openOnSameMount(int(parent.Fd()), name) })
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
	if modes && errors.Is(mayChange(int(parent.Fd()), name), unix.EACCES) {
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
