package usage

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// pointsPerAnswer is about as many columns as a chart can show.
	pointsPerAnswer = 240
	defaultRows     = 10
	// MostRows bounds each list of steps in an answer.
	MostRows = 10_000
)

// Since sums up the closed pages that lie mostly in the last window.
func (l *Log) Since(now time.Time, window time.Duration, rows int) *wire.FarmUsage {
	from := now.UnixMicro() - window.Microseconds()
	l.mu.Lock()
	pages := slices.DeleteFunc(slices.Clone(l.closed), func(p closedPage) bool {
		// A page that is too long for its age was open through an idle time, so all that it counts came at its end.
		return p.until-min(p.until-p.since, max(now.UnixMicro()-p.until, 0)/agePerLength)/2 < from
	})
	l.mu.Unlock()
	usage := &wire.FarmUsage{Since: now.UnixMicro(), Until: now.UnixMicro(), Summed: true}
	if len(pages) == 0 {
		return usage
	}
	all := merge(pages...)
	rows = min(cmp.Or(max(rows, 0), defaultRows), MostRows)
	usage.Since, usage.Ran, usage.Cached = all.since, max(all.ran, 0), all.cached
	usage.PlatformPoints = resample(all.points, pointsPerAnswer)
	usage.Points = together(usage.GetPlatformPoints())
	usage.Users, usage.Labels = all.users.heaviest(mostUsers), all.labels.heaviest(rows)
	type stepRow = *wire.StepUsage
	list := func(figure func(stepRow) int64, example func(stepRow) *wire.StepExample) (list []stepRow) {
		for _, row := range all.top(rows, figure) {
			row = proto.CloneOf(row)
			row.Figure, row.Build, row.Id = figure(row), example(row).GetBuild(), example(row).GetId()
			if row.GetFlakyFailed() > 0 { // its pass may have come before the window, or before its failure
				row.FlakyPassed = max(row.GetFlakyPassed(), 1)
				row.Runs = max(row.GetRuns(), row.GetFlakyFailed()+row.GetFlakyPassed())
			}
			list = append(list, row)
		}
		return list
	}
	longest := (*wire.StepUsage).GetLongestRun
	failure := func(row *wire.StepUsage) *wire.StepExample { return cmp.Or(row.GetLastFailure(), row.GetLongestRun()) }
	usage.Slowest, usage.Costliest = list((*wire.StepUsage).GetLongest, longest), list((*wire.StepUsage).GetTime, longest)
	usage.Failing, usage.Flaky = list(
		(*wire.StepUsage).GetFailures,
		failure,
	), list(
		(*wire.StepUsage).GetFlakyFailed,
		failure,
	)
	return usage
}
