package outputs

import (
	"context"
	"fmt"
	"net/url"
	"path"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

// Field numbers of the Remote Execution API's Tree message.
const (
	fieldRoot     protowire.Number = 1
	fieldChildren protowire.Number = 2
)

// CollectAction is Collect for an action: see step.ActionOutputs.
// Of one that has failed, it leaves out what the API cannot carry, so that the caller hears of the failure.
func CollectAction(ctx context.Context, source Source, action *step.Action, failed bool) (*Result, error) {
	return unlocking(source, func(c *collector) error { return c.collectAction(ctx, action, failed) })
}

func (c *collector) collectAction(ctx context.Context, action *step.Action, failed bool) error {
	defer c.endTurn()
	found := map[string]*place{}
	pending := batch{lenient: failed}
	for _, output := range action.Paths {
		p, err := c.resolve(path.Join(action.Dir, output), false, c.child)
		if isUnreachable(err) || err == nil && failed && p.node.Kind == 0 {
			continue
		} else if err != nil {
			return err
		}
		if err = c.gather(p, &pending); isUnreachable(err) {
			return errUnkept(output, err)
		} else if err != nil {
			return err
		}
		found[output] = p
	}
	if err := c.hash(ctx, &pending); err != nil {
		return err
	}
	var entries []content.Entry
	for output, p := range found {
		if err := checkText(content.Entry{Node: p.node}, p.tree, map[content.Ref]bool{}); err != nil && failed {
			continue
		} else if err != nil {
			return errUnkept(output, err)
		}
		name := url.PathEscape(output)
		if name == "." || name == ".." {
			name = "%2E" + name[1:]
		}
		if entries = append(entries, content.Entry{Name: name, Node: p.node}); p.node.Kind == content.KindDirectory {
			tree := content.BytesBlob(appendTree(nil, fieldRoot, p.tree, map[content.Ref]bool{}))
			c.result.Bundle.Add(tree)
			entries = append(entries, content.Entry{Name: name + step.TreeSuffix, Node: content.File(tree.Ref, false)})
		} else if p.node.Kind == content.KindLink {
			if kind, err := c.linkedKind(path.Join(action.Dir, output)); err != nil {
				return err
			} else if kind != "" {
				entries = append(entries, content.Entry{Name: name + step.TreeSuffix, Node: content.Link(kind)})
			}
		}
	}
	all := content.NewDirectory(entries)
	c.result.Listing = all
	c.result.Bundle.Add(all.Blob())
	c.result.Outputs = []content.Entry{{Name: step.ActionOutputs, Node: all.Node()}}
	return nil
}

// linkedKind returns "" for a link that leads to neither a file nor a directory in the working directory.
func (c *collector) linkedKind(link string) (string, error) {
	switch target, err := c.resolve(link, true, c.child); {
	case isUnreachable(err):
	case err != nil:
		return "", err
	case target.node.Kind == content.KindFile:
		return step.LinkedFile, nil
	case target.node.Kind == content.KindDirectory:
		return step.LinkedDirectory, nil
	}
	return "", nil
}

func errUnkept(output string, err error) error {
	return step.Fail(step.MissingOutput, "the output %q cannot be kept: %v", output, err)
}

// checkText refuses a name or a link's target that would make a message unreadable. Only a directory has a tree.
func checkText(entry content.Entry, tree *trees.Tree, seen map[content.Ref]bool) error {
	for _, text := range []string{entry.Name, entry.Target} {
		if !utf8.ValidString(text) {
			return fmt.Errorf("%q is not UTF-8, which the Remote Execution API needs", text)
		}
	}
	if entry.Kind != content.KindDirectory || seen[tree.Ref] {
		return nil
	}
	seen[tree.Ref] = true
	for i, member := range tree.Entries {
		if err := checkText(member, tree.Children[i], seen); err != nil {
			return err
		}
	}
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
