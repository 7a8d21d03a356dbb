package volume

// A whole file system, which acts as a tmpfs does. Names and attributes are in memory, and bytes in blocks.
// The kernel checks permissions, kinds and whether names exist, and keeps locks, pipes and sockets.
// What is left out gets ENOSYS, after which it does without.

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const forever = 1 << 32 // seconds

// entryBytes is what a name adds to its directory's size.
const entryBytes = 20

type cancel = <-chan struct{}

type node struct {
	fuse.Attr
	lookups    uint64
	target     string
	attributes map[string][]byte
	extents    map[uint64]uint64 // the offsets in blocks of a file's extents
	children   map[string]*link
	listing    []*link          // by serial, with some that have been removed
	ghosts     map[string]*node // removed names of files that had others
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
	Options
	server *fuse.Server
	order  order

	mutex  sync.Mutex
	nodes  map[uint64]*node
	serial uint64
	end    uint64   // of the extents that were ever used
	spare  []uint64 // empty ones below that
	taken  uint64   // bytes, by all files
}

func newFiles(b *blocks, o order) *files {
	f := &files{RawFileSystem: fuse.NewDefaultRawFileSystem(), blocks: b, order: o, nodes: map[uint64]*node{}}
	root := f.newNode(unix.S_IFDIR|0o700, fuse.Owner{})
	root.Nlink, root.parent = 1, root.Ino
	return f
}

func (f *files) Init(server *fuse.Server) { f.server = server }

func (f *files) lock() *sync.Mutex {
	f.mutex.Lock()
	return &f.mutex
}

func (f *files) newNode(mode uint32, owner fuse.Owner) *node {
	f.serial++
	n, born := &node{Attr: fuse.Attr{Ino: f.serial, Mode: mode, Owner: owner, Blksize: blockBytes}}, now()
	n.SetTimes(born, born, born)
	if f.nodes[n.Ino] = n; n.IsDir() {
		n.children = map[string]*link{}
	}
	return n
}

// create gives the new node no name if that is empty.
func (f *files) create(in *fuse.InHeader, name string, mode, umask uint32) *node {
	dir, n := f.nodes[in.NodeId], f.newNode(mode, in.Owner)
	if n.inherit(dir, umask); dir.Mode&unix.S_ISGID != 0 {
		if n.Gid = dir.Gid; n.IsDir() {
			n.Mode |= unix.S_ISGID
		}
	}
	if name != "" {
		f.attach(dir, name, n, false)
	}
	return n
}

func (n *node) changed()  { n.SetTimes(nil, nil, now()) }
func (n *node) modified() { at := now(); n.SetTimes(nil, at, at) }

func (n *node) dropPrivileges() {
	if n.Mode &^= unix.S_ISUID; n.Mode&unix.S_IXGRP != 0 {
		n.Mode &^= unix.S_ISGID
	}
}

func (n *node) attr() fuse.Attr {
	attr := n.Attr
	if n.IsDir() && n.Nlink > 0 {
		attr.Nlink, attr.Size = 2+n.subdirs, entryBytes*uint64(2+len(n.children))
	}
	return attr
}

// validity is how long the kernel may keep attr. It counts no blocks for the writes that it still holds, and tar takes
// a file with none for one of zeros.
func (n *node) validity() uint64 {
	if n.IsRegular() && n.Blocks == 0 {
		return 0
	}
	return forever
}

func (n *node) handOver(out *fuse.EntryOut) fuse.Status {
	n.lookups++
	*out = fuse.EntryOut{NodeId: n.Ino, EntryValid: forever, AttrValid: n.validity(), Attr: n.attr()}
	return fuse.OK
}

// attach replaces what has that name. The name is then the directory's newest, unless it stays where it was.
func (f *files) attach(dir *node, name string, n *node, stays bool) *node {
	if l := dir.children[name]; l != nil && stays {
		dir.lose(l.node)
		l.node = n
	} else {
		dir.detach(name)
		f.serial++
		l = &link{name, f.serial, n}
		dir.children[name], dir.listing = l, append(dir.listing, l)
	}
	if n.Nlink++; n.IsDir() {
		dir.subdirs++
		n.parent = dir.Ino
	}
	n.changed()
	dir.modified()
	return n
}

// detach does nothing if the name is free.
func (dir *node) detach(name string) {
	l := dir.children[name]
	if l == nil {
		return
	}
	dir.lose(l.node)
	l.node = nil
	if delete(dir.children, name); len(dir.listing) > 2*len(dir.children) {
		dir.listing = slices.DeleteFunc(dir.listing, func(l *link) bool { return l.node == nil })
	}
}

func (dir *node) lose(n *node) {
	if n.Nlink--; n.IsDir() {
		dir.subdirs--
	}
	n.changed()
	dir.modified()
}

func (f *files) Lookup(_ cancel, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer f.lock().Unlock()
	if f.refuseGhost(f.nodes[in.NodeId], name); len(name) > unix.NAME_MAX {
		return fuse.Status(unix.ENAMETOOLONG)
	} else if l := f.nodes[in.NodeId].children[name]; l != nil {
		return l.node.handOver(out)
	}
	return fuse.ENOENT
}

func (f *files) Forget(id, lookups uint64) {
	defer f.lock().Unlock()
	n := f.nodes[id]
	if n.lookups -= lookups; n.lookups == 0 && n.Nlink == 0 {
		f.resize(n, 0)
		delete(f.nodes, id)
	}
}

func (f *files) GetAttr(_ cancel, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	read := func() {
		defer f.lock().Unlock()
		n := f.nodes[in.NodeId]
		*out = fuse.AttrOut{AttrValid: n.validity(), Attr: n.attr()}
	}
	if read(); out.AttrValid == 0 {
		f.flush(in.NodeId)
		read()
	}
	return fuse.OK
}

func (f *files) SetAttr(_ cancel, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	defer f.lock().Unlock()
	n := f.nodes[in.NodeId]
	if mode, ok := in.GetMode(); ok {
		n.setMode(n.Mode&unix.S_IFMT | mode)
	}
	// Before a write through an overlay, the kernel asks for that by a request that sets nothing.
	if in.Valid&fuse.FATTR_KILL_SUIDGID != 0 || in.Valid&^(fuse.FATTR_CTIME|fuse.FATTR_FH) == 0 && !n.IsDir() {
		n.dropPrivileges()
	}
	if uid, ok := in.GetUID(); ok {
		n.Uid = uid
	}
	if gid, ok := in.GetGID(); ok {
		n.Gid = gid
	}
	if in.Valid&fuse.FATTR_SIZE != 0 {
		f.truncate(n, in)
	}
	if in.Valid&fuse.FATTR_ATIME_NOW != 0 {
		n.SetTimes(now(), nil, nil)
	} else if at, ok := in.GetATime(); ok {
		n.SetTimes(&at, nil, nil)
	}
	if in.Valid&fuse.FATTR_MTIME_NOW != 0 {
		n.SetTimes(nil, now(), nil)
	} else if at, ok := in.GetMTime(); ok {
		n.SetTimes(nil, &at, nil)
	}
	n.changed()
	*out = fuse.AttrOut{AttrValid: n.validity(), Attr: n.attr()}
	return fuse.OK
}

func (f *files) Mknod(_ cancel, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	defer f.lock().Unlock()
	return f.create(&in.InHeader, name, in.Mode, in.Umask).handOver(out)
}

func (f *files) Tmpfile(_ cancel, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	defer f.lock().Unlock()
	return f.create(&in.InHeader, "", in.Mode, in.Umask).handOver(&out.EntryOut)
}

func (f *files) Mkdir(_ cancel, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	defer f.lock().Unlock()
	return f.create(&in.InHeader, name, unix.S_IFDIR|in.Mode, in.Umask).handOver(out)
}

func (f *files) Symlink(_ cancel, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	defer f.lock().Unlock()
	n := f.newNode(unix.S_IFLNK|0o777, in.Owner)
	n.target, n.Size = target, uint64(len(target))
	return f.attach(f.nodes[in.NodeId], name, n, false).handOver(out)
}

func (f *files) Readlink(_ cancel, in *fuse.InHeader) ([]byte, fuse.Status) {
	defer f.lock().Unlock()
	return []byte(f.nodes[in.NodeId].target), fuse.OK
}

func (f *files) Link(_ cancel, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	defer f.lock().Unlock()
	return f.attach(f.nodes[in.NodeId], name, f.nodes[in.Oldnodeid], false).handOver(out)
}

func (f *files) Unlink(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	defer f.lock().Unlock()
	dir := f.nodes[in.NodeId]
	if l := dir.children[name]; l != nil && len(l.node.children) > 0 {
		return fuse.Status(unix.ENOTEMPTY)
	} else if l != nil {
		defer dir.haunt(name, l.node)
	}
	dir.detach(name)
	return fuse.OK
}

func (f *files) Rmdir(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(nil, in, name)
}

func sized(value, into []byte) (uint32, fuse.Status) {
	if copy(into, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (f *files) GetXAttr(_ cancel, in *fuse.InHeader, name string, into []byte) (uint32, fuse.Status) {
	defer f.lock().Unlock()
	if value, found := f.nodes[in.NodeId].attributes[name]; found {
		return sized(value, into)
	}
	return 0, absence(name)
}

// absence is the error for an attribute that a file lacks. It tells whether any can have it.
func absence(name string) fuse.Status {
	kind, _, found := strings.Cut(name, ".")
	if name == accessACL || name == defaultACL || found && (kind == "user" || kind == "trusted" || kind == "security") {
		return fuse.ENODATA
	}
	return fuse.ENOTSUP
}

func (f *files) ListXAttr(_ cancel, in *fuse.InHeader, into []byte) (uint32, fuse.Status) {
	defer f.lock().Unlock()
	names := slices.Sorted(maps.Keys(f.nodes[in.NodeId].attributes))
	return sized([]byte(strings.Join(append(names, ""), "\x00")), into)
}

func (f *files) SetXAttr(_ cancel, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	defer f.lock().Unlock()
	n := f.nodes[in.NodeId]
	switch _, found := n.attributes[name]; {
	case name == accessACL:
		n.setAccess(value)
	case absence(name) == fuse.ENOTSUP:
		return fuse.ENOTSUP
	case found && in.Flags&unix.XATTR_CREATE != 0:
		return fuse.Status(unix.EEXIST)
	case !found && in.Flags&unix.XATTR_REPLACE != 0:
		return fuse.ENODATA
	default:
		n.setAttribute(name, value)
	}
	n.changed()
	return fuse.OK
}

func (n *node) setAttribute(name string, value []byte) {
	if n.attributes == nil {
		n.attributes = map[string][]byte{}
	}
	n.attributes[name] = slices.Clone(value)
}

func (f *files) RemoveXAttr(_ cancel, in *fuse.InHeader, name string) fuse.Status {
	defer f.lock().Unlock()
	n := f.nodes[in.NodeId]
	if _, found := n.attributes[name]; !found && name != accessACL && name != defaultACL {
		return absence(name)
	}
	delete(n.attributes, name)
	n.changed()
	return fuse.OK
}

func (f *files) StatFs(_ cancel, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	defer f.lock().Unlock()
	status := f.describe(out)
	out.Bfree -= min(f.taken/blockBytes, out.Bfree)
	out.Bavail, out.Files, out.Ffree = out.Bfree, out.Blocks+uint64(len(f.nodes)), out.Blocks
	return status
}

// Ioctl answers as other file systems do, or else an overlay fails to copy a file up.
func (*files) Ioctl(cancel, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(unix.ENOTTY)
}
