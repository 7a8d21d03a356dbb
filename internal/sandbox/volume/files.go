package volume

// A whole file system, for a user who can have no loop device. Names and attributes are in memory, and bytes in blocks.
// The kernel checks permissions, kinds and whether names exist, and keeps locks, pipes and sockets.
// What is left out gets ENOSYS, after which it does without.

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const forever = 1 << 32 // seconds

type cancel = <-chan struct{}

type node struct {
	fuse.Attr
	lookups    uint64
	target     string
	attributes map[string][]byte
	extents    map[uint64]uint64 // the offsets in blocks of a file's extents
	children   map[string]*link
	listing    []*link // by serial, with some that have been removed
	parent     uint64
	subdirs    uint32
}

type link struct {
	name   string
	serial uint64
	node   *node // nil once it is removed
}

// files is served one request at a time.
type files struct {
	fuse.RawFileSystem
	*blocks
	nodes  map[uint64]*node
	serial uint64
	end    uint64   // of the extents that were ever used
	spare  []uint64 // empty ones below that
	taken  uint64   // bytes, by all files
}

func newFiles(b *blocks) *files {
	f := &files{RawFileSystem: fuse.NewDefaultRawFileSystem(), blocks: b, nodes: map[uint64]*node{}}
	root := f.newNode(unix.S_IFDIR | 0o700)
	root.Nlink, root.parent = 1, root.Ino
	return f
}

func (f *files) newNode(mode uint32) *node {
	f.serial++
	n, now := &node{Attr: fuse.Attr{Ino: f.serial, Mode: mode, Blksize: extentBytes}}, time.Now()
	n.SetTimes(&now, &now, &now)
	if f.nodes[n.Ino] = n; n.IsDir() {
		n.children, n.Size = map[string]*link{}, blockBytes
	}
	return n
}

func (n *node) changed()  { n.SetTimes(nil, nil, new(time.Now())) }
func (n *node) modified() { now := time.Now(); n.SetTimes(nil, &now, &now) }

func (n *node) attr() fuse.Attr {
	attr := n.Attr
	if n.IsDir() && n.Nlink > 0 {
		attr.Nlink = 2 + n.subdirs
	}
	return attr
}

func (n *node) handOver(out *fuse.EntryOut) fuse.Status {
	n.lookups++
	*out = fuse.EntryOut{NodeId: n.Ino, EntryValid: forever, AttrValid: forever, Attr: n.attr()}
	return fuse.OK
}

func (f *files) attach(dir *node, name string, n *node) *node {
	f.serial++
	l := &link{name, f.serial, n}
	dir.children[name], dir.listing, n.parent = l, append(dir.listing, l), dir.Ino
	if n.Nlink++; n.IsDir() {
		dir.subdirs++
	}
	n.changed()
	dir.modified()
	return n
}

// detach returns nil if the name is free.
func (dir *node) detach(name string) (n *node) {
	l := dir.children[name]
	if l == nil {
		return nil
	}
	n, l.node = l.node, nil
	if delete(dir.children, name); len(dir.listing) > 2*len(dir.children) {
		dir.listing = slices.DeleteFunc(dir.listing, func(l *link) bool { return l.node == nil })
	}
	if n.Nlink--; n.IsDir() {
		dir.subdirs--
	}
	n.changed()
	dir.modified()
	return n
}

func (f *files) Lookup(_ cancel, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if len(name) > unix.NAME_MAX {
		return fuse.Status(unix.ENAMETOOLONG)
	} else if l := f.nodes[in.NodeId].children[name]; l != nil {
		return l.node.handOver(out)
	}
	return fuse.ENOENT
}

func (f *files) Forget(id, lookups uint64) {
	n := f.nodes[id]
	if n.lookups -= lookups; n.lookups == 0 && n.Nlink == 0 {
		f.resize(n, 0)
		delete(f.nodes, id)
	}
}

func (f *files) GetAttr(_ cancel, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{AttrValid: forever, Attr: f.nodes[in.NodeId].attr()}
	return fuse.OK
}

func (f *files) SetAttr(_ cancel, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := f.nodes[in.NodeId]
	if mode, ok := in.GetMode(); ok {
		n.Mode = n.Mode&unix.S_IFMT | mode
	}
	if size, ok := in.GetSize(); ok {
		f.resize(n, size)
	}
	if at, ok := in.GetATime(); ok {
		n.SetTimes(&at, nil, nil)
	}
	if at, ok := in.GetMTime(); ok {
		n.SetTimes(nil, &at, nil)
	}
	n.changed()
	*out = fuse.AttrOut{AttrValid: forever, Attr: n.attr()}
	return fuse.OK
}

func (f *files) Mknod(_ cancel, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.attach(f.nodes[in.NodeId], name, f.newNode(in.Mode)).handOver(out)
}

func (f *files) Mkdir(_ cancel, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	dir := f.nodes[in.NodeId]
	return f.attach(dir, name, f.newNode(unix.S_IFDIR|in.Mode|dir.Mode&unix.S_ISGID)).handOver(out)
}

func (f *files) Symlink(_ cancel, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	n := f.newNode(unix.S_IFLNK | 0o777)
	n.target, n.Size = target, uint64(len(target))
	return f.attach(f.nodes[in.NodeId], name, n).handOver(out)
}

func (f *files) Readlink(_ cancel, in *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(f.nodes[in.NodeId].target), fuse.OK
}

func (f *files) Link(_ cancel, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.attach(f.nodes[in.NodeId], name, f.nodes[in.Oldnodeid]).handOver(out)
}

func (f *files) Unlink(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	dir := f.nodes[in.NodeId]
	if l := dir.children[name]; l != nil && len(l.node.children) > 0 {
		return fuse.Status(unix.ENOTEMPTY)
	}
	dir.detach(name)
	return fuse.OK
}

func (f *files) Rmdir(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(nil, in, name)
}

func (f *files) Rename(_ cancel, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	from, to := f.nodes[in.NodeId], f.nodes[in.Newdir]
	var left *node // at the old name
	if in.Flags&unix.RENAME_EXCHANGE != 0 {
		left = to.detach(newName)
	} else if status := f.Unlink(nil, &fuse.InHeader{NodeId: in.Newdir}, newName); !status.Ok() {
		return status
	} else if in.Flags&unix.RENAME_WHITEOUT != 0 {
		left = f.newNode(unix.S_IFCHR)
	}
	if f.attach(to, newName, from.detach(oldName)); left != nil {
		f.attach(from, oldName, left)
	}
	return fuse.OK
}

func (*files) OpenDir(cancel, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.OK }

// ReadDir goes by serials, which start after the dots', so a removal meanwhile hides no other name.
func (f *files) ReadDir(_ cancel, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	dir := f.nodes[in.NodeId]
	for at := in.Offset; at < 2; at++ {
		ino := [...]uint64{dir.Ino, dir.parent}[at]
		out.AddDirEntry(fuse.DirEntry{Name: ".."[:at+1], Mode: unix.S_IFDIR, Ino: ino, Off: at + 1})
	}
	first := sort.Search(len(dir.listing), func(i int) bool { return dir.listing[i].serial > in.Offset })
	for _, l := range dir.listing[first:] {
		if n := l.node; n != nil && !out.AddDirEntry(fuse.DirEntry{Name: l.name, Mode: n.Mode, Ino: n.Ino, Off: l.serial}) {
			break
		}
	}
	return fuse.OK
}

func sized(value, into []byte) (uint32, fuse.Status) {
	if copy(into, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (f *files) GetXAttr(_ cancel, in *fuse.InHeader, name string, into []byte) (uint32, fuse.Status) {
	if value, found := f.nodes[in.NodeId].attributes[name]; found {
		return sized(value, into)
	}
	return 0, fuse.ENODATA
}

func (f *files) ListXAttr(_ cancel, in *fuse.InHeader, into []byte) (uint32, fuse.Status) {
	names := slices.Sorted(maps.Keys(f.nodes[in.NodeId].attributes))
	return sized([]byte(strings.Join(append(names, ""), "\x00")), into)
}

func (f *files) SetXAttr(_ cancel, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	n := f.nodes[in.NodeId]
	switch _, found := n.attributes[name]; {
	case !strings.HasPrefix(name, "user."):
		return fuse.ENOTSUP
	case found && in.Flags&unix.XATTR_CREATE != 0:
		return fuse.Status(unix.EEXIST)
	case !found && in.Flags&unix.XATTR_REPLACE != 0:
		return fuse.ENODATA
	case n.attributes == nil:
		n.attributes = map[string][]byte{}
	}
	n.attributes[name] = slices.Clone(value)
	n.changed()
	return fuse.OK
}

func (f *files) RemoveXAttr(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	n := f.nodes[in.NodeId]
	if _, found := n.attributes[name]; !found {
		return fuse.ENODATA
	}
	delete(n.attributes, name)
	n.changed()
	return fuse.OK
}

func (f *files) StatFs(_ cancel, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	status := f.describe(out)
	out.Bfree -= min(f.taken/blockBytes, out.Bfree)
	out.Bavail, out.Files, out.Ffree = out.Bfree, out.Blocks+uint64(len(f.nodes)), out.Blocks
	return status
}

// Ioctl answers as other file systems do, or else an overlay fails to copy a file up.
func (*files) Ioctl(cancel, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(unix.ENOTTY)
}
