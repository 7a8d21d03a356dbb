package usage

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The bounds of one page. A row that is cut loses that page's counts.
const (
	mostUsers, mostLabels = 10_000, 500
	// The steps that are kept: so many of the longest, as many that took most time in all, and those that fail.
	mostSlow, mostFailing = 200, 600
	// mostFailed identities are kept for the next leader, so that it sees them pass.
	mostFailed = 1000
	// A page has so many points for each platform.
	pointsPerPage = 24
)

// An extent is the time that a page covers, in microseconds: see wire.UsagePage.
type extent struct{ since, until, began, ended int64 }

func extentAt(now Moment) extent {
	clock, stopwatch := now.Clock.UnixMicro(), now.Stopwatch.Microseconds()
	return extent{clock, clock, stopwatch, stopwatch}
}

func extentOf(p *wire.UsagePage) extent {
	return extent{p.GetSince(), p.GetUntil(), p.GetBegan(), p.GetEnded()}
}

func (e extent) with(other extent) extent {
	return extent{
		min(e.since, other.since),
		max(e.until, other.until),
		min(e.began, other.began),
		max(e.ended, other.ended),
	}
}

// fitsIn goes by the clock too, so that no page spans a long stop of the cluster, or a jump of the date.
func (e extent) fitsIn(length int64) bool {
	return e.ended-e.began <= length && e.until-e.since <= 2*length
}

// A page is a wire.UsagePage that can be added to.
type page struct {
	extent
	points        []*wire.UsagePoint
	users, labels accounts
	ran, cached   int64
	steps         map[string]*wire.StepUsage // by full name
	failed        []*wire.FailedIdentity     // a later row replaces an earlier one
}

type accounts map[string]*wire.UserUsage

func newPage(e extent) *page {
	return &page{extent: e, users: accounts{}, labels: accounts{}, steps: map[string]*wire.StepUsage{}}
}

func (a accounts) row(name string) *wire.UserUsage {
	if a[name] == nil {
		a[name] = &wire.UserUsage{User: []byte(name)}
	}
	return a[name]
}

func (a accounts) add(rows []*wire.UserUsage) {
	for _, more := range rows {
		if row := a[string(more.GetUser())]; row == nil {
			a[string(more.GetUser())] = more
		} else {
			row.SlotTime, row.Builds = row.GetSlotTime()+more.GetSlotTime(), row.GetBuilds()+more.GetBuilds()
		}
	}
}

func (a accounts) heaviest(count int) []*wire.UserUsage {
	rows := slices.SortedFunc(maps.Values(a), func(a, b *wire.UserUsage) int {
		return cmp.Or(cmp.Compare(b.GetSlotTime(), a.GetSlotTime()), cmp.Compare(b.GetBuilds(), a.GetBuilds()),
			bytes.Compare(a.GetUser(), b.GetUser()))
	})
	return rows[:min(len(rows), count)]
}

func fullName(route, name []byte) string { return step.FullName(string(route), string(name)) }

func (p *page) step(route, name []byte) *wire.StepUsage {
	full := fullName(route, name)
	if p.steps[full] == nil {
		p.steps[full] = &wire.StepUsage{Route: route, Name: name}
	}
	return p.steps[full]
}

// add takes a later page, and keeps its rows.
func (p *page) add(later *wire.UsagePage) {
	p.points, p.failed = append(p.points, later.GetPoints()...), append(p.failed, later.GetFailed()...)
	p.users.add(later.GetUsers())
	p.labels.add(later.GetLabels())
	p.ran, p.cached = p.ran+later.GetRan(), p.cached+later.GetCached()
	for _, more := range later.GetSteps() {
		row := p.step(more.GetRoute(), more.GetName())
		row.Runs, row.Failures = row.GetRuns()+more.GetRuns(), row.GetFailures()+more.GetFailures()
		row.Time, row.Timed = row.GetTime()+more.GetTime(), row.GetTimed()+more.GetTimed()
		row.FlakyFailed += more.GetFlakyFailed()
		row.FlakyPassed += more.GetFlakyPassed()
		row.LastFailure = cmp.Or(more.GetLastFailure(), row.GetLastFailure())
		if row.Watched = row.GetWatched() || more.GetWatched(); more.GetLongest() > row.GetLongest() {
			row.Longest, row.LongestRun = more.GetLongest(), more.GetLongestRun()
		}
	}
}

// top returns the steps with the highest figures above 0.
func (p *page) top(count int, figure func(*wire.StepUsage) int64) (rows []*wire.StepUsage) {
	for _, row := range p.steps {
		if figure(row) > 0 {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b *wire.StepUsage) int {
		return cmp.Or(cmp.Compare(figure(b), figure(a)), bytes.Compare(a.GetName(), b.GetName()),
			bytes.Compare(a.GetRoute(), b.GetRoute()))
	})
	return rows[:min(len(rows), count)]
}

// trouble puts flaky steps first, then those that fail, and then those that have failed lately.
func trouble(row *wire.StepUsage) int64 {
	const flakyWeight = 1 << 24
	figure := flakyWeight*(row.GetFlakyFailed()+row.GetFlakyPassed()) + row.GetFailures()
	if row.GetWatched() {
		figure++
	}
	return figure
}

// stored returns the page within its bounds.
func (p *page) stored() *wire.UsagePage {
	stored := &wire.UsagePage{
		Since: p.since, Until: p.until, Began: p.began, Ended: p.ended, Ran: p.ran, Cached: p.cached,
		Users: p.users.heaviest(mostUsers), Labels: p.labels.heaviest(mostLabels),
		Points: resample(p.points, pointsPerPage),
	}
	met := map[*wire.StepUsage]bool{}
	for _, row := range slices.Concat(
		p.top(mostFailing, trouble),
		p.top(mostSlow, (*wire.StepUsage).GetLongest), p.top(mostSlow, (*wire.StepUsage).GetTime),
	) {
		if !met[row] {
			stored.Steps, met[row] = append(stored.Steps, row), true
		}
	}
	replaced := map[uint64]bool{}
	for _, row := range slices.Backward(p.failed) {
		if !replaced[row.GetKey()] && len(replaced) < mostFailed {
			stored.Failed, replaced[row.GetKey()] = append(stored.Failed, row), true
		}
	}
	slices.Reverse(stored.GetFailed())
	return stored
}
