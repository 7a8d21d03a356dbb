package evaluator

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
func (g *graph) fail(n *node, shared *step.Failure) {
	if g.failure != nil {
		return
	}
	failure := *shared
	failure.Chain = nil
	for ; n != nil && len(failure.Chain) < maxChain; n = n.parent {
		if n.page != nil {
			failure.Chain = append(failure.Chain, n.step().Name)
		}
	}
	if len(failure.Chain) > 0 {
		failure.Step = failure.Chain[0]
	}
	slices.Reverse(failure.Chain)
	g.failure = &failure
}

// failReference returns what follow does for a reference that leads nowhere.
func (g *graph) failReference(w waiter, name step.FailureName, format string, args ...any) *content.Node {
	failure := step.Fail(name, "in %s: %s", w.reference, fmt.Sprintf(format, args...))
	failure.Step = w.reference.Step // stands unless a step needed the reference
	g.fail(w.node, failure)
	return nil
}

// suggest is costly, so it serves only the failure that will be reported.
func (g *graph) suggest(name string, candidates func() []string) string {
	if g.failure != nil {
		return ""
	}
	return recipe.Suggest(name, candidates())
}

func tooMuchContent() *step.Failure {
	return step.Fail(step.LimitExceeded, "the build's recipes and directory listings take more than %d MiB", MaxContentBytes>>20)
}

// failCycle names a cycle. Every pending node must be waiting on another.
func (g *graph) failCycle() {
	awaits := map[*node]*node{}
	var start *node
	for _, in := range g.opened {
		for _, c := range slices.Concat(in.outputs, in.steps) {
			if c.pending != nil {
				start = c.pending
				for _, w := range c.pending.waiters {
					awaits[w.node] = c.pending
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
	if start.output != nil {
		failure.Step = start.output.Reference.Step
	}
	g.fail(start, failure)
}

func (n *node) describe() string {
	if n.page != nil {
		return fmt.Sprintf("step %q", n.step().Name)
	}
	return fmt.Sprintf("output %q", n.output.Name)
}
