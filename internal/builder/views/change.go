package views

// Invariant: once a change is announced, the kernel has cached nothing of the top that the new tree contradicts.
// It caches only under directories that it knows, and those are all in inode.children. No look-up below the top can
// cross a change, since nobody holds it.

import (
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// A change is what the kernel has to drop.
type change struct {
	notices []notice
	done    chan struct{}
	err     error // read only after done
}

// A notice is of one name, or with none, of the directory's listing.
type notice struct {
	dir  uint64
	name string
}

// plan makes an idle top show tree. It needs the server's lock, and announce must follow without that.
func (s *Server) plan(t *top, tree *trees.Tree) *change {
	t.tree, t.change = tree, &change{done: make(chan struct{})}
	if dir := s.inodes[fuse.FUSE_ROOT_ID].children[t.name]; dir != nil {
		t.change.compare(dir, tree)
		if dir.demand != nil { // the next step may look at other files
			*dir.demand = demand{}
		}
	}
	return t.change
}

func (c *change) compare(dir *inode, tree *trees.Tree) {
	old, relist := dir.tree, false
	dir.tree, dir.cachedUntil = tree, 0
	for name, pair := range trees.Differences(old, tree) {
		child := dir.children[name]
		// A directory's attributes tell nothing, so it can stay. One notice is cheaper if most of a small one differs.
		if pair.Old != nil && pair.New != nil && (child == nil || isWorthKeeping(pair.Old, pair.New)) {
			if child != nil {
				c.compare(child, pair.New)
			}
			continue
		}
		delete(dir.children, name)
		c.notices, relist = append(c.notices, notice{dir.id, name}), true
	}
	if relist {
		c.notices = append(c.notices, notice{dir: dir.id})
	}
}

func isWorthKeeping(old, tree *trees.Tree) bool {
	const fewEntries = 8
	return old.Weight <= fewEntries || old.Weight > mostCounted || IsNear(old, tree)
}

func (s *Server) announce(c *change) {
	defer close(c.done)
	for _, n := range c.notices {
		var status fuse.Status
		if n.name == "" {
			status = s.kernel.InodeNotify(n.dir, 0, 0)
		} else {
			status = s.kernel.EntryNotify(n.dir, n.name)
		}
		if status != fuse.OK && status != fuse.ENOENT { // ENOENT: it had not cached that
			c.err = fmt.Errorf("tell the kernel of changed inputs: %v", status)
			break
		}
	}
	c.notices = nil
}

func (c *change) wait() error {
	if c == nil {
		return nil
	}
	<-c.done
	return c.err
}

// awaitsFetch reports whether a read of one of the top's files is unanswered, as a read-ahead can be after its step.
// Dropping that file would wait for the answer inside the kernel, where the builder could not be killed.
func (s *Server) awaitsFetch(t *top) bool {
	for in := range s.fetchings {
		if in.isIn(t.tree, t.isRoot) {
			return true
		}
	}
	return false
}
