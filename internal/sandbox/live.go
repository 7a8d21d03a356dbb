package sandbox

// Without FUSE, steps see the machine's own directories. Each jail has those behind overlays of its own, so that a lock
// binds no other jail, nor the machine. See journal/bugs/system-times-and-locks.md.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A liveMount shows a jail one path of systemDir.
type liveMount struct {
	path     string
	overlaid bool // or else it is bound, with all its mounts
}

// planLive returns the mounts for the directories of the system that have been attached below root.
func planLive(root string, system []string) (live []liveMount, _ error) {
	table, err := procfs.GetMounts()
	if err != nil {
		return nil, err
	}
	for _, path := range system {
		if info, err := os.Lstat(root + systemDir + path); err == nil && info.IsDir() {
			overlays := planOverlays(root, path, table)
			if !slices.Contains(overlays, liveMount{path, true}) {
				live = append(live, liveMount{path, false})
			}
			live = append(live, overlays...)
		}
	}
	return live, nil
}

// planOverlays covers as much of dir as it can. An ordinary user gets no overlay over a directory with a mount below.
func planOverlays(root, dir string, table []*procfs.MountInfo) (live []liveMount) {
	source := root + systemDir + dir
	isBelow := func(m *procfs.MountInfo) bool { return m.MountPoint != source && holds(source, m.MountPoint) }
	if !slices.ContainsFunc(table, isBelow) {
		if canOverlay(root, source) {
			live = append(live, liveMount{dir, true})
		}
		return live
	}
	entries, _ := os.ReadDir(source) // or else steps cannot read it either
	for _, entry := range entries {
		if entry.IsDir() {
			live = append(live, planOverlays(root, dir+"/"+entry.Name(), table)...)
		}
	}
	return live
}

// canOverlay is false for some file systems, such as one that is two overlays deep already.
func canOverlay(root, dir string) bool {
	options := "userxattr,lowerdir=" + overlayEscaper.Replace(root+emptyDir) + ":" + overlayEscaper.Replace(dir)
	return unix.Mount("overlay", root+stepRoot, "overlay", unix.MS_RDONLY, options) == nil &&
		unix.Unmount(root+stepRoot, unix.MNT_DETACH) == nil
}

func (p *plan) mountLive(live []liveMount, guarded bool) (calls []systemCall) {
	for _, m := range live {
		if m.overlaid {
			// It takes two layers. In any but the last, a directory that cannot be read could not be covered.
			layers := "lowerdir=" + emptyDir + ":" + overlayEscaper.Replace(systemDir+m.path)
			calls = append(calls, p.overlay(stepRoot+m.path, unix.MS_RDONLY, guarded, layers))
		} else {
			calls = append(calls, p.bind(systemDir+m.path, stepRoot+m.path))
		}
	}
	return calls
}

// fixTimes gives FixedTime to all that the supervisor has made below root. What it has attached is read-only.
func fixTimes(root string) error {
	times := []unix.Timespec{{Sec: FixedTime}, {Sec: FixedTime}}
	fix := func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW)
		}
		if errors.Is(err, unix.EROFS) && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	}
	return errors.Join(filepath.WalkDir(root+systemDir, fix), filepath.WalkDir(root+usersPath, fix),
		filepath.WalkDir(root+closedDir, fix), filepath.WalkDir(root+emptyDir, fix))
}
