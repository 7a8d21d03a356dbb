package staging

// An overlay lists a directory in the order of its lowest layer, and the names that this lacks after those.
// Which layers serve depends on earlier steps. So wherever the lowest lacks a name, or has another that the step may create,
// an index at the bottom of the stack has just the right ones. Its entries are links that the layers above hide.

import (
	"context"
	"sort"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

// index returns the tree that goes below a stack that shows want, or nil if none need. The stack holds what each layer
// has in that directory, top first. If covered, a file below those would hide the index, and that is errBadGuess.
func index(want *trees.Tree, stack [][]change, covered bool) (*trees.Tree, error) {
	if len(stack) < 2 {
		return nil, nil
	}
	needed, t := len(stack[len(stack)-1]) > len(want.Entries), &trees.Tree{Children: make([]*trees.Tree, len(want.Entries))}
	for i := range want.Entries {
		var merged [][]change
		stopped := false
		for level, changes := range stack {
			c := lookUp(changes, want.Entries[i].Name)
			if c == nil {
				needed = needed || level == len(stack)-1
			} else if stopped = stopped || c.Kind != content.KindDirectory; !stopped {
				merged = append(merged, c.below)
			}
		}
		if want.Children[i] != nil {
			var err error
			if t.Children[i], err = index(want.Children[i], merged, stopped); err != nil {
				return nil, err
			}
			needed = needed || t.Children[i] != nil
		}
	}
	if !needed {
		return nil, nil
	} else if covered {
		return nil, errBadGuess
	}
	entries := make([]content.Entry, len(want.Entries))
	for i, child := range t.Children {
		entries[i] = content.Entry{Name: want.Entries[i].Name, Node: content.Link("hidden")}
		if t.Weight++; child != nil {
			entries[i].Node, t.Weight = child.Node(), t.Weight+child.Weight
		}
	}
	t.Directory = content.NewDirectory(entries)
	t.Digest = content.Sum(append([]byte("index\n"), t.Digest[:]...)) // no input's tree has it
	return t, nil
}

// lookUp returns the change of that name, or nil. Changes are sorted by name, and so are the whiteouts that follow them.
func lookUp(changes []change, name string) *change {
	whiteouts := sort.Search(len(changes), func(i int) bool { return changes[i].Kind == 0 })
	for _, part := range [][]change{changes[:whiteouts], changes[whiteouts:]} {
		if at := sort.Search(len(part), func(i int) bool { return part[i].Name >= name }); at < len(part) && part[at].Name == name {
			return &part[at]
		}
	}
	return nil
}

// addIndex follows the making of all other layers.
func (st *Stage) addIndex(ctx context.Context) error {
	var stack [][]change
	for _, t := range st.contents() {
		stack = append(stack, t.changes)
	}
	tree, err := index(st.Lower, stack, false)
	if tree == nil {
		return err
	}
	st.index = st.stager.acquire(tree, true, false)
	st.Layers = append(st.Layers, st.index.dir)
	return st.index.await(ctx)
}
