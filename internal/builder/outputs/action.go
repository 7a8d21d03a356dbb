package outputs

import (
	"context"
	"net/url"
	"path"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// Field numbers of the Remote Execution API's Tree message.
const (
	fieldRoot     protowire.Number = 1
	fieldChildren protowire.Number = 2
)

// CollectAction is Collect for an action, which may have failed. See step.ActionOutputs.
func CollectAction(ctx context.Context, source Source, action *step.Action) (*Result, error) {
	return unlocking(source, func(c *collector) error { return c.collectAction(ctx, action) })
}

func (c *collector) collectAction(ctx context.Context, action *step.Action) error {
	defer c.endTurn()
	found := map[string]*place{}
	var pending batch
	for _, output := range action.Paths {
		p, err := c.resolve(path.Join(action.Dir, output), false, c.child)
		if isUnreachable(err) {
			continue
		} else if err != nil {
			return err
		}
		if err = c.gather(p, &pending); isUnreachable(err) {
			return step.Fail(step.MissingOutput, "the output %q cannot be kept: %v", output, err)
		} else if err != nil {
			return err
		}
		found[url.PathEscape(output)] = p
	}
	if err := c.hash(ctx, &pending); err != nil {
		return err
	}
	var entries []content.Entry
	for name, p := range found {
		if name == "." {
			name = "%2E"
		}
		if entries = append(entries, content.Entry{Name: name, Node: p.node}); p.node.Kind == content.KindDirectory {
			tree := content.BytesBlob(appendTree(nil, fieldRoot, p.tree, map[content.Ref]bool{}))
			c.result.Bundle.Add(tree)
			entries = append(entries, content.Entry{Name: name + step.TreeSuffix, Node: content.File(tree.Ref, false)})
		}
	}
	all := content.NewDirectory(entries)
	c.result.Bundle.Add(all.Blob())
	c.result.Outputs = []content.Entry{{Name: step.ActionOutputs, Node: all.Node()}}
	return nil
}

// appendTree appends a directory, and each distinct one below it.
func appendTree(out []byte, field protowire.Number, tree *trees.Tree, seen map[content.Ref]bool) []byte {
	out = protowire.AppendBytes(protowire.AppendTag(out, field, protowire.BytesType), tree.Encode())
	for _, child := range tree.Children {
		if child != nil && !seen[child.Ref] {
			seen[child.Ref] = true
			out = appendTree(out, fieldChildren, child, seen)
		}
	}
	return out
}
