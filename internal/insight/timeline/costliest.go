package timeline

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Tally adds up the critical paths of many builds, by the names of their steps. Its zero value is empty.
type Tally struct {
	Builds int
	Took   int64 // microseconds, from each one's acceptance to its end
	costs  map[string]*Cost
}

// A Cost is the time for which the steps of one name have held up builds.
type Cost struct {
	Route, Name string
	Builds      int    // on whose critical paths it lay
	Phases      Phases // of all those together
	Worst       string // the build that it held up longest
	worst       int64
}

// Add takes a finished build.
func (t *Tally) Add(build *wire.BuildTimeline) {
	if t.costs == nil {
		t.costs = map[string]*Cost{}
	}
	t.Builds, t.Took = t.Builds+1, t.Took+build.GetNow()
	legs, _ := CriticalPath(build)
	for _, leg := range legs {
		route, name := string(leg.GetRoute()), string(leg.GetName())
		cost := t.costs[step.FullName(route, name)]
		if cost == nil {
			cost = &Cost{Route: route, Name: name, worst: -1}
			t.costs[step.FullName(route, name)] = cost
		}
		for phase, duration := range leg.Phases {
			cost.Phases[phase] += duration
		}
		if cost.Builds++; leg.Phases.Total() > cost.worst {
			cost.Worst, cost.worst = build.GetBuild().GetId(), leg.Phases.Total()
		}
	}
}

// Costliest returns all the steps, those that have taken the most time first.
func (t *Tally) Costliest() []*Cost {
	return slices.SortedFunc(maps.Values(t.costs), func(a, b *Cost) int {
		return cmp.Or(cmp.Compare(b.Phases.Total(), a.Phases.Total()),
			cmp.Compare(a.Route, b.Route), cmp.Compare(a.Name, b.Name))
	})
}
