package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// The supervisor's root holds only these.
const (
	stepRoot   = "/step"    // what a step sees as /
	sceneRoot  = "/scene"   // the same for a step with places
	builderDir = "/builder" // Config.Dir, and the supervisor's working directory
)

var devices = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"}

var fixedLinks = map[string]string{
	"/dev/fd":     "/proc/self/fd",
	"/dev/stdin":  "/proc/self/fd/0",
	"/dev/stdout": "/proc/self/fd/1",
	"/dev/stderr": "/proc/self/fd/2",
	"/dev/shm":    "/tmp", // as private as a second tmpfs, and free
}

var fixedFiles = map[string]string{
	"/etc/passwd": fmt.Sprintf("root:x:0:0::/:/bin/sh\nbuild:x:%d:%d::/tmp:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n",
		UserID, GroupID),
	"/etc/group":         fmt.Sprintf("root:x:0:\nbuild:x:%d:\nnogroup:x:65534:\n", GroupID),
	"/etc/hosts":         "127.0.0.1 localhost " + Hostname + "\n::1 localhost\n",
	"/etc/hostname":      Hostname + "\n",
	"/etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files\n",
}

// A graft is one path of the host, on its way into the new root.
type graft struct {
	path string // in the new root
	link string // its target, if it is a link
	tree int    // otherwise a detached copy of its mounts
	dir  bool
}

// enterRoot builds the supervisor's root, and lets go of the host's.
func enterRoot(config Config) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	grafts, err := cutGrafts(config)
	if err != nil {
		return err
	}
	// With the grafts in hand, any directory can be covered by the new root.
	root := config.Dir
	if err := unix.Mount("root", root, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755"); err != nil {
		return fmt.Errorf("mount the root: %w", err)
	}
	if err := furnish(root); err != nil {
		return err
	}
	for _, g := range grafts {
		if err := g.attach(root); err != nil {
			return fmt.Errorf("mount %s: %w", g.path, err)
		}
	}
	for _, dir := range config.Covered {
		err := unix.Mount("cover", root+stepRoot+string(dir), "tmpfs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "mode=0")
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // then the image has changed
			return fmt.Errorf("cover %s: %w", dir, err)
		}
	}
	// The kernel lets steps mount a proc only while a whole one is in view.
	if err := unix.Mount("proc", root+"/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	if err := unix.Mount("", root, "", unix.MS_REMOUNT|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, ""); err != nil {
		return fmt.Errorf("make the root read-only: %w", err)
	}
	if err := os.Chdir(root); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return fmt.Errorf("enter the root: %w", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return fmt.Errorf("detach the host's root: %w", err)
	}
	return os.Chdir(builderDir)
}

func cutGrafts(config Config) ([]graft, error) {
	own, err := cut(config.Dir, builderDir, 0)
	if err != nil {
		return nil, err
	}
	grafts := []graft{own}
	// Devices too are read-only: that allows writing to them, and forbids chmod.
	for _, path := range append(config.System, devices...) {
		attributes := uint64(unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID)
		if !slices.Contains(devices, path) {
			attributes |= unix.MOUNT_ATTR_NODEV
		}
		g, err := cut(path, stepRoot+path, attributes)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		grafts = append(grafts, g)
	}
	return grafts, nil
}

func cut(source, path string, attributes uint64) (graft, error) {
	info, err := os.Lstat(source)
	if err != nil {
		return graft{}, err
	}
	g := graft{path: path, dir: info.IsDir()}
	if info.Mode()&fs.ModeSymlink != 0 {
		g.link, err = os.Readlink(source)
		return g, err
	}
	g.tree, err = unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err == nil {
		err = unix.MountSetattr(g.tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: attributes})
	}
	if err != nil {
		return graft{}, fmt.Errorf("bind %s: %w", source, err)
	}
	return g, nil
}

func (g graft) attach(root string) error {
	path := root + g.path
	err := os.MkdirAll(filepath.Dir(path), 0o755)
	switch {
	case err != nil:
		return err
	case g.link != "":
		return os.Symlink(g.link, path)
	case g.dir:
		err = os.MkdirAll(path, 0o755)
	default:
		err = os.WriteFile(path, nil, 0o644)
	}
	defer closeDescriptors(g.tree)
	if err != nil {
		return err
	}
	return unix.MoveMount(g.tree, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// furnish makes the parts of the root that are the same on every machine.
func furnish(root string) error {
	errs := []error{os.Mkdir(root+"/proc", 0o755), os.Mkdir(root+sceneRoot, 0o755)}
	root += stepRoot
	for _, dir := range []string{WorkingDirectory, "/dev", "/etc", "/proc", "/tmp"} {
		errs = append(errs, os.MkdirAll(root+dir, 0o755))
	}
	for path, target := range fixedLinks {
		errs = append(errs, os.Symlink(target, root+path))
	}
	for path, text := range fixedFiles {
		errs = append(errs, os.WriteFile(root+path, []byte(text), 0o644))
	}
	return errors.Join(errs...)
}
