// Package marks finds out which trees are whole. A tree is a directory, a recipe or a page of one.
// It is whole if it and all below it are durable, and stamped in the present period.
//
// An upload skips a tree that is marked as whole, so a false mark would fail other users' builds.
// Hence an uploader can only suggest trees, and a cache node proves them before it marks them.
package marks

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// maxTreeBytes bounds the memory of one proof.
const maxTreeBytes = 128 << 20

// ErrTooLarge says that the suggested trees must be proved in parts.
var ErrTooLarge = errors.New("the trees are too large for one proof")

// A Store is the cluster's cache. Its other methods are those of content.Store.
type Store interface {
	Sizes(ctx context.Context, digests []content.Digest) ([]int64, error)
	Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error
	Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error)
	// Unmarked returns the trees that no quorum has marked, and receipts for the others.
	Unmarked(ctx context.Context, trees []content.Ref) ([]content.Receipt, []content.Ref, error)
}

// children are what a tree refers to directly.
type children struct{ trees, files []content.Ref }

// Prove returns those of the suggested trees that are whole and not yet marked, with the receipts that show it.
// Each tree below one of them must be marked, or be among them.
func Prove(ctx context.Context, store Store, suggested []content.Digest) (*content.Upload, error) {
	trees, err := unmarked(ctx, store, suggested)
	if err != nil || len(trees) == 0 {
		return &content.Upload{}, err
	}
	opened, err := open(ctx, store, trees)
	if err != nil {
		return nil, err
	}
	var blobs, otherTrees []content.Ref
	for _, tree := range trees {
		below := opened[tree]
		blobs = append(append(blobs, tree), below.files...)
		for _, child := range below.trees {
			if _, among := opened[child]; !among {
				otherTrees = append(otherTrees, child)
			}
		}
	}
	markReceipts, unproven, err := store.Unmarked(ctx, distinct(otherTrees))
	if err != nil {
		return nil, err
	}
	receipts, missing, err := store.Retain(ctx, distinct(blobs))
	if err != nil {
		return nil, err
	}
	proof, broken := &content.Upload{Receipts: append(receipts, markReceipts...)}, above(opened, append(missing, unproven...))
	for _, tree := range trees {
		if _, isTree := opened[tree]; isTree && !broken[tree] {
			proof.Trees = append(proof.Trees, tree.Digest)
		}
	}
	return proof, nil
}

// unmarked returns those of the blobs that exist and have no mark.
func unmarked(ctx context.Context, store Store, digests []content.Digest) ([]content.Ref, error) {
	sizes, err := store.Sizes(ctx, digests)
	var refs []content.Ref
	var bytes int64
	for i, size := range sizes {
		if size > 0 {
			refs, bytes = append(refs, content.Ref{Digest: digests[i], Size: size}), bytes+size
		}
	}
	if bytes > maxTreeBytes {
		return nil, ErrTooLarge
	}
	if err == nil {
		_, refs, err = store.Unmarked(ctx, distinct(refs))
	}
	return refs, err
}

// open leaves out the blobs that are missing, or are no trees.
func open(ctx context.Context, store Store, trees []content.Ref) (map[content.Ref]children, error) {
	var mu sync.Mutex
	opened := make(map[content.Ref]children, len(trees))
	err := store.Fetch(ctx, trees, func(ref content.Ref, data []byte) error {
		if below, ok := decode(data); ok {
			mu.Lock()
			defer mu.Unlock()
			opened[ref] = below
		}
		return nil
	})
	if _, some := errors.AsType[*content.MissingError](err); some {
		err = nil
	}
	return opened, err
}

// decode needs no word on the kind of tree, since no bytes are valid as two kinds.
func decode(data []byte) (below children, ok bool) {
	if directory, err := content.DecodeDirectory(data); err == nil {
		for i := range directory.Entries {
			below.add(&directory.Entries[i].Node)
		}
		return below, true
	}
	if root, err := recipe.DecodeRoot(data); err == nil {
		for _, page := range root.Pages {
			below.trees = append(below.trees, page.Ref)
		}
		for i := range root.Outputs {
			below.add(&root.Outputs[i].Reference.Content)
		}
		below.addPage(root.First)
		return below, true
	}
	page, err := recipe.DecodePage(data)
	if err == nil {
		below.addPage(page)
	}
	return below, err == nil
}

func (c *children) addPage(page *recipe.Page) {
	for i := range page.References {
		c.add(&page.References[i].Content)
	}
}

// add passes over links, and the empty node of a reference to a step.
func (c *children) add(node *content.Node) {
	switch {
	case node.Ref == content.Empty:
	case node.Kind == content.KindFile:
		c.files = append(c.files, node.Ref)
	case node.Kind == content.KindDirectory || node.Kind == content.KindRecipe:
		c.trees = append(c.trees, node.Ref)
	}
}

// above returns refs, and every tree that they are below.
func above(trees map[content.Ref]children, refs []content.Ref) map[content.Ref]bool {
	if len(refs) == 0 {
		return nil
	}
	parents := map[content.Ref][]content.Ref{}
	for tree, below := range trees {
		for _, child := range slices.Concat(below.trees, below.files) {
			parents[child] = append(parents[child], tree)
		}
	}
	found := map[content.Ref]bool{}
	for ; len(refs) > 0; refs = refs[1:] {
		if !found[refs[0]] {
			found[refs[0]], refs = true, append(refs, parents[refs[0]]...)
		}
	}
	return found
}

// distinct drops repeats in place.
func distinct(refs []content.Ref) []content.Ref {
	seen := make(map[content.Ref]bool, len(refs))
	return slices.DeleteFunc(refs, func(ref content.Ref) bool {
		again := seen[ref]
		seen[ref] = true
		return again
	})
}
