package views

// Nothing here bears on a result: a file that is not fetched ahead is fetched when it is read.

import (
	"context"
	"maps"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/priority"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	maxFetchedDirectories = 1 << 18
	maxHabitPaths         = 1 << 19
	// After patientMisses reads have waited for the cache, the whole tree is fetched.
	patientMisses = 16
	// A read that waits brings the files beside it that have at most neighbourBytes, up to maxNeighbours.
	neighbourBytes = 256 << 10
	maxNeighbours  = 512
)

// Prefetch fetches a tree's files, unless that would push out more than it saves.
// For a tree that resembles an earlier one, it costs only the difference.
func (s *Server) Prefetch(ctx context.Context, tree *trees.Tree) error {
	if !s.cache.Fits(tree.Files, tree.Bytes) {
		return nil
	}
	return s.fetchTree(ctx, tree, true)
}

// filesOf also returns the directories that it went through.
func (s *Server) filesOf(tree *trees.Tree, skipFetched bool) (refs []content.Ref, seen map[content.Digest]bool) {
	seen = map[content.Digest]bool{}
	var gather func(*trees.Tree)
	gather = func(t *trees.Tree) {
		if _, fetched := s.fetched.Get(t.Digest); fetched && skipFetched || seen[t.Digest] {
			return
		}
		seen[t.Digest] = true
		for i := range t.Entries {
			if child := t.Children[i]; child != nil {
				gather(child)
			} else if t.Entries[i].Kind == content.KindFile {
				refs = append(refs, t.Entries[i].Ref)
			}
		}
	}
	gather(tree)
	return refs, seen
}

func (s *Server) fetchTree(ctx context.Context, tree *trees.Tree, skipFetched bool) error {
	refs, seen := s.filesOf(tree, skipFetched)
	err := s.fetch(ctx, refs)
	if err == nil {
		for digest := range seen {
			s.fetched.Add(digest, struct{}{})
		}
	}
	return err
}

func (s *Server) fetch(ctx context.Context, refs []content.Ref) error {
	hold := s.cache.Hold()
	defer hold.Release()
	return hold.Fetch(ctx, refs)
}

// Await fetches what the run is likely to read: what its command has read before, and all if that is unknown or most of
// the tree. With whole, it fetches all and keeps it until Release, so that no read need wait.
func (v *View) Await(whole bool) error {
	if v.host != nil {
		return nil
	}
	habit, known := v.server.habits.Get(v.command)
	var refs []content.Ref
	for _, path := range habit {
		if node := v.tree.Find(path); node.Kind == content.KindFile {
			refs = append(refs, node.Ref)
		}
	}
	switch {
	case !whole && known && int64(len(refs)) <= v.tree.Files/2:
	case !whole && v.server.cache.Fits(v.tree.Files, v.tree.Bytes):
		return v.server.fetchTree(v.ctx, v.tree, true)
	default:
		refs, _ = v.server.filesOf(v.tree, false)
	}
	return v.hold.Fetch(v.ctx, refs)
}

// fetchAround follows a miss, so that a run whose habits have changed does not wait for each file in turn.
func (v *View) fetchAround(file string) {
	if v.host != nil {
		return
	}
	ctx, dir := priority.With(v.ctx, priority.Background), v.tree
	if v.misses.Add(1) == patientMisses && v.server.cache.Fits(v.tree.Files, v.tree.Bytes) {
		go func() { _ = v.server.fetchTree(ctx, v.tree, false) }()
	}
	parent, name := path.Split(file)
	if parent != "" {
		_, dir = v.tree.Locate(path.Clean(parent))
	}
	var refs []content.Ref
	at, _ := dir.Search(name)
	for _, entry := range dir.Entries[max(0, at-maxNeighbours/2):min(len(dir.Entries), at+maxNeighbours/2)] {
		if entry.Kind == content.KindFile && entry.Size <= neighbourBytes && entry.Name != name {
			refs = append(refs, entry.Ref)
		}
	}
	go func() { _ = v.server.fetch(ctx, refs) }()
}

func (v *View) noteRead(path string) {
	if v.command != (content.Digest{}) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.read[path] = true
	}
}

// keepHabit adds to what is known, since the server does not hear of reads that the kernel's pages satisfy.
func (v *View) keepHabit() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.read) == 0 {
		return
	}
	habit, _ := v.server.habits.Get(v.command)
	for _, path := range habit {
		if v.tree.Find(path).Kind == content.KindFile {
			v.read[path] = true
		}
	}
	v.server.habits.Replace(v.command, slices.Sorted(maps.Keys(v.read)))
}
