package filetree

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// Create puts node at path, as WriteAll does, but replaces nothing: if something is there, the error is an fs.ErrExist.
func Create(ctx context.Context, store content.Store, node content.Node, path string) error {
	// The path is not cleaned, since only the kernel knows where "link/.." leads.
	dir, name := filepath.Split(strings.TrimRight(path, "/"))
	return write(ctx, store, []content.Entry{{Name: name, Node: node}}, cmp.Or(dir, "."), checkAbsent, syncFile, nil)
}

func checkAbsent(root *os.Root, name string) error {
	_, err := root.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fs.ErrExist)
}

// WriteAll puts each entry at dir/NAME, and makes dir if need be. A recipe
// becomes a file of its bytes.
//
// Whatever was at a name is replaced whole, and only once every entry has been
// fetched, verified and written beside it: a failure leaves no partial file or
// tree, and nor does a loss of power. No link below dir is followed, and nothing is replaced
// if one of the names holds a mount, or a directory that may not be changed.
func WriteAll(ctx context.Context, store content.Store, entries []content.Entry, dir string) error {
	return WriteChosen(ctx, store, entries, dir, nil)
}

// WriteChosen is WriteAll that asks choose at the last moment which of the entries to put in place.
func WriteChosen(
	ctx context.Context, store content.Store, entries []content.Entry, dir string, choose func() ([]content.Entry, error),
) error {
	return write(ctx, store, entries, dir, checkRemovable, syncFile, choose)
}

// WriteUnsynced is WriteAll for a caller that checks the files again after a loss of power, which can leave them short.
func WriteUnsynced(ctx context.Context, store content.Store, entries []content.Entry, dir string) error {
	return write(ctx, store, entries, dir, checkNoMount, func(int) error { return nil }, nil)
}

// write asks mayTake about every name at the last moment, before it moves the first into place.
// It gives sync each file's descriptor once that is written.
func write(
	ctx context.Context, store content.Store, entries []content.Entry, dir string, mayTake func(*os.Root, string) error, sync func(fd int) error,
	choose func() ([]content.Entry, error),
) (err error) {
	for _, entry := range entries {
		if err := CheckName(entry.Name); err != nil {
			return err
		}
	}
	listings, err := fetchListings(ctx, store, entries)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()

	scratch := ".quarry-" + rand.Text()
	fresh, old := scratch+"/new", scratch+"/old"
	defer func() { err = errors.Join(err, removeAll(root, scratch)) }()
	if err := root.Mkdir(scratch, 0o700); err != nil {
		return err
	}
	if err := errors.Join(root.Mkdir(fresh, 0o700), root.Mkdir(old, 0o700)); err != nil {
		return err
	}
	staging, err := root.OpenRoot(fresh)
	if err != nil {
		return err
	}
	defer func() { _ = staging.Close() }()
	if err := unpack(ctx, store, entries, listings, staging, sync); errors.Is(err, fs.ErrExist) {
		//nolint:errorlint // An fs.ErrExist would say that the destination is taken.
		return fmt.Errorf("the disk of %s takes two names for one, as when they differ only in case: %v", dir, err)
	} else if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := mayTake(root, entry.Name); err != nil {
			return fmt.Errorf("cannot write %s in %s: %w", entry.Name, dir, err)
		}
	}
	if choose != nil {
		if entries, err = choose(); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		if err := replace(root, entry.Name, fresh+"/"+entry.Name, old+"/"+entry.Name); err != nil {
			return err
		}
	}
	return nil
}

// CheckName refuses a name that cannot be that of one entry in a directory.
func CheckName(name string) error {
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("%q cannot be the name of a file", name)
	}
	return nil
}

// replace moves fresh to name. One rename does so unless a directory is involved;
// then what is there steps aside first, and comes back if the move fails.
func replace(root *os.Root, name, fresh, aside string) error {
	if root.Rename(fresh, name) == nil {
		return nil
	}
	if err := root.Rename(name, aside); errors.Is(err, fs.ErrNotExist) {
		return root.Rename(fresh, name)
	} else if err != nil {
		return err
	}
	if err := root.Rename(fresh, name); err != nil {
		return errors.Join(err, root.Rename(aside, name))
	}
	return nil
}
