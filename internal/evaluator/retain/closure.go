package retain

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// A closure is the blobs of some trees, in an order that a simulation can replay.
type closure struct {
	refs     []content.Ref
	kinds    []kindSet // as which each was reached
	places   map[content.Ref]int32
	edges    []edge
	missing  map[content.Ref]bool // those that are not to be opened
	closed   []content.Node       // the trees that have yet to be opened
	unopened []content.Ref        // directories, recipes and pages that the cache has lost
}

func (c *closure) footprint() int64 {
	const blobBytes, edgeBytes = 140, 10
	return int64(len(c.refs)*blobBytes + len(c.edges)*edgeBytes)
}

type edge struct{ parent, child int32 }

type kindSet uint32

var blobKinds = [...]content.Kind{content.KindFile, content.KindDirectory, content.KindRecipe, graph.KindPage}

func (s kindSet) has(kind content.Kind) bool { return s&(1<<kind) != 0 }

func isTree(kind content.Kind) bool {
	return kind == content.KindDirectory || kind == content.KindRecipe || kind == graph.KindPage
}

// keyOf tells kinds apart: a file may have the bytes of a directory, and says nothing of what is below that.
func keyOf(digest content.Digest, kind content.Kind) content.Digest {
	digest[len(digest)-1] ^= byte(kind)
	return digest
}

const noParent = -1

// isBlob is false for a link in a directory, which holds its target.
func isBlob(node content.Node, parent int32) bool {
	return node.Kind != 0 && (node.Kind != content.KindLink || parent == noParent)
}

// reach adds a node, which is below the blob at the place parent.
func (c *closure) reach(node content.Node, parent int32) {
	if !isBlob(node, parent) {
		return
	}
	if node.Kind == content.KindLink {
		node.Kind = content.KindFile // an output's target is a blob too
	}
	place, again := c.places[node.Ref]
	if !again {
		place = int32(len(c.refs))
		c.places[node.Ref], c.refs, c.kinds = place, append(c.refs, node.Ref), append(c.kinds, 0)
	}
	if parent != noParent {
		c.edges = append(c.edges, edge{parent, place})
	}
	if !c.kinds[place].has(node.Kind) && isTree(node.Kind) && !c.missing[node.Ref] {
		c.closed = append(c.closed, node)
	}
	c.kinds[place] |= 1 << node.Kind
}

// eachKey visits the key of each blob, as each kind that it was reached as.
func (c *closure) eachKey(visit func(content.Ref, content.Digest)) {
	for i, ref := range c.refs {
		for _, kind := range blobKinds {
			if c.kinds[i].has(kind) {
				visit(ref, keyOf(ref.Digest, kind))
			}
		}
	}
}

// trees returns the deepest last.
func (c *closure) trees() (digests []content.Digest) {
	for i, ref := range c.refs {
		if c.kinds[i] != 1<<content.KindFile {
			digests = append(digests, ref.Digest)
		}
	}
	return digests
}

// above returns refs and every blob that they are below.
func (c *closure) above(refs []content.Ref) map[content.Ref]bool {
	if len(refs) == 0 {
		return nil
	}
	parents := map[content.Ref][]content.Ref{}
	for _, e := range c.edges {
		parents[c.refs[e.child]] = append(parents[c.refs[e.child]], c.refs[e.parent])
	}
	found := map[content.Ref]bool{}
	for queue := refs[:len(refs):len(refs)]; len(queue) > 0; queue = queue[1:] {
		if ref := queue[0]; !found[ref] {
			found[ref] = true
			queue = append(queue, parents[ref]...)
		}
	}
	return found
}

// A walk says how far to explore.
type walk struct {
	known   func(*content.Node) bool // it is left out, with all below it; nil for nothing
	missing map[content.Ref]bool     // it is not looked for
	most    int                      // blobs; 0 for any number
}

var errManyBlobs = errors.New("the trees have too many blobs")

// explore returns roots and all below them. It goes no further below a tree that the cache has lost.
func (k *Keeper) explore(ctx context.Context, roots []content.Node, w walk) (*closure, error) {
	if w.most == 0 {
		w.most = math.MaxInt
	}
	c := &closure{places: make(map[content.Ref]int32, min(len(roots), w.most)), missing: w.missing}
	reach := func(node content.Node, parent int32) {
		if isBlob(node, parent) && len(c.refs) <= w.most && (w.known == nil || !w.known(&node)) {
			c.reach(node, parent)
		}
	}
	for _, root := range roots {
		reach(root, noParent)
	}
	defer func() { k.loader.Other = 0 }() // the last charge stands while the caller uses the closure
	for len(c.closed) > 0 && len(c.refs) <= w.most {
		count := k.loader.Fitting(c.closed)
		if count < len(c.closed) {
			k.loader.ReleaseDirectories()
			count = max(1, k.loader.Fitting(c.closed))
		}
		trees := c.closed[:count]
		c.closed = c.closed[count:]
		if err := load.IgnoreMissing(k.loader.Blobs(ctx, trees)); err != nil {
			return nil, err
		}
		for _, tree := range trees {
			parent := c.places[tree.Ref]
			if !k.eachChild(tree, w, func(child content.Node) { reach(child, parent) }) {
				c.unopened = append(c.unopened, tree.Ref)
			}
		}
		k.loader.Other = c.footprint()
		if err := k.loader.Occupy(ctx); err != nil {
			return nil, err
		}
	}
	if len(c.refs) > w.most {
		return nil, errManyBlobs
	}
	return c, nil
}

// eachChild visits the blobs directly below a tree, but for some that w knows, and returns false if that is not at hand.
func (k *Keeper) eachChild(tree content.Node, w walk, visit func(content.Node)) bool {
	if tree.Kind == content.KindDirectory {
		directory := k.loader.Directory(tree.Ref)
		for i := 0; directory != nil && i < len(directory.Entries); i++ {
			visit(directory.Entries[i].Node)
		}
		return directory != nil
	}
	page := k.loader.Page(tree)
	if page == nil {
		return false
	}
	eachChildOfRoot(page.Root, visit)
	contents := page.Contents()
	if sibling := (content.Node{Ref: page.Sibling, Kind: graph.KindPage}); sibling.Size > 0 && w.known != nil && w.known(&sibling) {
		contents = slices.Values(page.Added)
	}
	for node := range contents {
		visit(node)
	}
	return true
}

// eachChildOfRoot visits a recipe's other pages, and the content that its outputs name. root may be nil.
func eachChildOfRoot(root *recipe.Root, visit func(content.Node)) {
	if root == nil {
		return
	}
	for i := range root.Pages {
		visit(content.Node{Ref: root.Pages[i].Ref, Kind: graph.KindPage})
	}
	for i := range root.Outputs {
		visit(root.Outputs[i].Reference.Content)
	}
}
