package retain

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/recipe"
)

const (
	stalePause = 50 * time.Millisecond
	// openedBytes bounds the trees that a Stamper holds at once, unless one alone is larger.
	openedBytes = 4 << 20
	// blobsAtOnce is how many it asks the cache about in one call, and has in one page of a list.
	blobsAtOnce = 1 << 15
)

// A Stamper retains blobs as for a build that was accepted in a period.
// It trusts nothing that is remembered, and has none of a build's limits.
type Stamper struct {
	World  World
	Period content.Period
	Brief  bool // it stamps with that period, and not with the present one
}

// Found is what there is of some trees.
type Found struct {
	Blobs  []content.Ref                  // that are retained, each once
	Gone   map[content.Ref]bool           // those that are missing or malformed, with all that they are below
	Absent map[content.Kind][]content.Ref // the roots among those
}

// Bytes returns the size of the blobs.
func (f *Found) Bytes() int64 { return bytesOf(f.Blobs) }

func bytesOf(refs []content.Ref) (bytes int64) {
	for _, ref := range refs {
		bytes += ref.Size
	}
	return bytes
}

// Trees retains what is left of roots, and of all below them.
func (s Stamper) Trees(ctx context.Context, roots []content.Node) (*Found, error) {
	c := &closure{places: map[content.Ref]int32{}}
	for _, root := range roots {
		c.reach(root, noParent)
	}
	for len(c.closed) > 0 {
		trees := c.takeClosed()
		children, err := s.open(ctx, trees)
		if err != nil {
			return nil, err
		}
		for _, tree := range trees {
			below, opened := children[tree]
			if !opened {
				c.unopened = append(c.unopened, tree.Ref)
			}
			for _, child := range below {
				c.reach(child, c.places[tree.Ref])
			}
		}
	}
	missing := c.unopened
	for refs := range slices.Chunk(without(c.refs, missing), blobsAtOnce) {
		unstamped, err := s.stamp(ctx, refs)
		if err != nil {
			return nil, err
		}
		missing = append(missing, unstamped...)
	}
	found := &Found{without(c.refs, missing), c.above(missing), map[content.Kind][]content.Ref{}}
	for _, root := range roots {
		if found.Gone[root.Ref] {
			found.Absent[root.Kind] = append(found.Absent[root.Kind], root.Ref)
		}
	}
	return found, nil
}

// takeClosed returns as many trees as may be opened at once.
func (c *closure) takeClosed() []content.Node {
	count, bytes := 1, c.closed[0].Size
	for ; count < len(c.closed) && bytes+c.closed[count].Size <= openedBytes; count++ {
		bytes += c.closed[count].Size
	}
	trees := c.closed[:count]
	c.closed = c.closed[count:]
	return trees
}

// open returns the children of each tree that the cache has, and that is one.
func (s Stamper) open(ctx context.Context, trees []content.Node) (map[content.Node][]content.Node, error) {
	var refs []content.Ref
	blobs := map[content.Ref][]byte{content.Empty: {}}
	for _, tree := range trees {
		if _, listed := blobs[tree.Ref]; !listed && tree.Size <= max(content.MaxDirectoryBytes, recipe.MaxPageBytes) {
			refs, blobs[tree.Ref] = append(refs, tree.Ref), nil
		}
	}
	var mu sync.Mutex
	err := s.World.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		mu.Lock()
		defer mu.Unlock()
		blobs[ref] = data
		return nil
	})
	if err = load.IgnoreMissing(err); err != nil {
		return nil, err
	}
	children := map[content.Node][]content.Node{}
	for _, tree := range trees {
		if data := blobs[tree.Ref]; data != nil {
			if below, err := childrenOf(tree.Kind, data); err == nil {
				children[tree] = below
			}
		}
	}
	return children, nil
}

func childrenOf(kind content.Kind, data []byte) (children []content.Node, err error) {
	visit := func(child content.Node) { children = append(children, child) }
	var root *recipe.Root
	var table *recipe.Table
	switch kind {
	case graph.KindPage:
		table, err = recipe.IndexPage(data)
	case content.KindRecipe:
		root, table, err = recipe.IndexRoot(data)
	default:
		directory, err := content.DecodeDirectory(data)
		for i := 0; err == nil && i < len(directory.Entries); i++ {
			visit(directory.Entries[i].Node)
		}
		return children, err
	}
	if err != nil {
		return nil, err
	}
	eachChildOfRoot(root, visit)
	return slices.AppendSeq(children, table.Contents()), nil
}

func without(refs, others []content.Ref) []content.Ref {
	set := setOf(others)
	return slices.DeleteFunc(slices.Clone(refs), func(ref content.Ref) bool { return set[ref] })
}

func (s Stamper) stamp(ctx context.Context, refs []content.Ref) (missing []content.Ref, err error) {
	if s.Brief {
		ctx = content.Backdated(ctx, s.Period)
	}
	for {
		receipts, missing, err := s.World.Retain(ctx, refs)
		if err != nil || s.serve(receipts) {
			return missing, err
		}
		if err := s.World.Sleep(ctx, stalePause); err != nil {
			return nil, err
		}
	}
}

func (s Stamper) store(ctx context.Context, blobs ...*content.Blob) error {
	bundle := content.Bundle{Fresh: true}
	bundle.Add(blobs...)
	roots := make([]content.Ref, len(blobs))
	for i, blob := range blobs {
		roots[i] = blob.Ref
	}
	for {
		upload, err := s.World.Upload(ctx, &bundle, roots)
		if err != nil || s.serve(upload.Receipts) {
			return err
		}
		if err := s.World.Sleep(ctx, stalePause); err != nil {
			return err
		}
	}
}

// serve says whether receipts retain their blobs. They need not be recent, since the build
// or the pin holds the horizon back: a slow cache must not make it try for ever.
func (s Stamper) serve(receipts []content.Receipt) bool {
	tooOld := func(r content.Receipt) bool { return r.Period < s.Period.Oldest() }
	return s.World.Current(receipts) && !slices.ContainsFunc(receipts, tooOld)
}
