package ninja

// An edge may change or remove a file that the generator wrote in the build directory. A clean build
// would start from the generator's version, so that is kept, and put back whenever it is needed again.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

func (b *build) originalsDir() string { return path.Join(b.runner.Dir, state.Dir, "originals") }

func originalName(signature disk.Signature) string { return fmt.Sprintf("%016x", uint64(signature)) }

// keepOriginal is called before an edge first changes a file.
func (b *build) keepOriginal(id disk.ID) {
	written := slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
		w := m.record.Write(id)
		return w != nil && w.After == b.files.Sign(id, disk.Bytes) || b.made(m, id)
	})
	if b.isScratch(id) && b.files.Stat(id).IsRegular() && !written && !slices.Contains(bookkeeping, b.files.Name(id)) && os.MkdirAll(b.originalsDir(), 0o777) == nil {
		// Without the copy, the edge finds its earlier change, as it does under ninja.
		_ = copyFile(b.files.Path(id), b.temporaryName(), path.Join(b.originalsDir(), originalName(b.files.Sign(id, disk.Bytes))))
	}
}

// restoreOriginal reports whether it has put back a file as it was before m changed it.
func (b *build) restoreOriginal(m *task, id disk.ID) bool {
	w := m.record.Write(id)
	if w == nil || w.Before == disk.Absent || w.Before == b.files.Sign(id, disk.Bytes) || !b.isScratch(id) {
		return false
	}
	original := path.Join(b.originalsDir(), originalName(w.Before))
	if !disk.StatOf(original).Exists() || b.isInGit(id) || b.isTracked(id) {
		return false
	}
	defer b.files.Rescan()
	_, err := b.take(id, replaced, toUndoARun)
	return err == nil && copyFile(original, b.temporaryName(), b.files.Path(id)) == nil
}

// dropOriginals removes those that no record needs.
func (b *build) dropOriginals() {
	names, _ := disk.ReadNames(b.originalsDir()) // most builds have none
	if len(names) == 0 || !b.state.Changed {
		return
	}
	needed := map[string]bool{}
	for _, record := range b.state.Records {
		for _, w := range record.Wrote {
			if w.Before != disk.Absent {
				needed[originalName(w.Before)] = true
			}
		}
	}
	for _, name := range names {
		if !needed[name] {
			_ = os.Remove(path.Join(b.originalsDir(), name)) // it only takes room
		}
	}
}

// copyFile keeps a file's mode and time. The copy is made at via, on the same disk as to, so that it appears whole.
func copyFile(from, via, to string) error {
	if target, err := os.Readlink(from); err == nil {
		return errors.Join(os.Symlink(target, via), os.Rename(via, to))
	}
	source, err := disk.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(via, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	stat := disk.StatOf(from)
	_, err = io.Copy(copied, source)
	if err = errors.Join(err, copied.Chmod(os.FileMode(stat.Mode).Perm()), copied.Close(), os.Chtimes(via, time.Time{}, time.Unix(0, stat.Modified))); err != nil {
		return errors.Join(err, os.Remove(via))
	}
	ownerOf(stat).give(via)
	return os.Rename(via, to)
}
