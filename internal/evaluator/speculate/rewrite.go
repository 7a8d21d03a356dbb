package speculate

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// maxRecipes bounds the files of one generator that are rewritten, since each takes round trips of its own.
const maxRecipes = 256

// A rewriter puts new content in place of old in sealed recipes. Pages that hold none of it stay as they are.
// A guess that is right so has the very pages that the generator will write, which the build then finds in the memo cache.
type rewriter struct {
	loader   *load.Loader
	replaced map[content.Node]content.Node
	recipes  int

	bundle content.Bundle
	roots  []content.Ref // all that it holds
}

func (r *rewriter) add(data []byte) content.Ref {
	blob := content.BytesBlob(data)
	r.bundle.Add(blob)
	r.roots = append(r.roots, blob.Ref)
	return blob.Ref
}

func (r *rewriter) replace(ctx context.Context, node content.Node) (content.Node, error) {
	if other, found := r.replaced[node]; found {
		return other, nil
	}
	if node.Kind != content.KindRecipe || r.recipes == maxRecipes {
		return node, nil
	}
	r.recipes++
	ref, err := r.rewrite(ctx, node)
	r.replaced[node] = content.Node{Ref: ref, Kind: content.KindRecipe}
	return r.replaced[node], err
}

func (r *rewriter) rewrite(ctx context.Context, node content.Node) (ref content.Ref, err error) {
	if err := r.loader.Whole(ctx, []content.Node{node}); err != nil {
		return ref, err
	}
	first := r.loader.Page(node)
	root := recipe.Root{Outputs: slices.Clone(first.Root.Outputs), Pages: slices.Clone(first.Root.Pages)}
	for i := range root.Outputs {
		start := &root.Outputs[i].Reference.Content
		if *start, err = r.replace(ctx, *start); err != nil {
			return ref, err
		}
	}
	for i := range root.Pages {
		table := r.loader.Page(content.Node{Ref: root.Pages[i].Ref, Kind: graph.KindPage}).Table
		if !r.mayChange(table) {
			continue
		}
		page, err := r.rewritePage(ctx, table)
		if err != nil {
			return ref, err
		}
		root.Pages[i].Ref = r.add(page.Append(nil))
	}
	if root.First, err = r.rewritePage(ctx, first.Table); err != nil {
		return ref, err
	}
	if data := root.Append(nil); content.RefOf(data) != node.Ref {
		return r.add(data), nil
	}
	return node.Ref, nil
}

func (r *rewriter) mayChange(table *recipe.Table) bool {
	for node := range table.Contents() {
		if _, found := r.replaced[node]; found || node.Kind == content.KindRecipe {
			return true
		}
	}
	return false
}

func (r *rewriter) rewritePage(ctx context.Context, table *recipe.Table) (page *recipe.Page, err error) {
	page = table.Page()
	for i := 0; i < len(page.References) && err == nil; i++ {
		start := &page.References[i].Content
		*start, err = r.replace(ctx, *start)
	}
	return page, err
}
