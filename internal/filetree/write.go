package filetree

// Every file of a user's is written here: first whole, in a scratch directory, and then moved into place.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Move allows one change below a directory. What has been written under Name goes there. If nothing has,
// what is there is removed. With only a Name, it replaces nothing.
type Move struct {
	Name string
	// Over lists what may be lost at Name. It is compared with what has really been taken away, and anything else
	// is put back. To write, list the new content too.
	Over         []content.Node
	OverAnything bool
}

// A Guard is asked at the last moment which moves to make, in their order.
type Guard func() ([]Move, error)

// Create puts node at path, as WriteAll does, but replaces nothing: if something is there, the error is an fs.ErrExist.
func Create(ctx context.Context, store content.Store, node content.Node, path string) error {
	dir, name := split(path)
	w := writing{dir: dir, sync: syncFile, mayTake: checkAbsent, guard: allow(Move{Name: name})}
	return w.entries(ctx, store, []content.Entry{{Name: name, Node: node}})
}

// CreateFile is Create for a file that fill writes.
func CreateFile(path string, mode os.FileMode, fill func(*os.File) error) error {
	dir, name := split(path)
	return writing{dir: dir, sync: syncFile, mayTake: checkAbsent, guard: allow(Move{Name: name})}.file(name, mode, fill)
}

// WriteFile is WriteGuarded for one file of given bytes.
func WriteFile(dir, name string, data []byte, mode os.FileMode, guard Guard) error {
	return writing{dir: dir, sync: syncFile, mayTake: checkRemovable, guard: guard}.file(name, mode, Bytes(data))
}

// Bytes fills a file with data.
func Bytes(data []byte) func(*os.File) error {
	return func(file *os.File) error {
		_, err := file.Write(data)
		return err
	}
}

// WriteAll puts each entry at dir/NAME, and makes dir if need be. A recipe
// becomes a file of its bytes.
//
// Whatever was at a name is replaced whole, and only once every entry has been
// fetched, verified and written beside it: a failure leaves no partial file or
// tree, and nor does a loss of power. No link below dir is followed, and nothing is replaced
// if one of the names holds a mount, or a directory that may not be changed.
func WriteAll(ctx context.Context, store content.Store, entries []content.Entry, dir string) error {
	return writing{dir: dir, sync: syncFile, mayTake: checkRemovable}.overAnything(ctx, store, entries)
}

// WriteUnsynced is WriteAll for a caller that checks the files again after a loss of power, which can leave them short.
func WriteUnsynced(ctx context.Context, store content.Store, entries []content.Entry, dir string) error {
	w := writing{dir: dir, sync: func(int) error { return nil }, mayTake: checkNoMount}
	return w.overAnything(ctx, store, entries)
}

// WriteGuarded is WriteAll that makes only the moves of guard. Names may be paths.
// If a move meets what it may not replace, or a file that is open for writing, the error is an fs.ErrExist.
func WriteGuarded(ctx context.Context, store content.Store, entries []content.Entry, dir string, guard Guard) error {
	w := writing{dir: dir, sync: syncFile, mayTake: checkRemovable, guard: guard, sparesOpen: true}
	return w.entries(ctx, store, entries)
}

// CheckName refuses a name that cannot be that of one entry in a directory.
func CheckName(name string) error {
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("%q cannot be the name of a file", name)
	}
	return nil
}

func checkPath(path string) (err error) {
	for name := range strings.SplitSeq(path, "/") {
		err = cmp.Or(err, CheckName(name))
	}
	return err
}

// split does not clean the path, since only the kernel knows where "link/.." leads.
func split(path string) (dir, name string) {
	dir, name = filepath.Split(strings.TrimRight(path, "/"))
	return cmp.Or(dir, "."), name
}

func allow(moves ...Move) Guard { return func() ([]Move, error) { return moves, nil } }

func checkAbsent(root *os.Root, name string) error {
	_, err := root.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fs.ErrExist)
}

type writing struct {
	dir     string
	sync    func(fd int) error           // gets each file and directory once that is written
	mayTake func(*os.Root, string) error // is asked about every name before the first move
	guard   Guard
	// sparesOpen takes a file that is open for writing as changed, since a later write to it would be lost.
	sparesOpen bool
}

func (w writing) overAnything(ctx context.Context, store content.Store, entries []content.Entry) error {
	moves := make([]Move, len(entries))
	for i, entry := range entries {
		if err := CheckName(entry.Name); err != nil {
			return err
		}
		moves[i] = Move{Name: entry.Name, OverAnything: true}
	}
	w.guard = allow(moves...)
	return w.entries(ctx, store, entries)
}

func (w writing) entries(ctx context.Context, store content.Store, entries []content.Entry) error {
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name
	}
	listings, err := fetchListings(ctx, store, entries)
	if err != nil {
		return err
	}
	return w.write(names, func(staging *os.Root) error {
		err := unpack(ctx, store, entries, listings, staging, w.sync)
		if errors.Is(err, fs.ErrExist) {
			//nolint:errorlint // An fs.ErrExist would say that the destination is taken.
			return fmt.Errorf("the disk of %s takes two names for one, as when they differ only in case: %v", w.dir, err)
		}
		return err
	})
}

func (w writing) file(name string, mode os.FileMode, fill func(*os.File) error) error {
	return w.write([]string{name}, func(staging *os.Root) error {
		return (&unpacker{root: staging, sync: w.sync}).create(destination{name, mode}, fill)
	})
}

// write has stage make the names in an empty directory, and then makes the guard's moves.
func (w writing) write(names []string, stage func(*os.Root) error) (err error) {
	staged := make(map[string]bool, len(names))
	for _, name := range names {
		if err := checkPath(name); err != nil {
			return err
		}
		staged[name] = true
	}
	if err := w.makeDirectory(w.dir); err != nil {
		return err
	}
	root, err := os.OpenRoot(w.dir)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	sweep(root)
	s, err := newScratch(root)
	if err != nil {
		return fmt.Errorf("cannot write in %s: %w", w.dir, err)
	}
	s.sparesOpen = w.sparesOpen
	defer func() { err = errors.Join(err, s.discard()) }()
	staging, err := root.OpenRoot(s.name + freshPart)
	if err != nil {
		return err
	}
	defer func() { _ = staging.Close() }()
	if err := stage(staging); err != nil {
		return err
	}
	for _, name := range names {
		if err := w.mayTake(root, name); err != nil {
			return fmt.Errorf("cannot write %s in %s: %w", name, w.dir, err)
		}
	}
	moves, err := w.guard()
	if err != nil {
		return err
	}
	for _, move := range moves {
		if staged[move.Name] {
			continue
		} else if err := cmp.Or(checkPath(move.Name), w.mayTake(root, move.Name)); err != nil {
			return fmt.Errorf("cannot remove %s from %s: %w", move.Name, w.dir, err)
		}
	}
	return s.moveAll(moves, staged, w.sync)
}

// makeDirectory is os.MkdirAll that syncs the parent of each directory that it makes.
func (w writing) makeDirectory(dir string) error {
	parent, _ := split(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := cmp.Or(w.makeDirectory(parent), os.MkdirAll(dir, 0o777)); err != nil {
		return err
	}
	return syncDirectory(os.Open, parent, w.sync)
}
