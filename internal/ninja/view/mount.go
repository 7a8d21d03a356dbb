package view

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// devices are those that change nothing. In a session with no terminal, /dev/tty leads nowhere.
var devices = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom", "/dev/tty"}

// emptyLayer is there because an overlay with no upper layer needs two lower ones.
const emptyLayer = "empty"

// mount turns the keeper's mounts into the view. Its working directory must be that of the layers.
// It returns the trees whose file systems take no overlay.
func mount(l layers) (uncovered []string, _ error) {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return nil, fmt.Errorf("make mounts private: %w", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return nil, fmt.Errorf("mount /proc: %w", err)
	}
	if err := unix.Mkdir(emptyLayer, 0o700); err != nil {
		return nil, fmt.Errorf("make an empty layer: %w", err)
	}
	for _, tree := range l.Shown {
		if mountOverlay(tree, ":"+emptyLayer) != nil {
			uncovered = append(uncovered, tree)
		}
	}
	reopened := map[string]uint64{} // mounts, and what is lifted from them
	for i, root := range l.Roots {
		if err := overlay(i, root); err == nil {
			reopened[root] = unix.MOUNT_ATTR_RDONLY
		} else if uncovered = append(uncovered, root); slices.Contains(l.Needed, root) {
			return nil, fmt.Errorf("lay an overlay on %s: %w", root, err)
		}
	}
	for _, device := range devices {
		if unix.Mount(device, device, "", unix.MS_BIND, "") == nil { // a machine may lack one
			reopened[device] = unix.MOUNT_ATTR_NODEV
		}
	}
	closed := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOSUID}
	if err := unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &closed); err != nil {
		return nil, fmt.Errorf("make mounts read-only: %w", err)
	}
	for at, lifted := range reopened {
		err := unix.MountSetattr(unix.AT_FDCWD, at, 0, &unix.MountAttr{Attr_clr: lifted})
		// A mount goes when another program removes its directory. One that is made in its place stays read-only.
		gone := errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EINVAL)
		if gone && slices.Contains(l.Roots, at) && !slices.Contains(l.Needed, at) {
			uncovered = append(uncovered, at)
		} else if err != nil {
			return nil, fmt.Errorf("open up %s: %w", at, err)
		}
	}
	return uncovered, unix.Chdir("/")
}

func mountOverlay(tree, otherLayers string) error {
	lower, err := unix.Open(tree, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0) // its name might need escapes
	if err != nil {
		return err
	}
	defer unix.Close(lower)
	return unix.Mount("view", tree, "overlay", 0, fmt.Sprintf("userxattr,lowerdir=/proc/self/fd/%d%s", lower, otherLayers))
}

func overlay(index int, root string) error {
	// Without "volatile", the end of each view would flush the whole of the scratch directory's file system.
	err := mountOverlay(root, fmt.Sprintf(",upperdir=%s,workdir=%s,volatile", upperName(index), workName(index)))
	// The kernel lets nobody read what it makes there, so a command that walks the build directory would fail.
	_ = filepath.WalkDir(workName(index), func(name string, _ fs.DirEntry, _ error) error {
		return unix.Chmod(name, 0o700)
	})
	return err
}
