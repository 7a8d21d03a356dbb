package oracle

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// Chain returns the steps that held up a real build, from the first to the last: each is the input of the
// next that ended last. ended gives the ends of the steps that the build waited for, by name.
func (o *Oracle) Chain(forecast Forecast, ended map[string]time.Time) (chain []*plan.Step) {
	type hop struct {
		step   *plan.Step
		ended  time.Time
		before *hop
	}
	later := func(a, b *hop) *hop {
		if a == nil || b != nil && b.ended.After(a.ended) {
			return b
		}
		return a
	}
	after := func(before *hop, step *plan.Step) *hop {
		if end, waited := ended[step.Name]; waited {
			return &hop{step, end, before}
		}
		return before
	}
	configured := after(nil, &plan.Step{Name: string(plan.Configure), Verb: plan.Configure, Duration: forecast.Configure})
	last, bySlot := configured, make([]*hop, len(o.values))
	for _, n := range o.graph.nodes {
		h := configured
		if n.after >= 0 {
			h = bySlot[n.after]
		}
		for _, slot := range n.inputs {
			h = later(h, bySlot[slot])
		}
		h = after(h, n.Step)
		for i := range 1 + len(n.Outputs) {
			bySlot[int(n.slot)+i] = h
		}
		last = later(last, h)
	}
	for ; last != nil; last = last.before {
		chain = append(chain, last.step)
	}
	slices.Reverse(chain)
	return chain
}
