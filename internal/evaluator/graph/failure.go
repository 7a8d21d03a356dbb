package graph

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// maxChain bounds the steps that a failure names. The nearest are kept.
	maxChain = 32
	// A build that keeps going ends at so many failures, or once their messages and observations take so much.
	MaxFailures     = 1000
	maxFailureBytes = 16 << 20
)

// failures outlast a restart, so that a build that keeps going runs no failed step again.
type failures struct {
	list  []*step.Failure // the first, and then only those of steps that were wanted
	ids   map[step.ID]bool
	bytes int
	final bool
}

// Failures returns the build's failures so far. It has ended if Ended says so, or if no step AwaitsAnswer.
func (g *Graph) Failures() []*step.Failure { return g.failures.list }

// fail leaves n pending for ever, and as a rule ends the build. The failure may be
// shared with other builds, so it is copied before it gets this build's names.
func (g *Graph) fail(n *node, shared *step.Failure) {
	f := &g.failures
	wanted := n != nil && n.awaited != nil
	if f.final || len(f.list) > 0 && !wanted && shared.Name != step.LimitExceeded {
		return
	}
	if wanted {
		if f.ids == nil {
			f.ids = map[step.ID]bool{}
		}
		f.ids[n.awaited.id] = true
	}
	f.bytes += len(shared.Message) + len(shared.Observed)
	full := len(f.list)+1 >= MaxFailures || f.bytes >= maxFailureBytes
	if f.final = g.runsSteps() && (!g.config.KeepGoing || full || shared.Name == step.LimitExceeded && !wanted); full && !g.runsSteps() {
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
	f.list = append(f.list, &failure)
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
	if len(g.failures.list) > 0 {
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
