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
	parent, err := openParent(root, name, false)
	if isNoDirectory(err) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }()
	return checkTreeAt(parent, filepath.Base(name), modes)
}

func isNoDirectory(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

func checkTreeAt(parent *os.File, name string, modes bool) error {
	path := filepath.Join(parent.Name(), name)
	dir, err := openMember(parent, name, false)
	switch {
	case modes && errors.Is(err, unix.EACCES):
		return closedDirectory(path)
	case isNoDirectory(err), errors.Is(err, unix.EACCES):
		return nil // no removal can go below it
	case err != nil:
		return err
	}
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
