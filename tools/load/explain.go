package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// A hop is a step that held up a build. Its times compare the clocks of different machines.
type hop struct {
	*plan.Step
	builder        string
	before, beyond time.Duration // its start, and its own duration
}

// criticalPath returns the hops of a build, and the time from the last to the client's exit.
func (m *monorepo) criticalPath(ctx context.Context, j *job) (hops []hop, exit time.Duration, err error) {
	steps, err := m.farm.observer.Steps(ctx, j.build.ID)
	if err != nil {
		return nil, 0, err
	}
	ran, ended := map[string]runner.Step{}, map[string]time.Time{}
	for _, step := range steps {
		if step.How == "ran" {
			ran[step.Name], ended[step.Name] = step, step.Recorded
		}
	}
	ready := j.start
	for _, planned := range m.oracle.Chain(j.forecast, ended) {
		step := ran[planned.Name]
		hops = append(hops, hop{planned, step.Builder, step.Started.Sub(ready), step.Recorded.Sub(step.Started) - planned.Duration})
		ready = step.Recorded
	}
	return hops, j.build.End.Sub(ready), nil
}

// explain prints where the time went in a sample of the builds, by the kind of step, and in the slowest.
func (m *monorepo) explain(ctx context.Context, jobs []*job) error {
	const sampled, slowest = 40, 4
	if m.member > 0 {
		return nil
	}
	jobs = slices.SortedFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(a.added(), b.added()) })
	stride, losses := max(len(jobs)/sampled, 1), map[string]sample{}
	type path struct {
		hops           []hop
		exit           time.Duration
		inSample, slow bool
	}
	paths := make([]path, len(jobs))
	listing, cancel := context.WithTimeout(ctx, m.explainFor)
	defer cancel()
	err := inParallel(listing, len(jobs), func(i int) (err error) {
		rank := len(jobs) - 1 - i // the slowest matter most
		if m.soonForgets(jobs[rank].build.End) {
			return nil
		}
		p := path{inSample: rank%stride == 0, slow: rank >= len(jobs)-slowest}
		if p.inSample || p.slow {
			if p.hops, p.exit, err = m.criticalPath(listing, jobs[rank]); err == nil {
				paths[rank] = p
			}
		}
		return err
	})
	if listing.Err() != nil && ctx.Err() == nil {
		m.printf("  what follows is of the slower builds only, as many as could be listed in %v\n", m.explainFor)
	} else if err != nil {
		return err
	}
	for rank, j := range jobs {
		p := paths[rank]
		if p.inSample {
			note := func(what string, lost time.Duration) { losses[what] = append(losses[what], max(lost, 0).Seconds()) }
			for _, h := range p.hops {
				note(string(h.Verb)+", before its start", h.before)
				note(string(h.Verb)+", beyond its duration", h.beyond)
			}
			note("the client's exit", p.exit)
		}
		if p.slow {
			m.printf("  build %s began at %.0f s, waited for %d steps, and added %.3f s:\n", j.build.ID, j.due.Seconds(), j.forecast.Open, j.added().Seconds())
			for _, h := range p.hops {
				m.printf("    %+.3f s before it started, %+.3f s beyond its own %.3f s: %s on %s\n",
					h.before.Seconds(), h.beyond.Seconds(), h.Duration.Seconds(), h.Name, h.builder)
			}
		}
	}
	for _, what := range slices.Sorted(maps.Keys(losses)) {
		lost := losses[what]
		slices.Sort(lost)
		m.printf("  lost at %s: p50 %.3f, p90 %.3f, max %.3f s\n", what, lost.percentile(50), lost.percentile(90), lost.percentile(100))
	}
	return nil
}
