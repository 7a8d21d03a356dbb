package graph

import (
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A walker goes depth first from the build's outputs. It begins a step only for a node that needs it.
type walker struct {
	*ground
	stalls   *stalls
	limits   *limits
	recipes  *recipes
	hints    *hints
	nodes    *nodes
	merger   *merger
	resolver *resolver
}

// wake takes the last waiter on the agenda.
func (k *walker) wake() {
	last := len(k.nodes.agenda) - 1
	w := k.nodes.agenda[last]
	k.nodes.agenda = k.nodes.agenda[:last]
	switch n := w.node; {
	case w.reference == wholeNode:
		k.visit(n)
	case w.plain || k.follow(w) != nil: // or else w waits again
		if n.unresolved--; n.unresolved == 0 {
			k.visit(n)
		} else {
			k.hints.considerHint(n)
		}
	}
}

// begin starts on a future that has no node and no result, whose node is as given. It may be done at once.
func (k *walker) begin(n *node) {
	c := n.future
	c.result = futurePending
	if len(k.turn.stack) < maxVisitDepth && k.hasBudget() {
		k.visit(n)
	} else {
		k.nodes.agenda = append(k.nodes.agenda, waiter{node: n, reference: wholeNode})
	}
	if c.result == futurePending {
		n.listed, n.name, k.recipes.pending[n.future] = true, strings.Clone(n.name), n
		k.recipes.mostPending = max(k.recipes.mostPending, len(k.recipes.pending))
		if n.isStep() {
			n.in.pages[n.at.page].pending++
		}
	}
}

// visit follows all of a node's references, and finishes with it if none has to wait.
func (k *walker) visit(n *node) {
	t := &k.turn
	t.budget--
	t.stack = append(t.stack, n)
	switch n.kind {
	case buildNode:
		k.visitBuild(n)
	case outputNode:
		if value := k.follow(waiter{node: n}); value != nil {
			k.nodes.complete(n, valueResult("", *value))
		} else {
			n.unresolved++
			k.hints.considerHint(n)
		}
	default:
		k.visitStep(n)
	}
	t.stack = t.stack[:len(t.stack)-1]
}

// underWay is what a dependency gives while some waiter is walking it.
var underWay = new(content.Node)

// visitStep spares a step that must wait anyway a waiter on each dependency that is under way:
// hundreds of headers tend to arrive together. It does so once, lest each arrival cost a visit.
func (k *walker) visitStep(n *node) {
	p := k.recipes.pageOf(waiter{node: n, reference: wholeNode})
	if p == nil {
		return
	}
	t := &k.turn
	uses, base, first, from := p.Uses(int(n.at.index)), len(t.values), !n.visited, int(n.next)
	if !n.entered {
		if n.entered = true; k.lookAhead(n, p, uses) {
			k.nodes.pause(n, 0)
			return
		}
	}
	n.next, t.values = 0, slices.Grow(t.values, len(uses))
	var waiting step.Mask // of the dependencies from this one on, those that a fan has left n waiting for

	var given [step.GroupSize]*content.Node // by the last fan, and not yet taken
	for i, dependency := range uses[from:] {
		if waiting >>= 1; first && i > 0 && waiting == 0 && !k.hasBudget() {
			k.nodes.pause(n, from+i)
			t.values = t.values[:base]
			return
		}
		at := from + i
		if at%step.GroupSize == 0 && len(uses)-at >= leastFan {
			next := uses[at:min(at+step.GroupSize, len(uses))]
			if first {
				waiting = k.takeFan(n, p, next, at, &given)
			}
			if given[len(next)/2] == nil { // or else all most likely are
				n.in.prefetchOutputs(p, next)
			}
		}
		if value := &given[at%step.GroupSize]; *value != nil {
			t.values, *value = append(t.values, *value), nil
			continue
		}
		if waiting.Has(0) {
			n.unresolved, t.values = n.unresolved+1, append(t.values, underWay)
			continue
		}
		var value *content.Node
		if p.values != nil {
			value = p.values[dependency]
		}
		if value == nil || (value == underWay && (!first || n.unresolved == 0)) {
			if value = k.followInput(waiter{node: n, reference: dependency}, p); value == nil {
				n.unresolved++
				value = underWay
			}
			// Another kind of step must follow it too, if it is a merge that has not been paid for.
			if p.values != nil && !isDeferred(value) &&
				(n.kind != mergeNode || value == underWay || len(k.merger.unspent) == 0) {
				p.values[dependency] = value
			}
		}
		t.values = append(t.values, value)
	}
	n.visited = true
	switch inputs := t.values[base:]; {
	case n.unresolved > 0:
		k.hints.considerWaiting(n, len(uses), p.visits[n.at.index].Load())
	case from > 0: // it lacks the values from before its pause
		k.visitStep(n)
	case n.kind == mergeNode:
		k.merger.resolveMerge(n, p.Page, inputs)
	default:
		k.resolver.resolveCommand(n, p.Page, inputs)
	}
	t.values = t.values[:base]
}

// pause sets a first visit aside, or else each dependency that is left would get a node. The rest of the visit counts as a reference that is far.
func (ns *nodes) pause(n *node, next int) {
	n.next, n.unresolved, n.far = int32(next), n.unresolved+1, n.far+1
	ns.turn.paused = append(ns.turn.paused, n)
}

func (k *walker) unpause() {
	n := k.turn.paused[0]
	k.turn.paused, n.unresolved, n.far = k.turn.paused[1:], n.unresolved-1, n.far-1
	k.visit(n)
}

func (k *walker) visitBuild(n *node) {
	root := content.Node{Ref: k.config.Recipe, Kind: content.KindRecipe}
	in := k.recipes.open(waiter{node: n, reference: wholeNode}, root, hop{from: n.in})
	if in == nil {
		return
	}
	if n.in.requested == nil {
		names := in.root.OutputNames()
		if k.config.Target != nil {
			names = []string{*k.config.Target}
		}
		for _, name := range names {
			output := recipe.Reference{Content: root, Selections: []recipe.Selection{{Output: name}}}
			n.in.requested = append(n.in.requested, output)
		}
	}
	outputs := make([]content.Entry, len(n.in.requested))
	for i := range outputs {
		if value := k.follow(waiter{node: n, reference: int32(i)}); value != nil {
			outputs[i] = content.Entry{Name: n.in.requested[i].Selections[0].Output, Node: *value}
		} else {
			n.unresolved++
		}
	}
	if n.unresolved == 0 && k.recipes.checkNesting() {
		k.Outputs = outputs
	}
}
