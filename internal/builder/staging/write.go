package staging

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

var fixedTimes = []unix.Timespec{{Sec: blobs.FixedTime}, {Sec: blobs.FixedTime}}

// A copy of a tree, in a directory that the builder can reach.
type copied struct {
	dir  string
	tree *trees.Tree
}

func (c copied) child(name string) (content.Node, copied) {
	node, tree, _ := c.tree.Child(name)
	return node, copied{c.dir + "/" + name, cmp.Or(tree, trees.Empty)}
}

// A writer makes copies of trees.
type writer struct {
	blobs    *blobs.Cache
	turn     *priority.Turn
	uid, gid int // of what it makes, or -1 for the builder's own
}

// inDirectory opens one for use, since a path through /proc is slow to walk.
func inDirectory(parent int, name string, use func(dir int) error) error {
	dir, err := unix.Openat(parent, name, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: name, Err: err}
	}
	defer func() { _ = unix.Close(dir) }()
	return use(dir)
}

// write fills dir, the empty directory of want. What old has too is moved from there, which spoils old.
//
// A tmpfs lists a directory by when each name came into it, mostly the newest first. Every directory that differs is
// made anew, in one order, so no listing tells of old.
func (w writer) write(ctx context.Context, dir int, want, old copied) error {
	for _, entry := range slices.Backward(want.tree.Entries) {
		_, to := want.child(entry.Name)
		had, from := old.child(entry.Name)
		err := w.turn.Yield(ctx)
		switch {
		case err != nil:
		case had == entry.Node:
			err = os.Rename(from.dir, to.dir)
		case entry.Kind == content.KindDirectory:
			if err = os.NewSyscallError("mkdir", unix.Mkdirat(dir, entry.Name, 0o755)); err == nil {
				err = inDirectory(dir, entry.Name, func(below int) error { return w.write(ctx, below, to, from) })
			}
		case entry.Kind == content.KindLink:
			if err = os.Symlink(entry.Target, to.dir); err == nil {
				err = w.finishAt(dir, entry.Name)
			}
		default:
			err = w.writeFile(ctx, dir, entry)
		}
		if err != nil {
			return err
		}
	}
	return w.finishAt(dir, ".")
}

func (w writer) writeFile(ctx context.Context, dir int, entry content.Entry) error {
	mode := uint32(0o644)
	if entry.Executable {
		mode = 0o755
		// A child that held the descriptor until its exec would make the file "busy" for the step.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	fd, err := unix.Openat(dir, entry.Name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, mode)
	if err != nil {
		return &fs.PathError{Op: "create", Path: entry.Name, Err: err}
	}
	err = w.blobs.Copy(ctx, entry.Ref, descriptor(fd))
	return cmp.Or(err, os.NewSyscallError("close", unix.Close(fd)), w.finishAt(dir, entry.Name))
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

// finishAt gives an entry its owner and times.
func (w writer) finishAt(dir int, path string) error {
	err := unix.UtimesNanoAt(dir, path, fixedTimes, unix.AT_SYMLINK_NOFOLLOW)
	if err == nil && w.uid >= 0 {
		err = unix.Fchownat(dir, path, w.uid, w.gid, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil {
		return &fs.PathError{Op: "set the times and owner of", Path: path, Err: err}
	}
	return nil
}

// makeParents makes those of the directories that are absent. Each comes after its own parent.
func (w writer) makeParents(root int, parents []string) error {
	for _, parent := range parents {
		if err := unix.Mkdirat(root, parent, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return &fs.PathError{Op: "mkdir", Path: parent, Err: err}
		}
	}
	for _, parent := range parents {
		if err := w.finishAt(root, parent); err != nil {
			return err
		}
	}
	return w.finishAt(root, ".")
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
