package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// visit follows all of a node's references, and finishes with it if none has to wait.
func (g *Graph) visit(n *node) {
	t := &g.turn
	t.budget--
	t.stack = append(t.stack, n)
	switch n.kind {
	case buildNode:
		g.visitBuild(n)
	case outputNode:
		if value := g.follow(waiter{node: n}); value != nil {
			g.complete(n, valueResult("", *value))
		} else {
			n.unresolved++
			g.considerHint(n)
		}
	default:
		g.visitStep(n)
	}
	t.stack = t.stack[:len(t.stack)-1]
}

// underWay is what a dependency gives while some waiter is walking it.
var underWay = new(content.Node)

// visitStep spares a step that must wait anyway a waiter on each dependency that is under way:
// hundreds of headers tend to arrive together. It does so once, lest each arrival cost a visit.
func (g *Graph) visitStep(n *node) {
	p := g.pageOf(waiter{node: n, reference: wholeNode})
	if p == nil {
		return
	}
	t := &g.turn
	uses, base, first, from := p.Uses(int(n.at.index)), len(t.values), !n.visited, int(n.next)
	if !n.entered {
		if n.entered = true; g.lookAhead(n, p, uses) {
			g.pause(n, 0)
			return
		}
	}
	n.next, t.values = 0, slices.Grow(t.values, len(uses))
	for i, dependency := range uses[from:] {
		if first && i > 0 && !g.hasBudget() {
			g.pause(n, from+i)
			t.values = t.values[:base]
			return
		}
		var value *content.Node
		if p.values != nil {
			value = p.values[dependency]
		}
		if value == nil || (value == underWay && (!first || n.unresolved == 0)) {
			if value = g.followInput(waiter{node: n, reference: dependency}, p); value == nil {
				n.unresolved++
				value = underWay
			}
			// Another kind of step must follow it too, if it is a merge that has not been paid for.
			if p.values != nil && !isDeferred(value) && (n.kind != mergeNode || value == underWay || len(g.merging.unspent) == 0) {
				p.values[dependency] = value
			}
		}
		t.values = append(t.values, value)
	}
	n.visited = true
	switch inputs := t.values[base:]; {
	case n.unresolved > 0:
		g.considerWaiting(n, len(uses))
	case from > 0: // it lacks the values from before its pause
		g.visitStep(n)
	case n.kind == mergeNode:
		g.resolveMerge(n, p.Page, inputs)
	default:
		g.resolveCommand(n, p.Page, inputs)
	}
	t.values = t.values[:base]
}

// pause sets a first visit aside, or else each dependency that is left would get a node. The rest of the visit counts as a reference that is far.
func (g *Graph) pause(n *node, next int) {
	n.next, n.unresolved, n.far = int32(next), n.unresolved+1, n.far+1
	g.turn.paused = append(g.turn.paused, n)
}

func (g *Graph) unpause() {
	n := g.turn.paused[0]
	g.turn.paused, n.unresolved, n.far = g.turn.paused[1:], n.unresolved-1, n.far-1
	g.visit(n)
}

func (g *Graph) visitBuild(n *node) {
	root := content.Node{Ref: g.config.Recipe, Kind: content.KindRecipe}
	in := g.open(waiter{node: n, reference: wholeNode}, root, n.in)
	if in == nil {
		return
	}
	if g.requested == nil {
		names := in.root.OutputNames()
		if g.config.Target != nil {
			names = []string{*g.config.Target}
		}
		for _, name := range names {
			g.requested = append(g.requested, recipe.Reference{Content: root, Selections: []recipe.Selection{{Output: name}}})
		}
	}
	outputs := make([]content.Entry, len(g.requested))
	for i := range outputs {
		if value := g.follow(waiter{node: n, reference: int32(i)}); value != nil {
			outputs[i] = content.Entry{Name: g.requested[i].Selections[0].Output, Node: *value}
		} else {
			n.unresolved++
		}
	}
	if n.unresolved == 0 && g.checkNesting() {
		g.Outputs = outputs
	}
}
