package sandbox

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A walker visits a step's tree, which may be deeper than a path can be long or a process can have descriptors.
// It follows no link, holds one directory open at a time, and climbs back through "..".
type walker struct {
	// settles, if set, is tried on each entry before it is examined, and reports whether that was all.
	settles func(parent int, name string) bool
	// visit is called for each entry that still exists, before the entries below it.
	visit func(parent int, name string, stat *unix.Stat_t) error
	// leave, if set, is called for each directory after those.
	leave func(parent int, name string) error
}

// A level is a directory on the way to the present one.
type level struct {
	name  string
	id    fileID
	names []string // that are still to be visited
}

type fileID struct{ device, inode uint64 }

var errMoved = errors.New("a directory was moved during the walk")

// walk goes on after an error where it can, and returns the first.
func (w walker) walk(root string) (first error) {
	note := func(err error) {
		if first == nil && !errors.Is(err, unix.ENOENT) {
			first = err
		}
	}
	var dir *os.File // of the last level; nil above the root
	fd := unix.AT_FDCWD
	enter := func(next *os.File) {
		if dir != nil {
			release(dir)
		}
		if dir, fd = next, unix.AT_FDCWD; next != nil {
			fd = int(next.Fd())
		}
	}
	defer enter(nil)
	for way := []level{{names: []string{root}}}; ; {
		if here := &way[len(way)-1]; len(here.names) > 0 {
			name := here.names[0]
			here.names = here.names[1:]
			below, opened, err := w.step(fd, name)
			if note(err); opened != nil {
				way = append(way, below)
				enter(opened)
			}
			continue
		} else if len(way) == 1 {
			return first
		}
		left := way[len(way)-1].name
		var parent *os.File
		if way = way[:len(way)-1]; len(way) > 1 {
			var id fileID
			var err error
			if parent, id, err = openDirectory(fd, ".."); err != nil {
				return err
			} else if id != way[len(way)-1].id {
				release(parent)
				return errMoved
			}
		}
		if enter(parent); w.leave != nil {
			note(w.leave(fd, left))
		}
	}
}

// step visits one entry. It returns it opened if it is a directory with entries.
func (w walker) step(parent int, name string) (level, *os.File, error) {
	if w.settles != nil && w.settles(parent, name) {
		return level{}, nil, nil
	}
	var stat unix.Stat_t
	if err := unix.Fstatat(parent, name, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return level{}, nil, err
	}
	if err := w.visit(parent, name, &stat); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return level{}, nil, err
	}
	dir, id, err := openDirectory(parent, name)
	if err != nil {
		return level{}, nil, err
	}
	names, err := dir.Readdirnames(0)
	if err == nil && len(names) > 0 {
		return level{name, id, names}, dir, nil
	}
	if release(dir); err == nil && w.leave != nil {
		err = w.leave(parent, name)
	}
	return level{}, nil, err
}

func openDirectory(parent int, name string) (*os.File, fileID, error) {
	fd, err := unix.Openat(parent, name, unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fileID{}, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		closeDescriptors(fd)
		return nil, fileID{}, err
	}
	return os.NewFile(uintptr(fd), name), fileID{device: stat.Dev, inode: stat.Ino}, nil
}
