package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// This file shows how much each phase of a build's chain differs between builds, and where it took longest.

// spreadSample bounds the builds that are listed for that.
const spreadSample = 100

// evenly returns up to count of some jobs at equal distances, with the first and the last.
func evenly(jobs []*job, count int) (chosen []*job) {
	if len(jobs) <= count {
		return jobs
	}
	for i := range count {
		chosen = append(chosen, jobs[i*(len(jobs)-1)/(count-1)])
	}
	return chosen
}

// A spent is the time of one phase in one build's whole chain.
type spent struct {
	time  time.Duration
	build string
	// The hop with the most of it.
	most  time.Duration
	where string
}

// spread is a table of the phases. It leaves out a build that has lost the timings of a hop.
func spread(accounts []*account, timelines *timelines) string {
	client := []string{"client, late", "client, seal", "client, upload"}
	names := slices.Concat(client, hopPhases[:], []string{"end and exit"})
	rows := make([][]spent, len(names))
	for _, a := range accounts {
		var chain [len(hopPhases)]spent
		hops := 0
		for h, phases := range timelines.phases(a) {
			for i, phase := range phases {
				if chain[i].time += phase; hops == 0 || phase > chain[i].most {
					chain[i].most, chain[i].where = phase, fmt.Sprintf(", most in %s on %s", h.Name, h.builder)
				}
			}
			hops++
		}
		if a == nil || hops < len(a.hops) {
			continue
		}
		before := []spent{{time: a.late}, {time: a.seal}, {time: a.upload}}
		for i, s := range slices.Concat(before, chain[:], []spent{{time: a.exit}}) {
			s.build = a.job.build.ID
			rows[i] = append(rows[i], s)
		}
	}
	if len(rows[0]) == 0 {
		return "  no sampled build has the timings of its whole chain\n"
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintf(table, "    ms in %d of %d chains, slack included\thalf\t90%%\tlast\t  the last\n",
		len(rows[0]), len(accounts))
	for i, row := range rows {
		slices.SortStableFunc(row, func(a, b spent) int { return cmp.Compare(a.time, b.time) })
		var times sample
		for _, s := range row {
			times = append(times, 1e3*s.time.Seconds())
		}
		last := row[len(row)-1]
		_, _ = fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t  %s%s\n",
			names[i], times.percentile(50), times.percentile(90), times.percentile(100), last.build, last.where)
	}
	_ = table.Flush() // a Builder takes every write
	return text.String()
}

// printSpread takes the jobs in the order of their added waits, so that its sample has their range.
func (m *monorepo) printSpread(ctx context.Context, jobs []*job) error {
	listing, cancel := context.WithTimeout(ctx, m.explainFor)
	defer cancel()
	t := m.newTracer(m.played, func(id string) ([]runner.Step, error) { return m.farm.observer.Steps(listing, id) })
	sampled := evenly(jobs, spreadSample)
	accounts := make([]*account, len(sampled))
	err := inParallel(listing, len(sampled), func(i int) (err error) {
		accounts[i], err = t.account(listing, sampled[i])
		return err
	})
	if err != nil && (listing.Err() == nil || ctx.Err() != nil) {
		return err
	} else if err != nil {
		m.printf("  only the slowest of the sample could be listed in %v, so this is biased: see --explain-for\n",
			m.explainFor)
	}
	timelines, closeAll, err := m.openTimelines(ctx)
	if err != nil {
		return err
	}
	defer closeAll()
	m.printf("%s", spread(accounts, timelines))
	return nil
}
