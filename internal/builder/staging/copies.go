package staging

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

// A snapshot is how one copy of an input looked when the builder last touched it.
type snapshot struct {
	signature signature
	sum       blobs.Checksum // of a file
	below     []snapshot     // parallel to the entries of a directory
}

// copy turns the work directory's upper directory into the step's own copy of the inputs.
func (st *Stage) copy(ctx context.Context, inputs *trees.Tree) error {
	b := st.workDir
	originals, err := st.stager.blobs.AcquireOriginals(ctx, appendFiles(nil, patch(inputs, []*trees.Tree{b.copies})))
	if err != nil {
		return err
	}
	defer originals.Release()
	turn := st.stager.turns.Take(ctx)
	defer turn.End()
	if b.snapshot, err = (copier{b, originals, func() error { return turn.Yield(ctx) }}).reshape(b.upper(), b.copies, b.snapshot.below, inputs); err == nil {
		b.copies = inputs
	}
	return err
}

// A copier makes one tree of copies out of another. It renames and overwrites
// what is no longer wanted, since freeing and taking inodes costs several times as much.
// It renames only within a directory, which takes no lock of the whole file system.
type copier struct {
	workDir   *workDir
	originals *blobs.Originals
	yield     func() error
}

const unpaired = -1

func (c copier) reshape(dir string, have *trees.Tree, snapshots []snapshot, want *trees.Tree) (snapshot, error) {
	if err := c.yield(); err != nil {
		return snapshot{}, err
	}
	// How far a directory has grown would tell of its past. So one that may pass a block keeps its names, or starts anew.
	renamed := len(have.Entries) > 0 && !slices.EqualFunc(have.Entries, want.Entries, sameName)
	if renamed && (isWide(have) || isWide(want)) {
		if err := cmp.Or(c.workDir.remove(dir, true), c.workDir.makeDirectory(dir)); err != nil {
			return snapshot{}, err
		}
		have, renamed = trees.Empty, false
	}
	sources, surplus := pair(have, want)
	for _, i := range surplus {
		if err := c.workDir.remove(dir+"/"+have.Entries[i].Name, have.Children[i] != nil); err != nil {
			return snapshot{}, err
		}
	}
	below := make([]snapshot, len(want.Entries))
	for i, from := range sources {
		var err error
		switch entry := &want.Entries[i]; {
		case from == unpaired:
			below[i], err = c.create(dir+"/"+entry.Name, entry.Node, want.Children[i])
		case have.Entries[from] == *entry:
			below[i] = snapshots[from]
		default:
			path := dir + "/" + entry.Name
			if old := have.Entries[from].Name; old != entry.Name {
				err = rename(dir+"/"+old, path)
			}
			if err == nil && entry.Kind == content.KindDirectory {
				below[i], err = c.reshape(path, have.Children[from], snapshots[from].below, want.Children[i])
			} else if err == nil {
				below[i], err = c.write(path, 0, have.Entries[from].Size, entry.Node)
			}
		}
		if err != nil {
			return snapshot{}, err
		}
	}
	finished, err := finish(dir, below, nil)
	if err == nil && renamed && finished.signature.size > maxSpareBytes {
		err = errDirectoryChanged
	}
	return finished, err
}

func sameName(a, b content.Entry) bool { return a.Name == b.Name }

// isWide reports whether a directory's entries take most of a block of ext4.
func isWide(tree *trees.Tree) bool {
	const entryBytes = 11 // at most, beside its name
	bytes := 0
	for i := range tree.Entries {
		bytes += entryBytes + len(tree.Entries[i].Name)
	}
	return bytes > maxSpareBytes*3/4
}

func (c copier) create(path string, node content.Node, tree *trees.Tree) (snapshot, error) {
	switch node.Kind {
	case content.KindFile:
		return c.write(path, unix.O_CREAT|unix.O_EXCL, 0, node)
	case content.KindLink:
		return finish(path, nil, os.Symlink(node.Target, path))
	}
	if err := c.workDir.makeDirectory(path); err != nil {
		return snapshot{}, err
	}
	return c.reshape(path, trees.Empty, nil, tree)
}

// write is like finish for a file, which it first fills.
func (c copier) write(path string, flags int, oldSize int64, node content.Node) (r snapshot, err error) {
	key := blobs.KeyOf(node)
	file, err := blobs.Open(path, unix.O_WRONLY|flags, key.Mode())
	if err != nil {
		return r, err
	}
	if r.sum, err = c.originals.Copy(key, file); err == nil && oldSize > key.Size {
		err = file.Truncate(key.Size) // after O_TRUNC, ext4 would send the bytes to the disk at once
	}
	if err = cmp.Or(err, blobs.StampOpen(file)); err == nil {
		r.signature, err = signatureAt(int(file.Fd()), "")
	}
	if err == nil && r.signature.size != uint64(key.Size) {
		err = ErrCopyChanged
	}
	return r, errors.Join(err, file.Close())
}

// finish gives a copy the fixed times and notes how it looks, unless making it has failed.
func finish(path string, below []snapshot, failure error) (snapshot, error) {
	if failure != nil {
		return snapshot{}, failure
	}
	stamping := blobs.Stamp(path)
	now, err := signatureOf(path)
	return snapshot{signature: now, below: below}, errors.Join(stamping, err)
}

// pair chooses, for each wanted entry, the present one to make it from: that of its
// name, or else an unwanted one of like size. The surplus must go before any is renamed.
func pair(have, want *trees.Tree) (sources, surplus []int) {
	sources = slices.Repeat([]int{unpaired}, len(want.Entries))
	var unwanted, absent []int
	align(have, want, func(h, w int) {
		switch {
		case w == unpaired:
			unwanted = append(unwanted, h)
		case h == unpaired:
			absent = append(absent, w)
		case have.Entries[h].Node == want.Entries[w].Node || canBecome(have.Entries[h].Node, want.Entries[w].Node):
			sources[w] = h
		default:
			surplus, absent = append(surplus, h), append(absent, w)
		}
	})
	slices.SortFunc(unwanted, largestFirst(have))
	slices.SortFunc(absent, largestFirst(want))
	for _, w := range absent {
		if at := slices.IndexFunc(unwanted, func(h int) bool { return canBecome(have.Entries[h].Node, want.Entries[w].Node) }); at >= 0 {
			sources[w] = unwanted[at]
			unwanted = slices.Delete(unwanted, at, at+1)
		}
	}
	return sources, append(surplus, unwanted...)
}

func canBecome(from, to content.Node) bool {
	return from.Kind == to.Kind && from.Executable == to.Executable && to.Kind != content.KindLink
}

func largestFirst(tree *trees.Tree) func(i, j int) int {
	return func(i, j int) int {
		return cmp.Or(cmp.Compare(entryEffort(tree, j), entryEffort(tree, i)), cmp.Compare(tree.Entries[j].Size, tree.Entries[i].Size))
	}
}

// align visits each name of two directories, with its index in both.
func align(have, want *trees.Tree, visit func(h, w int)) {
	for h, w := 0, 0; h < len(have.Entries) || w < len(want.Entries); {
		switch {
		case w == len(want.Entries) || (h < len(have.Entries) && have.Entries[h].Name < want.Entries[w].Name):
			visit(h, unpaired)
			h++
		case h == len(have.Entries) || have.Entries[h].Name != want.Entries[w].Name:
			visit(unpaired, w)
			w++
		default:
			visit(h, w)
			h, w = h+1, w+1
		}
	}
}
