package main

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// hopPhases divide the time from the end of one hop to the end of the next, less its duration. The messages are the
// lease's way to the builder, and the result's way to the leader. Recording is the commit, and the answer's way to the
// owner.
var hopPhases = [...]string{"evaluate", "queue", "stage", "run, beyond", "seal", "store", "messages", "record"}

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
	proposed := h.proposed.UnixMicro() - build.GetBuild().GetAccepted()
	for i, microseconds := range [...]int64{
		span.GetWanted() - ready, span.GetLeased() - span.GetWanted(), t.GetStage(), t.GetRun() - h.Duration.Microseconds(),
		t.GetSeal(), t.GetStore(), proposed - span.GetLeased() - onBuilder, span.GetEnded() - proposed,
	} {
		phases[i] = time.Duration(microseconds) * time.Microsecond
	}
	return phases, true
}

// A timelines lists each build's timeline once, until its time is up.
type timelines struct {
	list  func(id string) (*wire.BuildTimeline, error)
	known map[string]*wire.BuildTimeline
}

func (m *monorepo) openTimelines(ctx context.Context) (_ *timelines, closeAll func(), _ error) {
	config, err := cluster.LoadClientConfig(m.farm.config)
	if err != nil {
		return nil, nil, err
	}
	farm, err := client.Connect(config)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, m.explainFor)
	list := func(id string) (*wire.BuildTimeline, error) { return farm.Timeline(ctx, id) }
	return &timelines{list, map[string]*wire.BuildTimeline{}}, func() { cancel(); farm.Close() }, nil
}

// phases yields the hops of an account, which may be nil, whose timings are known.
func (t *timelines) phases(a *account) iter.Seq2[hop, [len(hopPhases)]time.Duration] {
	return func(yield func(hop, [len(hopPhases)]time.Duration) bool) {
		if a == nil {
			return
		}
		previous := ""
		for _, h := range a.hops {
			if _, asked := t.known[h.For]; !asked {
				t.known[h.For], _ = t.list(h.For) // its hops are then left out of the counts
			}
			if phases, known := phasesOf(h, previous, t.known[h.For]); known && !yield(h, phases) {
				return
			}
			previous = h.Name
		}
	}
}

// printPhases gives the mean phases of each kind of hop in some accounts.
func (m *monorepo) printPhases(ctx context.Context, accounts []*account) error {
	timelines, closeAll, err := m.openTimelines(ctx)
	if err != nil {
		return err
	}
	defer closeAll()
	var verbs []plan.Verb
	byVerb := map[plan.Verb][][len(hopPhases)]time.Duration{}
	for _, a := range accounts {
		for h, phases := range timelines.phases(a) {
			if byVerb[h.Verb] == nil {
				verbs = append(verbs, h.Verb)
			}
			byVerb[h.Verb] = append(byVerb[h.Verb], phases)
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
