package views

// The kernel may know a root's directories long after its last run, since an idle jail keeps it mounted. So their
// inodes hold no tree, and find it through the top while a run holds that.

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// keptRoots is how many roots the kernel may know, beside those that are held.
const keptRoots = 16

// Root is like Inputs, for a tree that belongs to the system's user. One name always shows the same tree, so it may
// stay mounted between runs. Files come from host where it holds them, and host may be nil.
func (s *Server) Root(ctx context.Context, tree *trees.Tree, host Host) (*View, error) {
	s.mu.Lock()
	name := tree.Digest.Hex()
	if s.tops[name] == nil {
		s.tops[name] = &top{name: name, isRoot: true, tree: tree}
	}
	v, surplus := s.newView(ctx, s.tops[name], host), s.noteRoot(name)
	s.mu.Unlock()
	for _, name := range surplus {
		_ = s.kernel.EntryNotify(fuse.FUSE_ROOT_ID, name) // if this fails, what the kernel keeps is still right
	}
	return v, nil
}

// noteRoot puts a root last among those that the kernel may know, and returns those that it should now forget.
func (s *Server) noteRoot(name string) (surplus []string) {
	s.roots = append(slices.DeleteFunc(s.roots, func(other string) bool { return other == name }), name)
	for in := range s.fetchings {
		if in.isRoot { // see awaitsFetch
			return nil
		}
	}
	idle := 0
	for i, other := range slices.Backward(s.roots) {
		if s.tops[other] != nil {
			continue
		}
		if idle++; idle > keptRoots {
			surplus, s.roots = append(surplus, other), slices.Delete(s.roots, i, i+1)
		}
	}
	return surplus
}

// treeOf returns what a directory shows, or nil if it is in a root that nobody holds.
func (s *Server) treeOf(dir *inode) (tree *trees.Tree) {
	if !dir.isRoot {
		return dir.tree
	}
	if dir.parent.id == fuse.FUSE_ROOT_ID {
		if top := s.tops[dir.name]; top != nil {
			tree = top.tree
		}
	} else if above := s.treeOf(dir.parent); above != nil {
		_, tree, _ = above.Child(dir.name)
	}
	return tree
}
