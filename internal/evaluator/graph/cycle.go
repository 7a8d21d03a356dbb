package graph

import (
	"fmt"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// FailCycles names the cycles among the pending nodes, which must have nothing else to wait for. Of those that overlap, it names one.
func (g *Graph) FailCycles() {
	if !g.failures.final && !g.Recipes.checkNesting() {
		return
	}
	s := cycleSearch{graph: g, places: map[*node]int{}}
	for _, in := range g.Recipes.opened {
		for _, futures := range [...][]future{in.outputs, in.steps} {
			for i := range futures {
				if n := g.Recipes.pending[&futures[i]]; n != nil && s.places[n] == 0 && !g.failures.final {
					s.from(n)
				}
			}
		}
	}
}

// A cycleSearch goes depth first, from each node to those that wait for it.
type cycleSearch struct {
	graph  *Graph
	places map[*node]int // 1 + the place on the trail, or -1 once it is left
	trail  []trailStop
}

type trailStop struct {
	*node
	waiter int // the next to go to
}

func (s *cycleSearch) from(start *node) {
	named := 0 // the length of the trail that is in a cycle that has been named, or before it
	for s.enter(start); len(s.trail) > 0; {
		last := len(s.trail) - 1
		top := &s.trail[last]
		if top.waiter == len(top.waiters) {
			s.places[top.node], s.trail, named = -1, s.trail[:last], min(named, last)
			continue
		}
		n := top.waiters[top.waiter].node
		if top.waiter++; s.places[n] == 0 {
			s.enter(n)
		} else if s.places[n] > named {
			s.graph.failures.failCycle(s.trail[s.places[n]-1:])
			named = len(s.trail)
		}
	}
}

func (s *cycleSearch) enter(n *node) {
	s.trail = append(s.trail, trailStop{node: n})
	s.places[n] = len(s.trail)
}

// failCycle takes nodes of which each needs the one before, and the first the last.
func (f *failures) failCycle(cycle []trailStop) {
	start := cycle[0].node
	names := []string{start.describe()}
	for i := len(cycle) - 1; i > 0 && len(names) < maxChain; i-- {
		names = append(names, cycle[i].describe())
	}
	failure := step.Fail(step.Cycle, "%s needs %s", strings.Join(names, " needs "), names[0])
	if start.kind == outputNode {
		failure.Step = waiter{node: start}.target().Step
	}
	f.fail(start, failure)
}

func (n *node) describe() string {
	name := step.Shorten(n.name, step.MaxLabelBytes)
	if n.isStep() {
		return fmt.Sprintf("step %q", name)
	}
	return fmt.Sprintf("output %q", name)
}
