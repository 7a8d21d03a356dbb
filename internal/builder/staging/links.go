package staging

import (
	"os"

	"github.com/quarrylabs/quarry/internal/builder/trees"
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
	var draft trees.Draft
	for _, entry := range written {
		node, below, isInput := lower.Child(entry.Name())
		if below != nil && entry.IsDir() {
			below = covered(upper+"/"+entry.Name(), below)
		}
		if isInput && (below == nil || below.Files > 0) {
			draft.Add(entry.Name(), node, below)
		}
	}
	tree, _ := draft.Tree() // a part of a tree is within the limits
	return tree
}
