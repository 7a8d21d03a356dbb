package graph

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// maxChain bounds the steps that a failure names. The nearest are kept.
const maxChain = 32

// fail ends the build. The failure may be shared with other builds, so it is
// copied before it gets this build's names.
func (g *Graph) fail(n *node, shared *step.Failure) {
	if g.Failure != nil {
		return
	}
	failure := *shared
	failure.Chain = nil
	for ; n != nil && len(failure.Chain) < maxChain; n = n.parent {
		if n.isStep() {
			failure.Chain = append(failure.Chain, strings.Clone(n.name))
		}
	}
	if len(failure.Chain) > 0 {
		failure.Step = failure.Chain[0]
	}
	slices.Reverse(failure.Chain)
	g.Failure = &failure
}

// failReference returns what follow does for a reference that leads nowhere.
func (g *Graph) failReference(w waiter, name step.FailureName, format string, args ...any) *content.Node {
	reference := g.referenceOf(w)
	failure := step.Fail(name, "in %s: %s", reference, fmt.Sprintf(format, args...))
	failure.Step = reference.Step // stands unless a step needed the reference
	g.fail(w.node, failure)
	return nil
}

// suggest is costly, so it serves only the failure that will be reported.
func (g *Graph) suggest(name string, candidates func() []string) string {
	if g.Failure != nil {
		return ""
	}
	return recipe.Suggest(name, candidates())
}

// FailCycle names a cycle. Every pending node must be waiting on another.
func (g *Graph) FailCycle() {
	awaits := map[*node]*node{}
	var start *node
	for _, in := range g.opened {
		for _, cells := range [...][]cell{in.outputs, in.steps} {
			for i := range cells {
				if n := g.pending[&cells[i]]; n != nil {
					start = n
					for _, w := range n.waiters {
						awaits[w.node] = n
					}
				}
			}
		}
	}
	// However long the way into the cycle, it is shorter than this.
	for range len(awaits) {
		start = awaits[start]
	}
	names := []string{start.describe()}
	for n := awaits[start]; n != start && len(names) < maxChain; n = awaits[n] {
		names = append(names, n.describe())
	}
	failure := step.Fail(step.Cycle, "%s needs %s", strings.Join(names, " needs "), names[0])
	if start.kind == outputNode {
		failure.Step = g.referenceOf(waiter{node: start}).Step
	}
	g.fail(start, failure)
}

func (n *node) describe() string {
	if n.isStep() {
		return fmt.Sprintf("step %q", n.name)
	}
	return fmt.Sprintf("output %q", n.name)
}
