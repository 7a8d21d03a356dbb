package views

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// cacheLife is how long the kernel is trusted to keep what has been read ahead. After that it is read again, which
// costs little unless the kernel has dropped it.
const cacheLife = time.Minute

// ReadAhead follows Await. It calls read with the paths of the directories to list and of the files to read, after
// which the kernel can answer for all of the view by itself. The view's own directory has the path "./".
// read reports whether it has done all that. A file that is damaged fails it, and voids no run.
func (v *View) ReadAhead(read func(dirs, files []string) bool) {
	defer v.holdBack()()
	var dirs, files []string
	began := waits.Now()
	v.visitUncached(began, func(path string, node content.Node, _ *inode) {
		if node.Kind == content.KindDirectory {
			dirs = append(dirs, "./"+path)
		} else if node.Kind == content.KindFile && node.Size > 0 {
			files = append(files, path)
		}
	})
	if read(dirs, files) {
		v.visitUncached(began, func(_ string, _ content.Node, in *inode) {
			if in != nil {
				in.cachedUntil = began + cacheLife
			}
		})
	}
}

// visitUncached passes over what the kernel is trusted to have at that time. The inode is nil if the kernel has none.
func (v *View) visitUncached(at waits.Instant, visit func(path string, node content.Node, in *inode)) {
	s := v.server
	s.mu.Lock()
	defer s.mu.Unlock()
	var descend func(parent *inode, name string, id identity, tree *trees.Tree)
	descend = func(parent *inode, name string, id identity, tree *trees.Tree) {
		in := s.files[id]
		if tree != nil && parent != nil {
			in = parent.children[name]
		}
		if in != nil && in.cachedUntil > at {
			return
		}
		visit(id.path, id.node, in)
		for i := 0; tree != nil && i < len(tree.Entries); i++ {
			entry := &tree.Entries[i]
			descend(in, entry.Name, id.below(entry.Name, entry.Node), tree.Children[i])
		}
	}
	descend(s.inodes[fuse.FUSE_ROOT_ID], v.top.name, identity{node: directoryNode, isRoot: v.top.isRoot}, v.tree)
}
