package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The supervisor's root holds only these, and the /dev and /proc of its own.
const (
	stepRoot   = "/step"    // in a jail, what its step sees as /
	sceneRoot  = "/scene"   // the same for a step with places
	jailDir    = "/jail"    // in a jail, has its own proc: see jailOf
	spaceDir   = "/space"   // in a jail, its tmpfs
	queuesDir  = "/queues"  // in a jail, its POSIX message queues
	servedDir  = "/served"  // the FUSE mount
	shelfDir   = "/shelf"   // see Sandbox.Shelf
	systemDir  = "/system"  // Config.System, as a root
	pointsDir  = "/points"  // the top layer of every other root
	emptyDir   = "/empty"   // the top layer of each overlay in systemDir
	closedDir  = "/closed"  // see cover
	cgroupsDir = "/cgroups" // the builder's cgroup, if it is delegated
	usersPath  = "/users"   // see prepareUsers
)

const fuseDevice = "/dev/fuse"

// mountPoints are in every root.
var mountPoints = []string{WorkingDirectory, "/dev", "/proc", "/tmp"}

// devices have the same numbers under every Linux.
var devices = []struct {
	path         string
	major, minor uint32
}{
	{"/dev/null", 1, 3}, {"/dev/zero", 1, 5}, {"/dev/full", 1, 7},
	{"/dev/random", 1, 8}, {"/dev/urandom", 1, 9}, {"/dev/tty", 5, 0},
}

var fixedLinks = map[string]string{
	"/dev/fd":     "/proc/self/fd",
	"/dev/stdin":  "/proc/self/fd/0",
	"/dev/stdout": "/proc/self/fd/1",
	"/dev/stderr": "/proc/self/fd/2",
	"/dev/ptmx":   "pts/ptmx",
	"/dev/shm":    "/tmp", // as private as a second tmpfs, and free
}

// A graft is one path of the host, on its way into the new root.
type graft struct {
	path   string // in the new root
	link   string // its target, if it is a link
	tree   int    // otherwise a detached copy of its mounts
	dir    bool
	copied fs.FileMode // if set, the mode of a file that is copied, so that the root's overlay has it
}

// enterRoot builds the supervisor's root, and lets go of the host's.
// It returns the shelf, and the FUSE connection if there is one.
func (s *supervisor) enterRoot() ([]int, error) {
	config := s.settings
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return nil, fmt.Errorf("make mounts private: %w", err)
	}
	grafts, err := cutGrafts(config)
	if err != nil {
		return nil, err
	}
	// With the grafts in hand, any directory can be covered by the new root.
	root := config.Dir
	if err := unix.Mount("root", root, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755"); err != nil {
		return nil, fmt.Errorf("mount the root: %w", err)
	}
	if err := furnish(root); err != nil {
		return nil, err
	}
	files, err := mountStores(root, config)
	if err != nil {
		return nil, err
	}
	if len(files) == 1 {
		if grafts, err = cutSystem(grafts, config.System); err != nil {
			return nil, err
		}
	}
	for _, g := range grafts {
		if err := g.attach(root); err != nil {
			return nil, fmt.Errorf("mount %s: %w", g.path, err)
		}
	}
	if len(files) == 1 {
		if s.live, err = planLive(root, config.System); err != nil {
			return nil, fmt.Errorf("read the mounts: %w", err)
		}
	}
	if err := fixTimes(root); err != nil {
		return nil, fmt.Errorf("set the times of the root: %w", err)
	}
	for _, path := range config.Covered {
		if err := cover(root, root+systemDir+path); err == nil {
			s.live = append(s.live, liveMount{path, false})
		} else if !errors.Is(err, fs.ErrNotExist) { // then it has changed
			return nil, fmt.Errorf("cover %s: %w", path, err)
		}
	}
	return files, pivot(root)
}

// cover puts something empty, and closed to all, over a file or a directory.
func cover(root, path string) error {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&fs.ModeSymlink != 0 {
		return cmp.Or(err, fs.ErrNotExist)
	} else if info.IsDir() {
		return unix.Mount(root+closedDir, path, "", unix.MS_BIND, "")
	}
	return unix.Mount(root+usersPath, path, "", unix.MS_BIND, "") // pivot makes its file system read-only
}

func pivot(root string) error {
	// The kernel lets jails mount a proc only while a whole one is in view.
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
	return os.NewSyscallError("detach the host's root", unix.Unmount(".", unix.MNT_DETACH))
}

// mountStores mounts the shelf and, if it can, FUSE.
func mountStores(root string, config settings) ([]int, error) {
	var shelf int
	err := unix.Mount("shelf", root+shelfDir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, tmpfsOptions()+",mode=700")
	if err == nil {
		shelf, err = unix.Open(root+shelfDir, unix.O_PATH|unix.O_CLOEXEC, 0)
	}
	if err != nil || config.NoFuse {
		return []int{shelf}, os.NewSyscallError("mount the shelf", err)
	}
	fd, err := unix.Open(fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err == nil {
		const format = "fd=%d,rootmode=40000,user_id=%d,group_id=%d,allow_other,default_permissions"
		options := fmt.Sprintf(format, fd, os.Getuid(), os.Getgid())
		err = unix.Mount("quarry", root+servedDir, "fuse", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, options)
		if err == nil {
			return []int{shelf, fd}, nil
		}
		closeDescriptors(fd)
	}
	if config.Guarded {
		return nil, fmt.Errorf("mount FUSE: %w", err)
	}
	return []int{shelf}, nil
}

func cutGrafts(config settings) (grafts []graft, err error) {
	add := func(source, path string, attributes uint64) {
		g, cutErr := cut(source, path, attributes)
		grafts, err = append(grafts, g), errors.Join(err, cutErr)
	}
	if config.CgroupDir != "" {
		add(config.CgroupDir, cgroupsDir, 0)
	}
	for _, d := range devices { // read-only allows writing to them, and forbids chmod
		add(d.path, d.path, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID)
	}
	return grafts, err
}

func cutSystem(grafts []graft, system []string) ([]graft, error) {
	for _, path := range system {
		g, err := cut(path, systemDir+path, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
		if info, statErr := os.Lstat(path); statErr == nil && info.Mode().IsRegular() {
			g.copied = info.Mode().Perm()
		}
		if err == nil {
			grafts = append(grafts, g)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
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
	case g.copied != 0:
		defer closeDescriptors(g.tree)
		data, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", g.tree))
		return cmp.Or(err, os.WriteFile(path, data, g.copied))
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
	errs := []error{os.WriteFile(root+usersPath, nil, 0), os.Mkdir(root+closedDir, 0)}
	dirs := []string{"/proc", "/dev/pts", stepRoot, sceneRoot, spaceDir, servedDir, shelfDir, systemDir + "/etc"}
	dirs = append(dirs, queuesDir, emptyDir, jailDir+"/proc")
	for _, point := range mountPoints {
		dirs = append(dirs, pointsDir+point, systemDir+point)
	}
	for _, dir := range dirs {
		errs = append(errs, os.MkdirAll(root+dir, 0o755))
	}
	for _, path := range slices.Sorted(maps.Keys(fixedLinks)) {
		errs = append(errs, os.Symlink(fixedLinks[path], root+path))
	}
	for _, path := range slices.Sorted(maps.Keys(FixedFiles)) {
		errs = append(errs, os.WriteFile(root+systemDir+path, []byte(FixedFiles[path]), 0o644))
	}
	fixed := time.Unix(FixedTime, 0)
	return errors.Join(append(errs, os.Chtimes(root+pointsDir, fixed, fixed))...)
}
