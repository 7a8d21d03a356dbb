package staging

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

var fixedTimes = []unix.Timespec{{Sec: blobs.FixedTime}, {Sec: blobs.FixedTime}}

// A copy of a tree, in a directory that the builder can reach.
type copied struct {
	dir    string
	tree   *trees.Tree
	doubts *doubts // if a step has had it
}

// A writer makes copies of trees.
type writer struct {
	*Stager
	turn     *priority.Turn
	uid, gid int // of what it makes, or -1 for the builder's own
}

// An opened copy has a descriptor in place of its path, which is slow to walk and might lead through a link.
type opened struct {
	fd   int
	tree *trees.Tree
}

// open gives an empty tree with its error.
func open(parent int, name string, tree *trees.Tree) (opened, error) {
	fd, err := unix.Openat(parent, name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return opened{-1, trees.Empty}, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return opened{fd, tree}, nil
}

// copy is write, once the blobs are here and it has a turn.
func (w writer) copy(ctx context.Context, want, old copied, further []string) error {
	return w.inTurn(ctx, want.tree, old.tree, func(w writer) error {
		return w.write(ctx, unix.AT_FDCWD, unix.AT_FDCWD, want, old, further)
	})
}

// inTurn calls do with a turn, once those of a tree's blobs are here that another lacks.
func (w writer) inTurn(ctx context.Context, want, has *trees.Tree, do func(writer) error) error {
	hold, err := w.Blobs.Acquire(ctx, appendNew(nil, want, has))
	if err != nil {
		return err
	}
	defer hold.Release()
	w.turn = w.Turns.Take(ctx)
	defer w.turn.End()
	if err := ctx.Err(); err != nil {
		return err
	}
	return do(w)
}

// write fills the empty directory of want, which lies in parent. What old has too is moved from there, and so spoils
// old, which lies in oldParent. Then it makes those of the further directories that are absent.
//
// A tmpfs lists a directory by when each name came into it, mostly the newest first. Every directory that differs is
// made anew, in one order, so no listing tells of old.
func (w writer) write(ctx context.Context, parent, oldParent int, want, old copied, further []string) error {
	to, err := open(parent, want.dir, want.tree)
	if err != nil {
		return err
	}
	defer descriptor(to.fd).close()
	from := opened{-1, trees.Empty}
	if old.tree != nil && old.tree.Files > 0 {
		from, _ = open(oldParent, old.dir, old.tree) // or else nothing comes from there
		defer descriptor(from.fd).close()
	}
	if err := w.writeEntries(ctx, to, from, old.doubts); err != nil {
		return err
	}
	for _, dir := range further {
		if err := unix.Mkdirat(to.fd, dir, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return &fs.PathError{Op: "mkdir", Path: dir, Err: err}
		}
	}
	for _, dir := range further {
		if err := w.finishAt(to.fd, dir); err != nil {
			return err
		}
	}
	return w.finishAt(to.fd, "")
}

func (w writer) writeEntries(ctx context.Context, to, from opened, d *doubts) (err error) {
	var helpers errgroup.Group
	usable := make([]bool, len(to.tree.Entries))
	for i, entry := range to.tree.Entries {
		had, _, _ := from.tree.Child(entry.Name)
		if usable[i] = had == entry.Node; usable[i] && d.of(entry.Name) != nil {
			_ = w.share(ctx, &helpers, to.tree, i, func(w writer) error {
				usable[i] = w.turn.Yield(ctx) == nil && w.isAsNew(ctx, from.fd, entry, to.tree.Children[i], d.of(entry.Name))
				return nil
			})
		}
	}
	err = helpers.Wait()
	for i := len(usable) - 1; i >= 0 && err == nil; i-- {
		name := to.tree.Entries[i].Name
		if !usable[i] || unix.Renameat(from.fd, name, to.fd, name) != nil { // a step may have left its directory read-only
			err = cmp.Or(w.turn.Yield(ctx), w.writeEntry(ctx, &helpers, to, from, d, i))
		}
	}
	return cmp.Or(err, helpers.Wait())
}

// share does the work for one entry, or leaves it to a helper if it is much and a processor is idle.
func (w writer) share(
	ctx context.Context, helpers *errgroup.Group, dir *trees.Tree, i int, work func(writer) error,
) error {
	const leastEntries, leastBytes = 16, 256 << 10
	if tree := dir.Children[i]; dir.Entries[i].Size >= leastBytes || tree != nil && tree.Weight >= leastEntries {
		if spare := w.turn.Spare(ctx); spare != nil {
			helper := w
			helper.turn = spare
			helpers.Go(func() error {
				defer spare.End()
				return work(helper)
			})
			return nil
		}
	}
	return work(w)
}

// writeEntry makes the name at once. A directory may be filled by helpers.
func (w writer) writeEntry(ctx context.Context, helpers *errgroup.Group, to, from opened, d *doubts, i int) error {
	entry, tree := to.tree.Entries[i], to.tree.Children[i]
	switch entry.Kind {
	case content.KindDirectory:
		if err := unix.Mkdirat(to.fd, entry.Name, modeOf(entry.Node)); err != nil {
			return os.NewSyscallError("mkdir", err)
		}
		_, old, _ := from.tree.Child(entry.Name)
		return w.share(ctx, helpers, to.tree, i, func(w writer) error {
			want := copied{dir: entry.Name, tree: tree}
			return w.write(ctx, to.fd, from.fd, want, copied{entry.Name, old, d.of(entry.Name)}, nil)
		})
	case content.KindLink:
		err := os.NewSyscallError("symlink", unix.Symlinkat(entry.Target, to.fd, entry.Name))
		return cmp.Or(err, w.finishAt(to.fd, entry.Name))
	}
	return w.writeFile(ctx, to.fd, entry)
}

// modeOf takes no link.
func modeOf(node content.Node) uint32 {
	switch {
	case node.Kind == content.KindDirectory:
		return unix.S_IFDIR | 0o755
	case node.Executable:
		return unix.S_IFREG | 0o755
	}
	return unix.S_IFREG | 0o644
}

func (w writer) writeFile(ctx context.Context, dir int, entry content.Entry) error {
	if entry.Executable { // A child that held the descriptor until its exec would make the file "busy" for the step.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	fd, err := unix.Openat(dir, entry.Name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, modeOf(entry.Node))
	if err != nil {
		return &fs.PathError{Op: "create", Path: entry.Name, Err: err}
	}
	err = w.Blobs.Copy(ctx, entry.Ref, descriptor(fd))
	return cmp.Or(err, w.finishAt(fd, ""), os.NewSyscallError("close", unix.Close(fd)))
}

// A descriptor saves an os.File's system call and finalizer.
type descriptor int

func (d descriptor) Write(data []byte) (written int, _ error) {
	for written < len(data) {
		n, err := unix.Write(int(d), data[written:])
		if err != nil {
			return written, os.NewSyscallError("write", err)
		}
		written += n
	}
	return written, nil
}

func (d descriptor) close() { _ = unix.Close(int(d)) }

// finishAt gives an entry its owner and times. With no path, dir is the entry itself, which spares two look-ups.
func (w writer) finishAt(dir int, path string) error {
	const flags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_EMPTY_PATH
	err := unix.UtimesNanoAt(dir, path, fixedTimes, flags)
	if err == nil && w.uid >= 0 {
		err = unix.Fchownat(dir, path, w.uid, w.gid, flags)
	}
	if err != nil {
		return &fs.PathError{Op: "set the times and owner of", Path: path, Err: err}
	}
	return nil
}

// appendNew adds the files that writing want over old has to read.
func appendNew(refs []content.Ref, want, old *trees.Tree) []content.Ref {
	for _, d := range trees.Differences(old, want) {
		if d.NewNode.Kind == content.KindFile {
			refs = append(refs, d.NewNode.Ref)
		} else if d.New != nil {
			refs = appendNew(refs, d.New, cmp.Or(d.Old, trees.Empty))
		}
	}
	return refs
}
