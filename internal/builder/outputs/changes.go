package outputs

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// Changes are how a workspace step left its tree. Laying Tree over the inputs without
// Removed gives what it left, but for sockets and pipes, which count as absent.
type Changes struct {
	Tree    *trees.Tree // what differs from the inputs, whatever was written
	Removed []string    // sorted
	// Consulted are the paths on the way to a generator's recipes. Its result depends on them, even if it never looked.
	Consulted []string
}

// CollectChanges is Collect for a workspace step.
func CollectChanges(ctx context.Context, source Source, recipes []step.Output) (*Result, error) {
	return unlocking(source, func(c *collector) error {
		var pending batch
		if err := c.discard(); err != nil {
			return err
		}
		if err := c.gatherWritten(c.root, &pending); err != nil {
			return err
		}
		if err := c.hash(ctx, &pending); err != nil {
			return err
		}
		c.result.Written = nil // of which only the changed ones will be uploaded
		tree, err := c.changesIn(c.root, source.Inputs.Root)
		if err != nil {
			return err
		}
		slices.Sort(c.result.Changes.Removed)
		c.result.Changes.Tree, c.result.Outputs = tree, []content.Entry{{Name: step.WorkspaceOutput, Node: tree.Node()}}
		return c.addTexts(recipes)
	})
}

// discard forgets that the step wrote the files which its workspace says to leave out.
func (c *collector) discard() error {
	for i := 0; c.Workspace != nil && i < len(c.Workspace.Discard); i++ {
		inTree, _ := c.Workspace.InTree(c.Workspace.Discard[i])
		if p, err := c.resolve(inTree, false, c.child); err != nil && !isUnreachable(err) {
			return err
		} else if err == nil && p.node.Kind != content.KindDirectory {
			delete(p.parent.upper, path.Base(p.path))
			delete(p.parent.children, path.Base(p.path))
		}
	}
	return nil
}

// gatherWritten adds to b the files below a directory of Upper.
func (c *collector) gatherWritten(dir *place, b *batch) error {
	if err := c.list(dir); err != nil {
		return err
	}
	for name := range dir.upper {
		child, err := c.child(dir, name)
		switch {
		case isUnreachable(err): // a deleted input
			continue
		case err == nil && child.node.Kind == content.KindFile:
			b.files = append(b.files, child)
		case err == nil && child.node.Kind == content.KindDirectory:
			err = c.gatherWritten(child, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changesIn compares a directory of Upper with the inputs' directory at its path.
func (c *collector) changesIn(dir *place, before *trees.Tree) (*trees.Tree, error) {
	names := slices.Collect(maps.Keys(dir.upper))
	if dir.lower != before { // the step replaced the directory, so none of it shows through
		names = append(names, before.Names()...)
	}
	slices.Sort(names)
	var draft trees.Draft
	for _, name := range slices.Compact(names) {
		was, subtree, isInput := before.Child(name)
		switch now := dir.children[name]; {
		case now == nil || now.node.Kind == 0:
			if isInput {
				c.result.Changes.Removed = append(c.result.Changes.Removed, dir.join(name))
			}
		case now.node.Kind == content.KindDirectory:
			changed, err := c.changesIn(now, cmp.Or(subtree, trees.Empty))
			if err != nil {
				return nil, err
			}
			if subtree == nil || len(changed.Entries) > 0 {
				draft.Add(name, now.node, changed)
			}
		case now.node != was:
			if draft.Add(name, now.node, nil); now.node.Kind == content.KindFile {
				c.result.Written = append(c.result.Written, c.fileAt(now))
			}
		}
	}
	return c.join(dir, &draft)
}
