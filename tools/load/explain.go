package main

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// explain prints where the added wait went, for the median and the slowest of some jobs of the last round.
func (m *monorepo) explain(ctx context.Context, jobs []*job) error {
	const mostSampled, shown = 20, 4
	listing, cancel := context.WithTimeout(ctx, m.explainFor)
	defer cancel()
	t := m.newTracer(m.played, func(id string) ([]runner.Step, error) { return m.farm.observer.Steps(listing, id) })
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return t.ran[j] == nil })
	if m.member > 0 || len(jobs) == 0 {
		return nil
	}
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(b.added(), a.added()) })
	middle := min((len(jobs)+9)/10, mostSampled)
	slow := min(max(len(jobs)/100, shown), mostSampled, len(jobs))
	sampled := slices.Concat(jobs[:slow], jobs[(len(jobs)-middle)/2:][:middle])
	accounts := make([]*account, len(sampled))
	err := inParallel(listing, len(sampled), func(i int) (err error) {
		accounts[i], err = t.account(listing, sampled[i])
		return err
	})
	if listing.Err() != nil && ctx.Err() == nil {
		m.printf("  what follows is only of the builds that could be listed in %v: see --explain-for\n", m.explainFor)
	} else if err != nil {
		return err
	}
	m.printChain("the median build", accounts[slow+middle/2])
	for _, a := range accounts[:min(slow, shown)] {
		m.printChain("a slow build", a)
	}
	m.printMeans("builds around the median", accounts[slow:])
	if err := m.printPhases(ctx, accounts[slow:]); err != nil {
		return err
	}
	m.printMeans("slowest builds", accounts[:slow])
	if err := m.printPhases(ctx, accounts[:slow]); err != nil || !m.spread {
		return err
	}
	return m.printSpread(ctx, jobs)
}

func (m *monorepo) printChain(label string, a *account) {
	if a == nil {
		return
	}
	j := a.job
	m.printf("  %s, %s, began at %.0f s, waited for %d steps, and added %.3f s:\n",
		label, j.build.ID, j.due.Seconds(), j.forecast.Open, j.added().Seconds())
	m.printf("    %+.3f s late, %+.3f s sealing, %+.3f s uploading: the client of %s\n",
		a.late.Seconds(), a.seal.Seconds(), a.upload.Seconds(), a.root.build.ID)
	for _, h := range a.hops {
		inherited := ""
		if h.For != j.build.ID {
			inherited = ", inherited from " + h.For
		}
		m.printf("    %+.3f s before it started, %+.3f s beyond its own %.3f s: %s on %s%s\n",
			h.before.Seconds(), h.beyond.Seconds(), h.Duration.Seconds(), h.Name, h.builder, inherited)
	}
	m.printf("    %+.3f s until the client's exit, %+.3f s unexplained\n", a.exit.Seconds(), a.rest.Seconds())
}

// printMeans gives means, which add up as percentiles would not.
func (m *monorepo) printMeans(label string, accounts []*account) {
	var count int
	var added time.Duration
	sums := map[string]time.Duration{}
	for _, a := range accounts {
		if a != nil {
			count, added = count+1, added+a.job.added()
			for _, l := range a.losses() {
				sums[l.where] += l.time
			}
		}
	}
	if count == 0 {
		return
	}
	m.printf("  the %d %s added %.4f s on average, which is the sum of:\n", count, label, added.Seconds()/float64(count))
	largest := func(a, b string) int { return cmp.Or(cmp.Compare(sums[b], sums[a]), cmp.Compare(a, b)) }
	for _, where := range slices.SortedFunc(maps.Keys(sums), largest) {
		if sums[where] != 0 {
			m.printf("    %+.4f s  %s\n", sums[where].Seconds()/float64(count), where)
		}
	}
}
