package outputs

// This file has both halves of a workspace generator: see step.SealingDir.

import (
	"context"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// provideForSealer adds to a workspace generator's outputs the texts of its recipes, and all else that its sealer
// needs to find their paths as the generator left them.
func (c *collector) provideForSealer(
	ctx context.Context, recipes []step.Output, out Changes, omitted []omission,
) error {
	way, texts := trail{view: c.view}, make([]*place, len(recipes))
	var pending batch // those that are discarded
	for i, recipe := range recipes {
		p, err := way.follow(recipe.Path)
		switch {
		case isUnreachable(err):
			return errMissingOutput(recipe, err)
		case err != nil:
			return err
		case p.node.Kind != content.KindFile:
			return step.Fail(step.InvalidRecipe, "%s: %v", recipe.Path, errNotFile)
		}
		if err := c.gather(p, &pending); err != nil {
			return err
		}
		way.seeAll(p)
		texts[i] = p
	}
	if err := c.hash(ctx, &pending); err != nil {
		return err
	}
	for i, recipe := range recipes {
		c.result.Outputs = append(c.result.Outputs, content.Entry{Name: recipe.Name, Node: texts[i].node})
	}
	c.result.Consulted = append(c.result.Consulted, way.looks()...)

	trial, err := c.trySealing(ctx, recipes)
	if err != nil {
		return err
	}
	needed := out
	if len(omitted) > 0 {
		// In a tree where these looks find something else, the recipes may lead to other omissions.
		c.result.Consulted = append(c.result.Consulted, trial.looks()...)
		without := c.maskOf(omitted)
		without.spares = trial.needs
		if needed, err = c.changes(ctx, without); err != nil {
			return err
		}
	}
	c.addRemoved(needed, out)
	slices.SortFunc(c.result.Outputs, func(a, b content.Entry) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

// addRemoved adds the step.RemovedOutput, unless out is all that the sealer needs.
func (c *collector) addRemoved(needed, out Changes) {
	var text []byte
	for _, path := range needed.Removed {
		text = append(append(text, path...), 0)
	}
	list := content.BytesBlob(text)
	node := content.File(list.Ref, false)
	if needed.Tree.Ref != out.Tree.Ref {
		both := content.NewDirectory([]content.Entry{
			{Name: step.ChangesName, Node: needed.Tree.Node()}, {Name: step.RemovedName, Node: node},
		})
		c.result.Bundle.Add(both.Blob())
		node = content.Node{Ref: both.Ref, Kind: content.KindDirectory}
	} else if len(text) == 0 {
		return
	}
	c.result.Bundle.Add(list)
	c.result.Outputs = append(c.result.Outputs, content.Entry{Name: step.RemovedOutput, Node: node})
}

// Seal is Collect for a sealer. It takes the tree that the generator would have left among these inputs.
func Seal(ctx context.Context, source Source, recipes []step.Output) (*Result, error) {
	in, dir := source.Inputs, step.SealingDir
	if in.Root.Find(step.SealingRemoved).Kind == content.KindDirectory {
		dir = step.SealingRemoved
	}
	changes, layer := in.Root.Locate(dir + "/" + step.ChangesName)
	list := in.Root.Find(dir + "/" + step.RemovedName)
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
