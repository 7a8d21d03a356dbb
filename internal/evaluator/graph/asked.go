package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/recipe"
)

// maxAsked bounds the references that Asked follows.
const maxAsked = 1024

// Asked returns what the build is so far known to take of an ask's outputs. Only Output and Selections count.
func (r *recipes) Asked(ask *Ask) (asked []recipe.Reference) {
	budget := maxAsked
	var follow func(n *node, taken recipe.Reference)
	follow = func(n *node, taken recipe.Reference) {
		for _, w := range n.waiters {
			if budget--; budget < 0 {
				return
			}
			if w.node.isStep() && r.hold(w.node.in, w.node.at.page) == nil {
				continue
			}
			reference := *w.target()
			if n.kind == outputNode { // the waiter goes on from where that output ends
				at := slices.IndexFunc(reference.Selections, func(s recipe.Selection) bool { return s.Output == n.name })
				reference.Output, reference.Selections = taken.Output, slices.Concat(taken.Selections, reference.Selections[at+1:])
			}
			if w.node.kind == outputNode {
				follow(w.node, reference)
			} else {
				asked = append(asked, reference)
			}
		}
	}
	if ask.node != nil { // or else its only waiter selects nothing
		follow(ask.node, recipe.Reference{})
	}
	return asked
}
