package staging

import (
	"cmp"
	"os"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// Covered returns the inputs that a run under an overlay has changed, removed or linked, with the directories above
// them.
func (st *Stage) Covered() *trees.Tree { return covered(st.Upper, st.Lower) }

func covered(upper string, lower *trees.Tree) *trees.Tree {
	if lower.Files == 0 {
		return trees.Empty
	}
	written, err := os.ReadDir(upper)
	if err != nil || sandbox.IsOpaque(upper) {
		return lower
	}
	var entries []content.Entry
	subtrees := map[content.Ref]*trees.Tree{}
	for _, entry := range written {
		node, below, isInput := lower.Child(entry.Name())
		if below != nil && entry.IsDir() {
			below = covered(upper+"/"+entry.Name(), below)
			node = below.Node()
		}
		if isInput && (below == nil || below.Files > 0) {
			entries = append(entries, content.Entry{Name: entry.Name(), Node: node})
			subtrees[node.Ref] = cmp.Or(below, subtrees[node.Ref])
		}
	}
	// A part of a tree is within the limits.
	subtree := func(ref content.Ref) (*trees.Tree, error) { return subtrees[ref], nil }
	tree, _ := trees.Assemble(content.NewDirectory(entries), subtree)
	return tree
}
