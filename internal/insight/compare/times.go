package compare

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Times says where the time of two builds went along their critical paths. Each pair has the first build first.
type Times struct {
	Totals [2]timeline.Phases
	// Legs are the steps on either path, with the largest difference first.
	Legs []Leg
}

// A Leg is what the steps of one full name added to each build's time. That is nothing if they were not on its path.
type Leg struct {
	Name, Route string
	Phases      [2]timeline.Phases
}

// Took returns the microseconds that the leg added to the first build, which is 0, or to the second.
func (l Leg) Took(build int) int64 { return l.Phases[build].Total() }

// TimesOf compares the timelines of two finished builds.
func TimesOf(first, second *wire.BuildTimeline) *Times {
	times, places := new(Times), map[string]int{}
	for i, build := range []*wire.BuildTimeline{first, second} {
		var legs []timeline.Leg
		legs, times.Totals[i] = timeline.CriticalPath(build)
		for _, leg := range legs {
			name, route := step.ShownName(string(leg.GetName())), string(leg.GetRoute())
			at, met := places[step.FullName(route, name)]
			if !met {
				at, times.Legs = len(times.Legs), append(times.Legs, Leg{Name: name, Route: route})
				places[step.FullName(route, name)] = at
			}
			for phase, took := range leg.Phases {
				times.Legs[at].Phases[i][phase] += took
			}
		}
	}
	size := func(l Leg) int64 { return max(l.Took(1)-l.Took(0), l.Took(0)-l.Took(1)) }
	slices.SortStableFunc(times.Legs, func(a, b Leg) int { return cmp.Compare(size(b), size(a)) })
	return times
}
