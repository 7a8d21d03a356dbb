package filetree

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// A spot is a name in an open directory.
type spot struct {
	dir  *os.File
	name string
}

// moveAll makes the moves in order, up to the first that fails, and syncs the directories that they change.
func (s *scratch) moveAll(moves []Move, staged map[string]bool, sync func(fd int) error) error {
	top, err := s.root.Open(".")
	if err != nil {
		return err
	}
	defer func() { _ = top.Close() }()
	changed := map[string]bool{".": true}
	for i, move := range moves {
		if err := s.move(top, i, move, staged[move.Name]); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s in %s has changed meanwhile or is open for writing, and is left as it is: %w", move.Name, s.root.Name(), err)
		} else if err != nil {
			return fmt.Errorf("cannot replace %s in %s: %w", move.Name, s.root.Name(), err)
		}
		for dir := path.Dir(move.Name); !changed[dir]; dir = path.Dir(dir) {
			changed[dir] = true
		}
	}
	for dir := range changed {
		err = cmp.Or(err, syncDirectory(s.root.Open, dir, sync))
	}
	return err
}

func (s *scratch) move(top *os.File, number int, move Move, staged bool) error {
	parent, err := openParent(s.root, move.Name, staged)
	if err != nil {
		return err
	}
	defer func() { _ = parent.Close() }()
	place, old := spot{parent, path.Base(move.Name)}, spot{top, fmt.Sprint(s.name, oldPart, "/", number)}
	aside := old
	if !move.OverAnything {
		aside.name = s.doubtedPath(number, move.Over)
	}
	putBack := renameToFree
	if staged {
		fresh := spot{top, s.name + freshPart + "/" + move.Name}
		if move.OverAnything && rename(fresh, place) == nil { // as it does unless a directory is involved
			return nil
		}
		if err := renameToFree(fresh, place); !errors.Is(err, fs.ErrExist) || len(move.Over) == 0 && !move.OverAnything {
			return err
		}
		if err := rename(fresh, aside); err != nil {
			return err
		}
		putBack, err = exchange, exchange(aside, place)
	} else if err = rename(place, aside); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	switch {
	case err != nil || move.OverAnything:
		return err
	case s.isAsNamed(aside.name):
		return rename(aside, old)
	}
	return cmp.Or(putBack(aside, place), fs.ErrExist)
}

// openParent opens the directory that holds a path, through no link and no mount.
func openParent(root *os.Root, name string, create bool) (*os.File, error) {
	dir, err := root.Open(".")
	for names := strings.Split(name, "/"); len(names) > 1 && err == nil; names = names[1:] {
		above := dir
		dir, err = openMember(above, names[0], create)
		_ = above.Close()
	}
	return dir, err
}

func openMember(parent *os.File, name string, create bool) (*os.File, error) {
	at := path.Join(parent.Name(), name)
	if create {
		if err := unix.Mkdirat(int(parent.Fd()), name, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, &os.PathError{Op: "mkdir", Path: at, Err: err}
		}
	}
	fd, err := uninterrupted(func() (int, error) { return openOnSameMount(int(parent.Fd()), name) })
	if errors.Is(err, unix.EXDEV) {
		return nil, fmt.Errorf("something is mounted at %s: unmount it first", at)
	} else if err != nil {
		return nil, &os.PathError{Op: "open", Path: at, Err: err}
	}
	return os.NewFile(uintptr(fd), at), nil
}

func rename(from, to spot) error {
	_, err := uninterrupted(func() (int, error) {
		return 0, unix.Renameat(int(from.dir.Fd()), from.name, int(to.dir.Fd()), to.name)
	})
	return err
}

// renameToFree gives an fs.ErrExist if something is at to.
func renameToFree(from, to spot) error {
	if err := renameToFreeAtOnce(from, to); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if _, err := statMember(int(to.dir.Fd()), to.name); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return rename(from, to)
}

// exchange swaps something in a scratch directory with what is at place. Some disks, such as NFS, need three renames.
func exchange(own, place spot) error {
	if err := exchangeAtOnce(own, place); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	third := spot{own.dir, own.name + "-"}
	if err := rename(place, third); err != nil {
		return err
	}
	if err := renameToFree(own, place); err != nil {
		return errors.Join(err, renameToFree(third, place))
	}
	return rename(third, own)
}

// syncDirectory passes over one that cannot be read, or whose disk syncs no directories.
func syncDirectory(open func(string) (*os.File, error), name string, sync func(fd int) error) error {
	dir, err := open(name)
	if err == nil {
		err = sync(int(dir.Fd()))
		_ = dir.Close()
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
