// Package lazy shows input trees through FUSE, and fetches a file when it is first read.
//
// It exists to be measured against trees that are fetched ahead, and is not fit for a farm: it mounts
// with the builder's own privileges, forgets no node, and turns a failed fetch into the step's EIO.
package lazy

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

// forever lets the kernel keep all that it learns, since no tree changes.
const forever = 1000 * time.Hour

type node struct {
	content.Node
	tree     *trees.Tree
	path     string // below its tree's root
	children map[string]uint64
}

// An FS is a mounted file system with one directory for each tree.
type FS struct {
	fuse.RawFileSystem
	dir    string
	blobs  *blobs.Cache
	server *fuse.Server
	reads  *os.File // the paths that steps have read, one a line

	ahead []string // those of earlier processes

	mu    sync.Mutex
	nodes []*node // by id
}

// Mount makes dir and mounts an empty FS there. The file reads stands in for a record of what the last run read, on any builder.
func Mount(dir string, cache *blobs.Cache, reads string) (*FS, error) {
	earlier, _ := os.ReadFile(reads) // the first run has none
	root := &node{Node: trees.Empty.Node(), tree: trees.Empty, children: map[string]uint64{}}
	f := &FS{RawFileSystem: fuse.NewDefaultRawFileSystem(), dir: dir, blobs: cache, ahead: strings.Fields(string(earlier)), nodes: []*node{fuse.FUSE_ROOT_ID: root}}
	err := os.Mkdir(dir, 0o700)
	if err == nil {
		f.reads, err = os.Create(reads)
	}
	if err == nil {
		f.server, err = fuse.NewServer(f, dir, &fuse.MountOptions{
			DirectMountStrict: true, AllowOther: true, DisableXAttrs: true, EnableSymlinkCaching: true, DisableReadDirPlus: true, MaxWrite: 1 << 20,
		})
	}
	if err != nil {
		return nil, err
	}
	go f.server.Serve()
	return f, f.server.WaitMount()
}

// Close unmounts the FS.
func (f *FS) Close() error {
	defer f.reads.Close()
	return syscall.Unmount(f.dir, syscall.MNT_DETACH)
}

// Show returns a directory that shows tree, once the files that the last run read have been fetched.
func (f *FS) Show(ctx context.Context, tree *trees.Tree) (string, error) {
	f.mu.Lock()
	name := strconv.Itoa(len(f.nodes))
	f.nodes[fuse.FUSE_ROOT_ID].children[name] = uint64(len(f.nodes))
	f.nodes = append(f.nodes, &node{Node: tree.Node(), tree: tree})
	f.mu.Unlock()
	var keys []blobs.Key
	for _, path := range f.ahead {
		if file := tree.Find(path); file.Kind == content.KindFile {
			keys = append(keys, blobs.KeyOf(file))
		}
	}
	hold, err := f.blobs.Acquire(ctx, keys)
	if err == nil {
		hold.Release()
	}
	return f.dir + "/" + name, err
}

func (f *FS) node(id uint64) *node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodes[id]
}

func modeOf(n content.Node) uint32 {
	switch {
	case n.Kind == content.KindDirectory:
		return syscall.S_IFDIR | 0o755
	case n.Kind == content.KindLink:
		return syscall.S_IFLNK | 0o777
	case n.Executable:
		return syscall.S_IFREG | 0o755
	}
	return syscall.S_IFREG | 0o644
}

func (n *node) attributes(id uint64) fuse.Attr {
	return fuse.Attr{
		Ino: id, Size: uint64(n.Size), Blocks: uint64(n.Size+511) / 512, Mode: modeOf(n.Node), Nlink: 1, Owner: *fuse.CurrentOwner(),
		Atime: blobs.FixedTime, Mtime: blobs.FixedTime, Ctime: blobs.FixedTime,
	}
}

// Lookup implements fuse.RawFileSystem.
func (f *FS) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	parent := f.nodes[in.NodeId]
	id := parent.children[name]
	if child, tree, found := parent.tree.Child(name); found && id == 0 {
		if parent.children == nil {
			parent.children = map[string]uint64{}
		}
		id = uint64(len(f.nodes))
		parent.children[name], f.nodes = id, append(f.nodes, &node{Node: child, tree: tree, path: strings.TrimPrefix(parent.path+"/"+name, "/")})
	}
	if out.SetEntryTimeout(forever); id != 0 { // or else the kernel remembers the absence
		out.SetAttrTimeout(forever)
		out.NodeId, out.Attr = id, f.nodes[id].attributes(id)
	}
	return fuse.OK
}

// GetAttr implements fuse.RawFileSystem.
func (f *FS) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.SetTimeout(forever)
	out.Attr = f.node(in.NodeId).attributes(in.NodeId)
	return fuse.OK
}

// Open implements fuse.RawFileSystem. After this answer the kernel opens files by itself, and keeps their pages.
func (*FS) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// OpenDir implements fuse.RawFileSystem, as Open does.
func (*FS) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status { return fuse.ENOSYS }

// Read implements fuse.RawFileSystem.
func (f *FS) Read(_ <-chan struct{}, in *fuse.ReadIn, _ []byte) (fuse.ReadResult, fuse.Status) {
	n := f.node(in.NodeId)
	if in.Offset == 0 {
		_, _ = f.reads.WriteString(n.path + "\n") // a lost line costs the next run a round trip
	}
	data, err := f.blobs.ReadAt(context.Background(), blobs.KeyOf(n.Node), int64(in.Offset), int64(in.Size))
	if err != nil {
		return nil, fuse.EIO
	}
	return fuse.ReadResultData(data), fuse.OK
}

// Readlink implements fuse.RawFileSystem.
func (f *FS) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(f.node(in.NodeId).Target), fuse.OK
}

// ReadDir implements fuse.RawFileSystem.
func (f *FS) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	entries := f.node(in.NodeId).tree.Entries
	for _, entry := range entries[min(int(in.Offset), len(entries)):] {
		if !out.AddDirEntry(fuse.DirEntry{Name: entry.Name, Mode: modeOf(entry.Node)}) {
			break
		}
	}
	return fuse.OK
}

// StatFs implements fuse.RawFileSystem.
func (*FS) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	out.Bsize, out.NameLen = 4096, trees.MaxNameBytes
	return fuse.OK
}
