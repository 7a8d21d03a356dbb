package outputs

// This file has both halves of a workspace generator: see step.SealingDir.

import (
	"context"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// addTexts gives a workspace generator's result the texts of its recipes, and the list of what it removed.
func (c *collector) addTexts(recipes []step.Output) error {
	lookup := func(dir *place, name string) (*place, error) {
		c.result.Changes.Consulted = append(c.result.Changes.Consulted, dir.join(name))
		return c.child(dir, name)
	}
	for _, recipe := range recipes {
		p, err := c.resolve(recipe.Path, true, lookup)
		switch {
		case isUnreachable(err):
			return errMissingOutput(recipe, err)
		case err != nil:
			return err
		case p.node.Kind != content.KindFile:
			return step.Fail(step.InvalidRecipe, "%s: %v", recipe.Path, errNotFile)
		}
		c.result.Outputs = append(c.result.Outputs, content.Entry{Name: recipe.Name, Node: p.node})
	}
	if removed := c.result.Changes.Removed; len(removed) > 0 && len(recipes) > 0 {
		list := content.BytesBlob([]byte(strings.Join(removed, "\x00") + "\x00"))
		c.result.Bundle.Add(list)
		c.result.Outputs = append(c.result.Outputs,
			content.Entry{Name: step.RemovedOutput, Node: content.File(list.Ref, false)})
	}
	slices.SortFunc(c.result.Outputs, func(a, b content.Entry) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

// Seal is Collect for a sealer. It takes the tree that the generator would have left among these inputs.
func Seal(ctx context.Context, source Source, recipes []step.Output) (*Result, error) {
	in := source.Inputs
	changes, list := in.Root.Find(step.SealingChanges), in.Root.Find(step.SealingRemoved)
	if changes.Kind != content.KindDirectory || list.Kind != content.KindFile || list.Size > maxRemovedBytes {
		return nil, step.Fail(step.InvalidRecipe, "a sealing step lacks the outputs of its generator")
	}
	removed := []string{step.SealingDir}
	if list.Size > 0 {
		text, err := source.Blobs.Read(ctx, list.Ref)
		if err != nil {
			return nil, err
		}
		removed = append(removed, strings.Split(string(text), "\x00")...)
	}
	_, layer := in.Root.Locate(step.SealingChanges)
	var err error
	if source.Lower, err = apply(in, in.Root, layer, removed); err != nil {
		return nil, err
	}
	return Collect(ctx, source, recipes)
}

// maxRemovedBytes is more than a record of observations can list.
const maxRemovedBytes = 32 << 20

// apply returns a tree without some paths, under a layer. Either may be nil. It adds what it makes to in.Merged.
func apply(in *trees.Inputs, tree, layer *trees.Tree, removed []string) (*trees.Tree, error) {
	if tree == nil {
		return layer, nil
	} else if layer == nil && len(removed) == 0 {
		return tree, nil
	} else if layer == nil {
		layer = trees.Empty
	}
	gone, below := map[string]bool{}, map[string][]string{}
	for _, path := range removed {
		if name, rest, deeper := strings.Cut(path, "/"); deeper {
			below[name] = append(below[name], rest)
		} else {
			gone[name] = true
		}
	}
	var draft trees.Draft
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(tree.Names(), layer.Names()...)))) {
		node, lower, _ := tree.Child(name)
		written, upper, isWritten := layer.Child(name)
		if gone[name] {
			node, lower = content.Node{}, nil
		}
		if isWritten {
			node = written
		}
		if node.Kind == content.KindDirectory {
			subtree, err := apply(in, lower, upper, below[name])
			if err != nil {
				return nil, err
			}
			draft.Add(name, node, subtree)
		} else if node.Kind != 0 {
			draft.Add(name, node, nil)
		}
	}
	tree, err := draft.Tree()
	if err == nil {
		in.Merged = append(in.Merged, tree.Directory)
	}
	return tree, err
}
