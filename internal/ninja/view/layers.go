package view

// All that a view adds to the machine's files or takes from them is in its upper layers, in the overlay's own format.
// So the same few rules tell what the view holds before the command and after it, with nothing mounted.

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// layers are the overlays of one view.
type layers struct {
	Dir   string   // holds an upper and a work directory for each root
	Roots []string // what they cover; none is within another
	// Needed are the roots without whose overlays there is no view.
	Needed []string
	// Shown are the other trees that the command may read.
	Shown []string

	mounts []*procfs.MountInfo
}

func upperName(root int) string { return "upper" + strconv.Itoa(root) }
func workName(root int) string  { return "work" + strconv.Itoa(root) }

// rootOf returns the index of the root that holds a path, or -1.
func (l *layers) rootOf(at string) int {
	return slices.IndexFunc(l.Roots, func(root string) bool { return step.Within(at, root) })
}

// upper returns the place in its upper layer of a path that is within a root.
func (l *layers) upper(at string) string {
	root := l.rootOf(at)
	return path.Join(l.Dir, upperName(root), at[len(l.Roots[root]):])
}

// lay chooses the roots for a job, and prepares their upper layers.
func (l *layers) lay(job Job) error {
	var hidden []string
	for _, at := range append([]string{job.Scratch}, job.Hide...) {
		if at = withRealParents(at); disk.StatOf(at).Exists() {
			hidden = append(hidden, at)
		}
	}
	hidden = outermost(hidden)
	mounts, err := procfs.GetMounts()
	if err != nil {
		return err
	}
	// With a mount below, each entry would take an overlay. In a temporary directory they are other programs', and many.
	writable := slices.DeleteFunc(writableDirs(job), func(dir string) bool {
		return slices.Contains(temporaryDirs, dir) && dir != job.Dir && hasMountBelow(dir, mounts)
	})
	wanted := slices.Clone(writable)
	for _, at := range hidden {
		wanted = append(wanted, path.Dir(at))
	}
	for _, dir := range outermost(wanted) {
		l.Roots = append(l.Roots, coverable(dir, mounts)...)
	}
	l.show(mounts)
	copies := map[string]disk.Stat{}
	for i, root := range l.Roots {
		if err := errors.Join(os.Mkdir(path.Join(l.Dir, workName(i)), 0o700), l.copyDir(root, copies)); err != nil {
			return err
		}
	}
	// The kernel cannot copy another user's directory, which may lie on the way to the user's own.
	for _, dir := range writable {
		if slices.ContainsFunc(hidden, func(at string) bool { return step.Within(dir, at) }) {
			continue
		}
		if err := l.copyDir(dir, copies); err != nil {
			return err
		}
	}
	for _, at := range hidden {
		root := l.rootOf(path.Dir(at))
		if root < 0 {
			return fmt.Errorf("%s cannot be hidden, since its directory is read-only or has a mount below", at)
		}
		if l.Needed = append(l.Needed, l.Roots[root]); err == nil {
			err = l.copyDir(path.Dir(at), copies)
		}
		if err == nil {
			err = os.NewSyscallError("make a whiteout", unix.Mknod(l.upper(at), unix.S_IFCHR, 0))
		}
	}
	l.Needed = outermost(l.Needed)
	for dir, original := range copies {
		err = errors.Join(err, copyAttributes(dir, original, l.upper(dir)))
	}
	return err
}

// withRealParents resolves the links above a path, and not one at its end.
func withRealParents(at string) string {
	dir, name := path.Split(strings.TrimRight(at, "/"))
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	return path.Join(dir, name)
}

var temporaryDirs = []string{"/tmp", "/var/tmp", "/dev/shm"}

// TemporaryDir returns one in which a command can make files: the user's, unless that has a mount below.
func TemporaryDir() string {
	mounts, _ := procfs.GetMounts() // without them there is no view
	for _, dir := range append([]string{os.TempDir()}, temporaryDirs...) {
		if !hasMountBelow(path.Clean(dir), mounts) && unix.Access(dir, unix.W_OK) == nil {
			return dir
		}
	}
	return os.TempDir()
}

func writableDirs(job Job) (dirs []string) {
	named := slices.Concat([]string{job.Dir}, temporaryDirs, job.Writable)
	for _, dir := range job.Mkdirs {
		for !disk.StatOf(dir).Exists() && dir != path.Dir(dir) {
			dir = path.Dir(dir)
		}
		named = append(named, dir)
	}
	for _, setting := range job.Env {
		if name, value, _ := strings.Cut(setting, "="); name == "HOME" || name == "TMPDIR" {
			named = append(named, value)
		}
	}
	for _, dir := range named {
		dir, err := filepath.EvalSymlinks(dir)
		if err == nil && path.IsAbs(dir) && disk.StatOf(dir).IsDir() {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// outermost returns the paths that are within no other, in order.
func outermost(paths []string) (kept []string) {
	all := map[string]bool{}
	for _, at := range paths {
		all[at] = true
	}
	for at := range all {
		covered := false
		for above := at; above != "/" && !covered; {
			above = path.Dir(above)
			covered = all[above]
		}
		if !covered {
			kept = append(kept, at)
		}
	}
	slices.Sort(kept)
	return kept
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

func hasMountBelow(dir string, mounts []*procfs.MountInfo) bool {
	return slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		point := mountEscapes.Replace(mount.MountPoint)
		return point != dir && step.Within(point, dir)
	})
}

// coverable returns the largest trees in dir that an overlay can cover, which are those with no mount below.
func coverable(dir string, mounts []*procfs.MountInfo) (roots []string) {
	if dir == "/proc" || dir == "/sys" || path.Dir(dir) == "/dev" && dir != "/dev/shm" {
		return nil
	}
	if !hasMountBelow(dir, mounts) {
		var system unix.Statfs_t
		if unix.Access(dir, unix.X_OK) != nil || unix.Statfs(dir, &system) != nil || system.Flags&unix.ST_RDONLY != 0 {
			return nil
		}
		return []string{dir}
	}
	entries, _ := os.ReadDir(dir) // what cannot be listed stays read-only
	for _, entry := range entries {
		if entry.IsDir() {
			roots = append(roots, coverable(path.Join(dir, entry.Name()), mounts)...)
		}
	}
	return roots
}

// copyDir gives a directory, and those above it, a place in the upper layer if it has one. It notes them in copies.
func (l *layers) copyDir(dir string, copies map[string]disk.Stat) error {
	if copies[dir].Exists() || l.rootOf(dir) < 0 {
		return nil
	}
	if err := l.copyDir(path.Dir(dir), copies); err != nil {
		return err
	}
	copies[dir] = disk.StatOf(dir)
	return os.Mkdir(l.upper(dir), 0o700)
}

func copyAttributes(from string, original disk.Stat, to string) error {
	if os.Geteuid() == 0 {
		_ = os.Chown(to, int(original.User), int(original.Group)) // the root of a container may not know the owner
	}
	const inherited = "system.posix_acl_default" // it decides the modes of new files
	list := make([]byte, os.Getpagesize())
	if size, err := unix.Getxattr(from, inherited, list); err == nil {
		if err := unix.Setxattr(to, inherited, list[:size], 0); err != nil {
			return os.NewSyscallError("copy the ACL of "+from, err)
		}
	}
	modified := time.Unix(0, original.Modified)
	return errors.Join(unix.Chmod(to, original.Mode&^unix.S_IFMT), os.Chtimes(to, time.Time{}, modified))
}
