package evaluator

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// A closure maps each blob of some trees to those that refer to it directly.
type closure map[content.Ref][]content.Ref

// above returns refs and every blob that they are below.
func (c closure) above(refs []content.Ref) map[content.Ref]bool {
	found := map[content.Ref]bool{}
	for queue := slices.Clone(refs); len(queue) > 0; queue = queue[1:] {
		if ref := queue[0]; !found[ref] {
			found[ref] = true
			queue = append(queue, c[ref]...)
		}
	}
	return found
}

// explore returns all that is at or below roots. It goes no further below a
// directory or a recipe that the cache has lost.
func (b *Build) explore(ctx context.Context, roots []content.Node) (closure, error) {
	found := closure{}
	opened := map[content.Node]bool{}
	var level []content.Node
	reach := func(node content.Node, from ...content.Ref) {
		found[node.Ref] = append(found[node.Ref], from...)
		if (node.Kind == content.KindDirectory || node.Kind == content.KindRecipe) && !opened[node] {
			opened[node] = true
			level = append(level, node)
		}
	}
	for _, root := range roots {
		reach(root)
	}
	for len(level) > 0 {
		nodes := level
		level = nil
		lostPages, err := b.loadSurvivors(ctx, nodes)
		if err != nil {
			return nil, err
		}
		for _, node := range nodes {
			for _, child := range b.graph.children(node, lostPages) {
				reach(child, node.Ref)
			}
		}
	}
	return found, nil
}

// loadSurvivors loads those of nodes that it can. For each recipe that it
// cannot, it returns the blobs that are missing.
func (b *Build) loadSurvivors(ctx context.Context, nodes []content.Node) (map[content.Node][]content.Ref, error) {
	g := b.graph
	unloaded := func(nodes []content.Node) []content.Node {
		return slices.DeleteFunc(slices.Clone(nodes), g.isLoaded)
	}
	err := b.load(ctx, unloaded(nodes))
	if _, some := errors.AsType[*content.MissingError](err); !some {
		return nil, err
	}
	lost := map[content.Node][]content.Ref{}
	for _, node := range unloaded(nodes) {
		if node.Kind != content.KindRecipe {
			continue
		}
		err := b.load(ctx, []content.Node{node})
		if missing, some := errors.AsType[*content.MissingError](err); some {
			lost[node] = missing.Refs
		} else if err != nil {
			return nil, err
		}
	}
	return lost, nil
}

func (g *graph) isLoaded(node content.Node) bool {
	if node.Kind == content.KindRecipe {
		loaded := g.recipe(node.Ref)
		if loaded != nil {
			g.fetched.addRecipe(node.Digest, loaded)
		}
		return loaded != nil
	}
	directory := g.directory(node.Ref)
	if directory != nil {
		g.fetched.addDirectory(directory)
	}
	return directory != nil
}

// children returns the blobs directly below a directory or a recipe. Pages count as files.
func (g *graph) children(node content.Node, lostPages map[content.Node][]content.Ref) []content.Node {
	var children []content.Node
	add := func(child content.Node) {
		if child.Kind != content.KindLink && child.Kind != 0 {
			children = append(children, child)
		}
	}
	for _, ref := range lostPages[node] {
		add(content.File(ref, false))
	}
	if node.Kind == content.KindDirectory {
		if directory := g.directory(node.Ref); directory != nil {
			for i := range directory.Entries {
				add(directory.Entries[i].Node)
			}
		}
	} else if loaded := g.recipe(node.Ref); loaded != nil {
		for _, page := range loaded.root.Pages {
			add(content.File(page.Ref, false))
		}
		for i := range loaded.root.Outputs {
			add(loaded.root.Outputs[i].Reference.Content)
		}
		for _, page := range loaded.pages {
			for i := range page.References {
				add(page.References[i].Content)
			}
		}
	}
	return children
}
