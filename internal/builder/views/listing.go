package views

// A listing can hand over each file's inode, which spares a step that goes on to the file a round trip. But the kernel
// then keeps an entry for each in every view, and a generator opens few of the files that it lists. So a large view
// withholds those that no step has looked at, until its own prove to want many. See journal/warm-storm.md.
//
// No step can tell: in a listing, an id of zero is not a miss, and the kernel looks that name up when it needs it.

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A demand counts the files of one view that were listed without an inode, and those that were looked up.
type demand struct{ withheld, asked int }

func (d *demand) isHigh() bool {
	const few, inodesForALookUp = 64, 8
	return d == nil || (d.asked-few)*inodesForALookUp > d.withheld
}

// ReadDirPlus is the only listing that the kernel asks for.
func (f fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	dir := f.inodes[in.NodeId]
	shown, full := f.treeOf(dir), dir.demand.isHigh()
	if shown == nil {
		return fuse.EIO
	}
	// The dots also give an empty directory's listing a page, without which the kernel could not be made to drop it.
	dots := [...]fuse.DirEntry{
		{Name: ".", Mode: unix.S_IFDIR, Ino: dir.number()}, {Name: "..", Mode: unix.S_IFDIR, Ino: dir.parent.number()},
	}
	for at := in.Offset; at < uint64(len(dots)+len(shown.Entries)); at++ {
		i := int(at) - len(dots)
		if i < 0 {
			out.AddDirLookupEntry(dots[at])
			continue
		}
		entry := &shown.Entries[i]
		id := dir.below(entry.Name, entry.Node)
		found := out.AddDirLookupEntry(fuse.DirEntry{Name: entry.Name, Mode: id.mode(), Ino: id.number()})
		if found == nil {
			break
		}
		if tree := shown.Children[i]; full || tree != nil || f.files[id] != nil {
			f.child(dir, entry.Name, id, tree).handOver(found)
		} else {
			dir.demand.withheld++
		}
	}
	return fuse.OK
}
