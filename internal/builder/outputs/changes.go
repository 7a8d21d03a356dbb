package outputs

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// Changes are how a workspace step left its tree. Laying Tree over the inputs without Removed gives what it left, but
// for sockets and pipes, which count as absent, and for omissions.
type Changes struct {
	Tree    *trees.Tree // what differs from the inputs, whatever was written
	Removed []string    // sorted
	files   []File      // of Tree
}

// CollectChanges is Collect for a workspace step.
func CollectChanges(ctx context.Context, source Source, command *step.Command) (*Result, error) {
	return unlocking(source, func(c *collector) error {
		defer c.endTurn()
		discarded, err := c.locateDiscarded()
		if err != nil {
			return err
		}
		reports, err := c.locateReports(command.Reports)
		if err != nil {
			return err
		}
		withReports, err := c.changes(ctx, c.maskOf(discarded))
		if err != nil {
			return err
		}
		out, omitted := withReports, slices.Concat(discarded, reports)
		if len(reports) > 0 {
			if out, err = c.changes(ctx, c.maskOf(omitted)); err != nil {
				return err
			}
		}
		c.result.Outputs = []content.Entry{{Name: step.WorkspaceOutput, Node: out.Tree.Node()}}
		if len(command.Outputs) > 0 {
			err = c.provideForSealer(ctx, command.Outputs, out, omitted)
		}
		c.result.Changes, c.result.Written = withReports, withReports.files
		return err
	})
}

// changes compares what the step left with its inputs. No file is hashed twice, however often it is called.
func (c *collector) changes(ctx context.Context, without mask) (_ Changes, err error) {
	k := comparison{collector: c, mask: without}
	var pending batch
	if err := k.gatherWritten(c.root, &pending); err != nil {
		return Changes{}, err
	}
	if err := c.hash(ctx, &pending); err != nil {
		return Changes{}, err
	}
	k.found.Tree, err = k.changesIn(c.root, c.Inputs.Root)
	slices.Sort(k.found.Removed)
	return k.found, err
}

type comparison struct {
	*collector
	mask  mask
	found Changes
}

// gatherWritten adds to b the files below a directory of Upper.
func (k *comparison) gatherWritten(dir *place, b *batch) error {
	if err := k.list(dir); err != nil {
		return err
	}
	for name := range dir.upper {
		if k.mask.hides(dir.join(name)) {
			continue
		}
		child, err := k.child(dir, name)
		switch {
		case isUnreachable(err): // a deleted input
			continue
		case err == nil && child.node.Kind == content.KindFile && !child.hashed:
			b.files, child.hashed = append(b.files, child), true
		case err == nil && child.node.Kind == content.KindDirectory:
			err = k.gatherWritten(child, b)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// changesIn compares a directory of Upper with the inputs' directory at its path.
func (k *comparison) changesIn(dir *place, before *trees.Tree) (*trees.Tree, error) {
	names := slices.Collect(maps.Keys(dir.upper))
	if dir.lower != before { // the step replaced the directory, so none of it shows through
		names = append(names, before.Names()...)
	}
	slices.Sort(names)
	var draft trees.Draft
	for _, name := range slices.Compact(names) {
		was, subtree, isInput := before.Child(name)
		switch now := dir.children[name]; {
		case k.mask.hides(dir.join(name)):
		case now == nil || now.node.Kind == 0:
			if isInput {
				k.found.Removed = append(k.found.Removed, dir.join(name))
			}
		case now.node.Kind == content.KindDirectory:
			changed, err := k.changesIn(now, cmp.Or(subtree, trees.Empty))
			if err != nil {
				return nil, err
			}
			isForReports := !isInput && k.mask.hidesIfEmpty(now.path)
			if len(changed.Entries) > 0 || subtree == nil && !isForReports {
				draft.Add(name, now.node, changed)
			}
		case now.node != was:
			if draft.Add(name, now.node, nil); now.node.Kind == content.KindFile {
				k.found.files = append(k.found.files, k.fileAt(now))
			}
		}
	}
	return k.join(dir, &draft)
}
