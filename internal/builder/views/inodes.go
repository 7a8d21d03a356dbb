package views

import (
	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// forever is in seconds, and fits the kernel's jiffies.
const forever = 1 << 32

// An identity is all that a step can tell of a file or a link. Views that agree in it share one inode, and so its
// pages. It holds the path since tools take two names of one inode for one file.
type identity struct {
	path   string // below the top
	node   content.Node
	isRoot bool // of a view that Root gave
}

// An inode lives from the first look-up until the kernel has forgotten them all. Its id is never used again.
type inode struct {
	identity // of a directory, node has only the Kind
	id       uint64
	owner    Owner
	lookups  uint64
	wasRead  bool
	// cachedUntil is for how long the kernel is trusted to have its bytes or its listing: see readahead.go.
	cachedUntil waits.Instant

	// Directories only.
	tree     *trees.Tree // nil in a root: see treeOf
	parent   *inode
	name     string
	children map[string]*inode // the directories in it that the kernel knows
	demand   *demand           // shared by all below one top; nil if their listings are always full
}

var directoryNode = content.Node{Kind: content.KindDirectory}

func newMountRoot(owner Owner) *inode {
	root := &inode{id: fuse.FUSE_ROOT_ID, owner: owner, tree: trees.Empty, children: map[string]*inode{}}
	root.node, root.parent = directoryNode, root
	return root
}

// child returns the inode of a name in a directory, and makes it if the kernel has none.
func (s *Server) child(dir *inode, name string, id identity, tree *trees.Tree) *inode {
	in := dir.children[name]
	if tree == nil {
		in = s.files[id]
	}
	if in != nil {
		return in
	}
	s.lastID++
	in = &inode{identity: id, id: s.lastID, owner: s.step}
	if s.inodes[in.id] = in; id.isRoot {
		in.owner = s.system
	}
	if tree == nil {
		s.files[id] = in
	} else {
		in.node, in.parent, in.name, in.children = directoryNode, dir, name, map[string]*inode{}
		if !id.isRoot {
			in.tree = tree
		}
		dir.children[name], in.demand = in, dir.demand
		if dir.id == fuse.FUSE_ROOT_ID && !id.isRoot && tree.Weight > s.mostListedInFull {
			in.demand = new(demand)
		}
	}
	return in
}

func (in *inode) isDirectory() bool { return in.node.Kind == content.KindDirectory }

func (in *inode) below(name string, node content.Node) identity {
	if in.path != "" {
		name = in.path + "/" + name
	}
	return identity{name, node, in.isRoot}
}

// spareBits are the highest of an inode number, where an overlay puts the layer.
const spareBits = 6

// number is what a step sees of an inode. Unlike the id it outlasts the kernel's forgetting, and is equal on all
// builders.
func (id identity) number() uint64 {
	number := xxhash.Sum64String(id.path)>>spareBits&^1 | 2
	if id.isRoot {
		number++
	}
	return number
}

func (id identity) mode() uint32 {
	switch {
	case id.node.Kind == content.KindDirectory:
		return unix.S_IFDIR | 0o755
	case id.node.Kind == content.KindLink:
		return unix.S_IFLNK | 0o777
	case id.node.Executable:
		return unix.S_IFREG | 0o755
	}
	return unix.S_IFREG | 0o644
}

// attributes of a directory tell nothing of its entries, so they outlast any change.
func (in *inode) attributes() fuse.Attr {
	const blockBytes, sectorBytes = 4096, 512
	size := uint64(in.node.Size)
	if in.isDirectory() {
		size = blockBytes
	}
	blocks := (size + blockBytes - 1) / blockBytes * (blockBytes / sectorBytes)
	if in.node.Kind == content.KindLink { // as on a tmpfs, if it is short
		blocks = 0
	}
	return fuse.Attr{
		Ino: in.number(), Mode: in.mode(), Nlink: 1, Owner: fuse.Owner{Uid: in.owner.UID, Gid: in.owner.GID},
		Size: size, Blksize: blockBytes, Blocks: blocks,
		Atime: blobs.FixedTime, Mtime: blobs.FixedTime, Ctime: blobs.FixedTime,
	}
}

// handOver counts one look-up.
func (in *inode) handOver(out *fuse.EntryOut) {
	in.lookups++
	*out = fuse.EntryOut{NodeId: in.id, EntryValid: forever, AttrValid: forever, Attr: in.attributes()}
}

// A fileSystem answers the kernel. It heeds no interrupt, since a step could pass over EINTR. What it leaves out gets
// ENOSYS, after which the kernel does without asking.
type fileSystem struct {
	fuse.RawFileSystem
	*Server
}

func (f fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch dir := f.inodes[header.NodeId]; {
	case dir == nil: // by an old handle
		return fuse.ENOENT
	case name == ".":
		dir.handOver(out)
	case name == "..":
		if dir.parent == nil || f.inodes[dir.parent.id] == nil {
			return fuse.ENOENT
		}
		dir.parent.handOver(out)
	case len(name) > trees.MaxNameBytes:
		return fuse.Status(unix.ENAMETOOLONG)
	case dir.id == fuse.FUSE_ROOT_ID:
		top := f.tops[name]
		if top == nil {
			return fuse.ENOENT // which the kernel does not cache
		}
		f.child(dir, name, identity{isRoot: top.isRoot}, top.tree).handOver(out)
	default:
		shown := f.treeOf(dir)
		if shown == nil {
			return fuse.EIO // which, unlike a miss, no overlay caches
		}
		*out = fuse.EntryOut{EntryValid: forever} // a miss
		if node, tree, found := shown.Child(name); found {
			f.child(dir, name, dir.below(name, node), tree).handOver(out)
			if tree == nil && dir.demand != nil {
				dir.demand.asked++
			}
		}
	}
	return fuse.OK
}

func (f fileSystem) Forget(id, lookups uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	in := f.inodes[id]
	if in.lookups -= lookups; in.lookups > 0 || id == fuse.FUSE_ROOT_ID {
		return
	}
	if delete(f.inodes, id); !in.isDirectory() {
		delete(f.files, in.identity)
	} else if in.parent.children[in.name] == in {
		delete(in.parent.children, in.name)
	}
}

func (f fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	*out = fuse.AttrOut{AttrValid: forever, Attr: f.inodes[in.NodeId].attributes()}
	return fuse.OK
}

func (f fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return []byte(f.inodes[header.NodeId].node.Target), fuse.OK
}

func (fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

func (fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// ListXAttr finds none, as in a copied input.
func (fileSystem) ListXAttr(<-chan struct{}, *fuse.InHeader, []byte) (uint32, fuse.Status) {
	return 0, fuse.OK
}

// GetXAttr stays refused, since each new overlay would ask of every directory, and each exec of its program.
func (fileSystem) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	return 0, fuse.ENOSYS
}
