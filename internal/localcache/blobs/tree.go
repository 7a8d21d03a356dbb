package blobs

// Invariant: while none of a directory's places is retired, every file below it is in one of them, or is kept.
// Only damage takes a single blob from a pack, and that drops all places.

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/memo"
)

func newPlaces() *memo.Table[[]*pack] {
	const memoryBytes, entryBytes = 32 << 20, 128
	return memo.New(memoryBytes, func(packs []*pack) int64 { return entryBytes + 8*int64(cap(packs)) })
}

// FetchTree is Fetch for all of a tree's files. If it resembles an earlier one, that costs only the difference.
func (h *Hold) FetchTree(ctx context.Context, tree *trees.Tree) error {
	s := survey{hold: h, partial: map[content.Digest]bool{}}
	if s.visit(tree); len(s.absent) == 0 {
		return nil
	}
	return h.Fetch(ctx, s.absent)
}

// CheckTree reads all of a tree's files, and so fetches those that are damaged.
func (h *Hold) CheckTree(ctx context.Context, tree *trees.Tree) (err error) {
	for i := 0; i < len(tree.Entries) && err == nil; i++ {
		if child := tree.Children[i]; child != nil {
			err = h.CheckTree(ctx, child)
		} else if entry := &tree.Entries[i]; entry.Kind == content.KindFile {
			err = cmp.Or(h.copy(ctx, entry.Ref, io.Discard), ctx.Err())
		}
	}
	return err
}

// A survey holds what the cache has of a tree.
type survey struct {
	hold    *Hold
	partial map[content.Digest]bool // the directories that have something in absent
	absent  []content.Ref
}

// visit returns a directory's places, if all of it is here.
func (s *survey) visit(tree *trees.Tree) (places []*pack, whole bool) {
	if s.partial[tree.Digest] {
		return nil, false
	}
	if base, added := tree.Parts(); base != nil { // or each step would look for all of its files, under the lock
		places, whole = s.visit(base)
		more, found := s.visit(added)
		return including(slices.Clip(places), more...), whole && found
	}
	c := s.hold.cache
	c.mu.Lock()
	table := c.places
	places, known := table.Get(tree.Digest)
	if known = known && !slices.ContainsFunc(places, func(p *pack) bool { return p.retired != nil }); !known {
		places, whole = s.locateFiles(tree)
	}
	for _, p := range places {
		s.hold.pin(p)
	}
	c.mu.Unlock()
	if known {
		return places, true
	}
	for _, child := range tree.Children {
		if child != nil {
			below, found := s.visit(child)
			places, whole = including(places, below...), whole && found
		}
	}
	if whole {
		table.Replace(tree.Digest, places)
	} else {
		s.partial[tree.Digest] = true
	}
	return places, whole
}

func (s *survey) locateFiles(dir *trees.Tree) (places []*pack, all bool) {
	c, before := s.hold.cache, len(s.absent)
	for i := range dir.Entries {
		if entry := &dir.Entries[i]; entry.Kind != content.KindFile {
			continue
		} else if e := c.entries[entry.Ref]; e != nil {
			places = including(places, e.pack)
		} else if _, kept := c.kept[entry.Ref]; !kept {
			s.absent = append(s.absent, entry.Ref)
		}
	}
	return places, len(s.absent) == before
}

func including(places []*pack, more ...*pack) []*pack {
	for _, p := range more {
		if !slices.Contains(places, p) {
			places = append(places, p)
		}
	}
	return places
}
