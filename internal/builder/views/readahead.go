package views

import (
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// The kernel is trusted for so long to keep what has been read ahead. After that it is read again, which costs little
// unless the kernel has dropped it. The files of a read set last longer, since every run uses them.
const cacheLife, readSetCacheLife = time.Minute, 10 * time.Minute

// A Reading is what the kernel may lack of a view. The view's own directory has the path ".".
type Reading struct {
	Dirs  []string // to list
	Files []string // to read
	Names []string // to look up
}

// ReadAhead follows Await. It calls read to bring the files of a read set into the kernel, with the directories above
// them. An empty read set stands for all of the view. read reports whether it has succeeded. A damaged file makes it
// fail, and voids no run.
func (v *View) ReadAhead(readSet ReadSet, read func(Reading) bool) {
	defer v.holdBack()()
	paths, began, life := pathsIn(v.tree), waits.Now(), cacheLife
	if readSet != "" {
		paths, life = slices.Values(strings.Split(string(readSet), "\x00")), readSetCacheLife
	}
	r, _ := v.uncached(paths, began)
	if !read(r) {
		return
	}
	_, inodes := v.uncached(slices.Values(slices.Concat(r.Dirs, r.Files, r.Names)), began) // which all exist by now
	v.server.mu.Lock()
	defer v.server.mu.Unlock()
	for _, in := range inodes {
		in.cachedUntil = began + life
	}
}

// uncached returns what the kernel is not trusted to have of some paths, and those of its inodes that exist.
// A file's pages are shared by all views, but each has to look its name up.
func (v *View) uncached(paths iter.Seq[string], now waits.Instant) (r Reading, inodes []*inode) {
	s := v.server
	s.mu.Lock()
	defer s.mu.Unlock()
	isCached := func(in *inode) bool { return in != nil && in.cachedUntil > now }
	note := func(in *inode, list *[]string, name string) {
		if *list = append(*list, name); in != nil {
			inodes = append(inodes, in)
		}
	}
	dirs := map[string]*inode{}
	var enter func(dir string) *inode
	enter = func(dir string) *inode {
		in, entered := dirs[dir]
		if entered {
			return in
		} else if dir == "." {
			in = s.inodes[fuse.FUSE_ROOT_ID].children[v.top.name]
		} else if parent := enter(path.Dir(dir)); parent != nil {
			in = parent.children[path.Base(dir)]
		}
		if dirs[dir] = in; !isCached(in) {
			note(in, &r.Dirs, dir)
		}
		return in
	}
	for name := range paths {
		switch node := v.tree.Find(name); node.Kind {
		case content.KindDirectory:
			enter(name)
		case content.KindFile:
			if dir, in := enter(path.Dir(name)), s.files[identity{name, node, v.top.isRoot}]; !isCached(in) {
				note(in, &r.Files, name)
			} else if !isCached(dir) {
				r.Names = append(r.Names, name)
			}
		}
	}
	return r, inodes
}

func pathsIn(tree *trees.Tree) iter.Seq[string] {
	var descend func(dir string, tree *trees.Tree, yield func(string) bool) bool
	descend = func(dir string, tree *trees.Tree, yield func(string) bool) bool {
		for i, child := range tree.Children {
			if name := dir + tree.Entries[i].Name; !yield(name) || child != nil && !descend(name+"/", child, yield) {
				return false
			}
		}
		return true
	}
	return func(yield func(string) bool) { descend("", tree, yield) }
}
