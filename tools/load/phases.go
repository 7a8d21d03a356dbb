package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// hopPhases divide the time from the end of one hop to the end of the next, less its duration. The last is the lease's
// way to the builder, the report's way back, and the ledger's commit.
var hopPhases = [...]string{"evaluate", "queue", "stage", "run, beyond", "seal", "store", "messages and record"}

// phasesOf divides a hop, by the timeline of the build that started it. It is false if that has lost the timings.
// Slack is not taken off, so a step that was paced shows a long queue.
func phasesOf(h hop, previous string, build *wire.BuildTimeline) (phases [len(hopPhases)]time.Duration, known bool) {
	find := func(name string) *wire.Span {
		if i := slices.IndexFunc(build.GetSpans(), func(s *wire.Span) bool { return string(s.GetName()) == name }); i >= 0 {
			return build.GetSpans()[i]
		}
		return nil
	}
	span := find(h.Name)
	t, ready := span.GetTiming(), find(previous).GetEnded()
	if t == nil || ready == 0 && previous != "" {
		return phases, false
	}
	onBuilder := t.GetStage() + t.GetRun() + t.GetSeal() + t.GetStore()
	for i, microseconds := range [...]int64{
		span.GetWanted() - ready, span.GetLeased() - span.GetWanted(), t.GetStage(), t.GetRun() - h.Duration.Microseconds(),
		t.GetSeal(), t.GetStore(), span.GetEnded() - span.GetLeased() - onBuilder,
	} {
		phases[i] = time.Duration(microseconds) * time.Microsecond
	}
	return phases, true
}

// printPhases gives the mean phases of each kind of hop in some accounts.
func (m *monorepo) printPhases(ctx context.Context, accounts []*account) error {
	config, err := cluster.LoadClientConfig(m.farm.config)
	if err != nil {
		return err
	}
	farm, err := client.Connect(config)
	if err != nil {
		return err
	}
	defer farm.Close()
	ctx, cancel := context.WithTimeout(ctx, m.explainFor)
	defer cancel()
	timelines := map[string]*wire.BuildTimeline{}
	var verbs []plan.Verb
	byVerb := map[plan.Verb][][len(hopPhases)]time.Duration{}
	for _, a := range accounts {
		if a == nil {
			continue
		}
		previous := ""
		for _, h := range a.hops {
			if _, asked := timelines[h.For]; !asked {
				timelines[h.For], _ = farm.Timeline(ctx, h.For) // its hops are then left out of the counts
			}
			if phases, known := phasesOf(h, previous, timelines[h.For]); known {
				if byVerb[h.Verb] == nil {
					verbs = append(verbs, h.Verb)
				}
				byVerb[h.Verb] = append(byVerb[h.Verb], phases)
			}
			previous = h.Name
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintf(table, "    mean ms, slack included\thops\t%s\t\n", strings.Join(hopPhases[:], "\t"))
	for _, verb := range verbs {
		_, _ = fmt.Fprintf(table, "%s\t%d\t", verb, len(byVerb[verb]))
		for i := range hopPhases {
			var sum time.Duration
			for _, phases := range byVerb[verb] {
				sum += phases[i]
			}
			_, _ = fmt.Fprintf(table, "%.1f\t", 1e3*sum.Seconds()/float64(len(byVerb[verb])))
		}
		_, _ = fmt.Fprintln(table)
	}
	_ = table.Flush() // a Builder takes every write
	m.printf("%s", text.String())
	return nil
}
