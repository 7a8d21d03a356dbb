package timeline

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A Phase is a part of the wait for a step.
type Phase int

// The phases, in the order in which they come.
const (
	Evaluate Phase = iota // from the end of the step before until the build asked for this one
	Queue                 // all its waits for a builder
	Retry                 // its attempts before the last
	Stage
	Run
	Store  // hashing its outputs, and making them durable
	Record // the messages both ways, and the ledger
	phaseCount
)

func (p Phase) String() string {
	return [...]string{"evaluate", "queue", "retry", "stage", "run", "store", "record"}[p]
}

// Phases holds microseconds for each Phase.
type Phases [phaseCount]int64

// Total returns their sum.
func (p *Phases) Total() (total int64) {
	for _, duration := range p {
		total += duration
	}
	return total
}

// Divide splits the time between from and the span's end, which is now if it has none.
// Without a builder's report, all the time on the builder counts as Run.
// If it is not known when the build asked for the step, all the time before its start counts as Queue.
func Divide(span *wire.Span, from, now int64) (phases Phases) {
	end := span.GetEnded()
	if end == 0 {
		end = now
	}
	ends := Phases{Evaluate: span.GetWanted(), Queue: span.GetLeased() - span.GetEarlier(), Retry: span.GetLeased(), Stage: span.GetLeased(), Run: end, Store: end, Record: end}
	if span.GetCoarse() {
		ends[Evaluate] = from
	}
	if timing := span.GetTiming(); span.GetLeased() == 0 {
		ends[Queue] = end
	} else if timing != nil {
		ends[Stage] += timing.GetStage()
		ends[Run] = ends[Stage] + timing.GetRun()
		ends[Store] = ends[Run] + timing.GetSeal() + timing.GetStore()
	}
	for phase, until := range ends {
		phases[phase] = max(min(until, end)-from, 0)
		from += phases[phase]
	}
	return phases
}

// A Leg is one step of a critical path.
type Leg struct {
	*wire.Span
	From   int64
	Phases Phases
}

// CriticalPath divides a build's time, from its acceptance to its end, among the steps of its critical
// path. total adds them up, and counts the time after the last as Evaluate.
func CriticalPath(build *wire.BuildTimeline) (legs []Leg, total Phases) {
	var reached int64
	for _, place := range build.GetCriticalPath() {
		span := build.GetSpans()[place]
		leg := Leg{span, reached, Divide(span, reached, build.GetNow())}
		for phase, duration := range leg.Phases {
			total[phase] += duration
		}
		legs, reached = append(legs, leg), reached+leg.Phases.Total()
	}
	total[Evaluate] += max(build.GetNow()-reached, 0)
	return legs, total
}

// Chain returns the longest sum of run times, in microseconds, over steps of which each was wanted after the one before
// had ended. That is the build's critical path, or somewhat more, and takes no evaluation.
func Chain(spans []*wire.Span) int64 {
	type run struct{ wanted, ended, took int64 }
	runs := make([]run, 0, len(spans))
	for _, span := range spans {
		if took := span.GetTiming().GetRun(); took > 0 {
			runs = append(runs, run{span.GetWanted(), span.GetEnded(), took})
		}
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.ended, b.ended) })
	longest := make([]int64, len(runs)+1) // among so many of the first
	for i, r := range runs {
		before := sort.Search(i, func(j int) bool { return runs[j].ended > r.wanted })
		longest[i+1] = max(longest[i], longest[before]+r.took)
	}
	return longest[len(runs)]
}
