package volume

// A tmpfs lists a directory by when each name came into it, under rules that differ between kernels. A volume learns
// those from one, so that a step finds the same order in memory and on disk.

import (
	"errors"
	"os"
	"slices"
	"sort"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

type order struct {
	newestFirst     bool
	replacedStays   bool // a name keeps its place when another file is renamed to it
	exchangedStay   bool // so do two names whose files are exchanged
	sourceComesLast bool // if they do not, the first of those counts as the newer
}

func learnOrder() (o order, _ error) {
	tmpfs, err := Mount("tmpfs", "mode=700")
	if err != nil {
		return o, err
	}
	defer tmpfs.Close()
	var errs []error
	// after lists a, b and c, the oldest first, when a has been renamed.
	after := func(target string, flags uint) string {
		dir, err := os.MkdirTemp(pathOf(tmpfs), "")
		if errs = append(errs, err); err != nil {
			return ""
		}
		for _, name := range []string{"/a", "/b", "/c"} {
			errs = append(errs, os.WriteFile(dir+name, nil, 0o600))
		}
		errs = append(errs, unix.Renameat2(unix.AT_FDCWD, dir+"/a", unix.AT_FDCWD, dir+target, flags))
		names, err := Listing(dir)
		if errs = append(errs, err); o.newestFirst {
			slices.Reverse(names)
		}
		return strings.Join(names, "")
	}
	o.newestFirst = after("/a", 0) == "cba"
	o.replacedStays = after("/b", 0) == "bc"
	exchanged := after("/b", unix.RENAME_EXCHANGE)
	o.exchangedStay, o.sourceComesLast = exchanged == "abc", exchanged == "cba"
	return o, errors.Join(errs...)
}

// Listing returns a directory's names in the file system's order.
func Listing(dir string) ([]string, error) {
	opened, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	return opened.Readdirnames(0)
}

func (f *files) Rename(_ cancel, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	defer f.lock().Unlock()
	from, to := f.nodes[in.NodeId], f.nodes[in.Newdir]
	moved, target := from.children[oldName].node, to.children[newName]
	switch {
	case in.Flags&unix.RENAME_EXCHANGE != 0:
		other := target.node
		f.attach(from, oldName, other, f.order.exchangedStay)
		if f.attach(to, newName, moved, f.order.exchangedStay); f.order.sourceComesLast {
			f.attach(from, oldName, other, false)
		}
		return fuse.OK
	case target != nil && len(target.node.children) > 0:
		return fuse.Status(unix.ENOTEMPTY)
	case target != nil:
		defer to.haunt(newName, target.node)
	}
	from.detach(oldName)
	if f.attach(to, newName, moved, f.order.replacedStays); in.Flags&unix.RENAME_WHITEOUT != 0 {
		f.attach(from, oldName, f.newNode(unix.S_IFCHR, in.Owner), false)
	}
	return fuse.OK
}

func (*files) OpenDir(cancel, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

// ReadDir goes by serials, which start after the dots', so a removal meanwhile hides no other name.
func (f *files) ReadDir(_ cancel, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	defer f.lock().Unlock()
	const dots = 2
	dir := f.nodes[in.NodeId]
	for at := in.Offset; at < dots; at++ {
		ino := [...]uint64{dir.Ino, dir.parent}[at]
		out.AddDirEntry(fuse.DirEntry{Name: ".."[:at+1], Mode: unix.S_IFDIR, Ino: ino, Off: at + 1})
	}
	before := func(serial uint64) int {
		return sort.Search(len(dir.listing), func(i int) bool { return dir.listing[i].serial >= serial })
	}
	rest := slices.Backward(dir.listing)
	if !f.order.newestFirst {
		rest = slices.All(dir.listing[before(in.Offset+1):])
	} else if in.Offset > dots {
		rest = slices.Backward(dir.listing[:before(in.Offset)])
	}
	for _, l := range rest {
		n := l.node
		if n != nil && !out.AddDirEntry(fuse.DirEntry{Name: l.name, Mode: n.Mode, Ino: n.Ino, Off: l.serial}) {
			break
		}
	}
	return fuse.OK
}
