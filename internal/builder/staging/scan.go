package staging

// A step may do anything to its copies, and none of it may reach the next step.
// Whatever changes a file, a link or a directory moves its change time, which no
// step can set. So one look at each copy finds all that the step has done.

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
)

// A signature is what shows that something has touched a file or a directory.
type signature struct {
	inode, size, attributes uint64
	mode                    uint16
	born, changed           unix.StatxTimestamp
}

func signatureOf(path string) (signature, error) { return signatureAt(unix.AT_FDCWD, path) }

func signatureAt(dir int, name string) (signature, error) {
	var stat unix.Statx_t
	if err := unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat); err != nil {
		return signature{}, &fs.PathError{Op: "examine", Path: name, Err: err}
	}
	return signature{stat.Ino, stat.Size, stat.Attributes, stat.Mode, stat.Btime, stat.Ctime}, nil
}

// canKeepCopies makes and removes a directory, to learn whether a copy there can serve two steps unseen.
// That takes ext4, which lists a directory in an order that tells nothing of its past and
// times the writes through a mapping, and change times that miss no change within one tick (Linux 6.13).
func canKeepCopies(dir string) bool {
	if makeDirectory(dir) != nil {
		return false
	}
	defer func() { _ = os.Remove(dir) }() // or else it goes with the Stager's directory
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil || disk.Type != unix.EXT4_SUPER_MAGIC || !blobs.FreezeAccessTimes(dir) {
		return false
	}
	const tries = 32
	var last snapshot
	for range tries {
		next, err := finish(dir, nil, nil)
		if err != nil || next.signature == last.signature {
			return false
		}
		last = next
	}
	return true
}

// A scanResult is how a work directory's upper directory differs from its copies.
type scanResult struct {
	spoiled bool      // a copy has changed or gone, and the rest is incomplete
	worn    bool      // a directory has another mode or size
	touched []touched // directories
}

type touched struct {
	dir      string
	snapshot *snapshot
	added    []fs.DirEntry
}

func (f *scanResult) isEmpty() bool { return !f.spoiled && len(f.touched) == 0 }

// scan follows no link, provided that no process of a step is left.
func (b *workDir) scan() *scanResult {
	f := new(scanResult)
	f.spoiled = !f.examine(b.upper(), b.copies, &b.snapshot)
	return f
}

func (f *scanResult) examine(dir string, tree *trees.Tree, r *snapshot) (intact bool) {
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(fd) }()
	now, err := signatureAt(fd, ".")
	if err != nil || now.inode != r.signature.inode {
		return false
	}
	if now != r.signature {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return false
		}
		t := touched{dir: dir, snapshot: r}
		for _, entry := range entries {
			if _, _, isInput := tree.Child(entry.Name()); !isInput {
				t.added = append(t.added, entry)
			}
		}
		f.touched = append(f.touched, t)
		f.worn = f.worn || now.mode != r.signature.mode || now.size != r.signature.size
	}
	for i, child := range tree.Children {
		if name := tree.Entries[i].Name; child != nil {
			intact = f.examine(dir+"/"+name, child, &r.below[i])
		} else {
			now, err := signatureAt(fd, name)
			intact = err == nil && now == r.below[i].signature
		}
		if !intact {
			return false
		}
	}
	return true
}

// Written serves as sandbox.Spec.Written. Without a call of it, no copy is kept.
func (st *Stage) Written() (paths []string) {
	if st.Lasting {
		turn := st.stager.turns.Take(st.ctx)
		st.found = st.workDir.scan()
		turn.End()
	}
	if st.found == nil || st.found.spoiled || st.found.worn {
		st.found = nil
		return []string{st.Upper}
	}
	for _, t := range st.found.touched {
		for _, entry := range t.added {
			paths = append(paths, t.dir+"/"+entry.Name())
		}
	}
	return paths
}

// IsCopy reports whether an output is a copy that a later step may get, and that must therefore gain no other link.
func (st *Stage) IsCopy(file blobs.Written) bool {
	return st.found != nil && st.workDir.copies.Find(strings.TrimPrefix(file.Path, st.Upper+"/")).Kind != 0
}

// restore leaves the upper directory with its copies and nothing else.
func (b *workDir) restore(f *scanResult) error {
	for _, t := range f.touched {
		err := b.resetSettings(t.dir)
		for _, entry := range t.added {
			err = errors.Join(err, b.remove(t.dir+"/"+entry.Name(), entry.IsDir()))
		}
		if *t.snapshot, err = finish(t.dir, t.snapshot.below, err); err != nil {
			return err
		}
	}
	return nil
}
