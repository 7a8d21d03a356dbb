package image

// inotify hears only of what this kernel does. So on a file system that something else may
// write, the times of all files are compared whenever somebody asks whether the image still holds.

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const zfsMagic = 0x2fc12fc1

// localTypes are the file systems that only this kernel writes. ext2 and ext3 have the number of ext4.
var localTypes = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, zfsMagic,
	unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC,
}

// remoteRoots returns those of the paths, and of the mounts below them, that are on another file system than a local one.
func remoteRoots(paths []string) ([]string, error) {
	mounts, err := readMounts()
	roots := slices.Clone(paths)
	for _, m := range mounts {
		if slices.ContainsFunc(paths, func(path string) bool { return within(m.point, path) }) {
			roots = append(roots, m.point)
		}
	}
	slices.Sort(roots)
	return slices.DeleteFunc(slices.Compact(roots), func(path string) bool {
		var disk unix.Statfs_t
		return unix.Statfs(path, &disk) != nil || slices.Contains(localTypes, uint32(disk.Type)) // what cannot be reached shows steps nothing
	}), err
}

// remoteFiles are the part of an image that can change with no event.
type remoteFiles struct {
	roots  []string
	stamps content.Digest // of their names, modes, sizes and times, from before they were read

	mutex    sync.Mutex
	compared time.Time // when the last look that found them the same began
}

// note takes the stamps. It returns once any further write would move a time.
func (r *remoteFiles) note(ctx context.Context) (err error) {
	s := newScanner(nil, nil)
	if r.stamps, err = s.list(ctx, unix.AT_FDCWD, "", r.roots); err != nil {
		return err
	}
	select {
	case <-time.After(min(coarsestClock, time.Until(time.Unix(0, s.newestAt).Add(coarsestClock)))):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// same reports whether the stamps were still the same after the call began. Callers that wait together share one look.
func (r *remoteFiles) same() bool {
	if len(r.roots) == 0 {
		return true
	}
	asked := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.compared.After(asked) {
		return true
	}
	began := time.Now()
	if now, err := newScanner(nil, nil).list(context.Background(), unix.AT_FDCWD, "", r.roots); err != nil || now != r.stamps {
		return false
	}
	r.compared = began
	return true
}
