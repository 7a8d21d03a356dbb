package oracle

import (
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// A Link is a step that held up a real build, as the perfect farm runs it.
type Link struct {
	*plan.Step
	// For is the ID of the build that has the step ready first. Any other inherits it.
	For string
	// Ends is on the clock of the sightings.
	Ends time.Duration
}

// Before returns what held up a step of a build that the oracle has been told of: of all the steps that it needs,
// directly or not, the one that really ended last. That is at least configure. The step "" stands for the whole build.
//
// ended says when a step ended. It may give the zero time for those that did before the build began.
func (o *Oracle) Before(build Sighting, step string, ended func(name string) time.Time) Link {
	forecast := o.predict(&build)
	configure := &plan.Step{Name: string(plan.Configure), Verb: plan.Configure, Duration: forecast.Configure}
	type candidate struct {
		step  *plan.Step
		run   *run
		ended time.Time
	}
	later := func(a, b *candidate) *candidate {
		if b != nil && b.ended.After(a.ended) {
			return b
		}
		return a
	}
	configured := &candidate{configure, o.latest[len(o.graph.nodes)], ended(configure.Name)}
	last, bySlot := configured, make([]*candidate, len(o.values))
	for index, n := range o.graph.nodes {
		latest := configured
		if n.after >= 0 {
			latest = bySlot[n.after]
		}
		for _, slot := range n.inputs {
			latest = later(latest, bySlot[slot])
		}
		if n.Verb != plan.Group && n.Name == step {
			last = latest
			break
		}
		if end := ended(n.Name); n.Verb != plan.Group && end.After(latest.ended) {
			latest = &candidate{n.Step, o.latest[index], end}
		}
		for i := range 1 + len(n.Outputs) {
			bySlot[int(n.slot)+i] = latest
		}
		last = later(last, latest)
	}
	return Link{last.step, last.run.first.ID, last.run.ends}
}
