package outputs

import (
	"context"
	"strings"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// CollectReports returns a directory that holds, by name, those of the reports that are there, and adds its blobs to
// the result's bundle. The run may have failed, and then the result is a new one.
// Since reports are never compared, it takes them out of a workspace step's output.
func CollectReports(ctx context.Context, source Source, declared []step.Report, result *Result) (content.Ref, error) {
	var reports *content.Directory
	written := result.Written // no step will read the others
	_, err := unlocking(source, func(c *collector) (err error) {
		defer c.endTurn()
		c.result = result
		reports, err = c.collectReports(ctx, declared)
		return err
	})
	if result.Written = written; err != nil {
		return content.Ref{}, err
	}
	result.Bundle.Add(reports.Blob())
	return reports.Ref, nil
}

func (c *collector) collectReports(ctx context.Context, declared []step.Report) (*content.Directory, error) {
	found := map[string]*place{}
	pending := batch{lenient: true} // a test that crashes leaves its sockets
	for _, report := range declared {
		p, err := c.resolve(report.Path, true, c.child)
		if err == nil {
			err = c.gather(p, &pending)
		}
		if err == nil {
			found[report.Name] = p
		} else if !isUnreachable(err) {
			return nil, err
		}
	}
	err := c.hash(ctx, &pending)
	if c.usesInputDirectory {
		for _, directory := range c.Inputs.Merged {
			c.result.Bundle.Add(directory.Blob())
		}
	}
	var entries []content.Entry
	changes := c.result.Changes.Tree
	for _, report := range declared {
		if p := found[report.Name]; p != nil && err == nil {
			if entries = append(entries, content.Entry{Name: report.Name, Node: p.node}); changes != nil {
				changes, err = c.without(changes, p.path)
			}
		}
	}
	for i := range c.result.Outputs {
		if output := &c.result.Outputs[i]; changes != nil && output.Name == step.WorkspaceOutput {
			output.Node = changes.Node()
		}
	}
	return content.NewDirectory(entries), err
}

// without returns a tree less what it has at a path. The path "" is all of it.
func (c *collector) without(tree *trees.Tree, path string) (_ *trees.Tree, err error) {
	name, rest, deeper := strings.Cut(path, "/")
	var draft trees.Draft
	for i, entry := range tree.Entries {
		subtree := tree.Children[i]
		if path == "" || entry.Name == name && !deeper {
			continue
		} else if entry.Name == name && subtree != nil {
			if subtree, err = c.without(subtree, rest); err != nil {
				return nil, err
			}
		}
		draft.Add(entry.Name, entry.Node, subtree)
	}
	return c.join(c.root, &draft)
}
