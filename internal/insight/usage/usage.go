// Package usage keeps a day of a farm's load, and the steps that cost it most. It lives in the leader's memory,
// within a fixed bound, and nothing waits for it.
package usage

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// SampleInterval is the time that one call of Sample stands for.
	SampleInterval = time.Second
	// Kept is how far a Log looks back.
	Kept = 24 * time.Hour

	periodLength = 5 * time.Minute
	pointLength  = 5 * time.Second
	maxPoints    = 240
	maxUsers     = 50
)

// A Log is safe for concurrent use, and its zero value is ready.
type Log struct {
	mu      sync.Mutex
	periods []*period // oldest first

	counted, countedBefore map[uint64]bool
}

type period struct {
	start                   time.Time
	points                  [periodLength / pointLength]sums
	slotTime                map[string]time.Duration
	ran, cached             int64
	slowest, failing, flaky board
}

type sums struct{ samples, slots, busy, waiting int64 }

func (s *sums) add(more sums) {
	*s = sums{s.samples + more.samples, s.slots + more.slots, s.busy + more.busy, s.waiting + more.waiting}
}

// at returns the period to add to. Periods follow the monotonic clock, so a jump of the date disturbs none.
func (l *Log) at(now time.Time) *period {
	if len(l.periods) == 0 || now.Sub(l.periods[len(l.periods)-1].start) >= periodLength {
		l.periods = slices.DeleteFunc(l.periods, func(p *period) bool { return now.Sub(p.start) > Kept+periodLength })
		l.periods = append(l.periods, &period{start: now, slotTime: map[string]time.Duration{}})
	}
	return l.periods[len(l.periods)-1]
}

// Sample notes the farm's load.
func (l *Log) Sample(now time.Time, snapshot *wire.ClusterSnapshot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, sample := l.at(now), sums{samples: 1, waiting: snapshot.GetWaiting()}
	for _, platform := range snapshot.GetPlatforms() {
		sample.add(sums{slots: platform.GetSlots(), busy: platform.GetBusy()})
	}
	p.points[max(now.Sub(p.start), 0)/pointLength].add(sample)
	for _, queue := range snapshot.GetQueues() {
		if queue.GetSlots() > 0 {
			p.slotTime[string(queue.GetUser())] += time.Duration(queue.GetSlots()) * SampleInterval
		}
	}
}

// Ended notes a finished build, and the steps that it waited for.
func (l *Log) Ended(now time.Time, build *wire.Build, spans []*wire.Span, otherRuns ...uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, progress := l.at(now), build.GetResult().GetProgress()
	ran := progress.GetRan()
	for _, span := range spans {
		took := runTime(build, span)
		if took > p.slowest.floor {
			p.slowest.add(example(build, span, took), longest, slowestNames)
		}
		failed := span.GetState() == wire.SpanFailed && took > 0 // or else it never ran
		switch {
		case !failed && span.GetState() != wire.SpanRan:
		case !l.isNewRun(numberOf(span)):
			if !failed {
				ran--
			}
		case failed:
			p.failing.add(example(build, span, 1), total, countedNames)
		case span.GetFlaky():
			p.flaky.add(example(build, span, 1), total, countedNames)
		}
	}
	for _, run := range otherRuns {
		if !l.isNewRun(run) {
			ran--
		}
	}
	if !build.GetRequest().GetCheck() {
		p.ran, p.cached = p.ran+max(ran, 0), p.cached+progress.GetCached()
	}
}

// Condense returns, for Ended, copies of the spans that it may name, and a number for each other run.
func Condense(build *wire.Build, spans []*wire.Span) (notable []*wire.Span, otherRuns []uint64) {
	times := make([]int64, len(spans))
	for i, span := range spans {
		times[i] = runTime(build, span)
	}
	slices.Sort(times)
	slow, slowest := int64(0), 0
	if len(times) > slowestNames {
		slow = times[len(times)-slowestNames]
	}
	for _, span := range spans {
		took := runTime(build, span)
		isSlow := took > slow || took == slow && slowest < slowestNames
		if isSlow {
			slowest++
		}
		if isSlow || span.GetState() == wire.SpanFailed || span.GetFlaky() {
			notable = append(notable, proto.CloneOf(span))
		} else if span.GetState() == wire.SpanRan {
			otherRuns = append(otherRuns, numberOf(span))
		}
	}
	return notable, otherRuns
}

// runTime goes by the lease where no builder has reported, as for a step that was stopped.
func runTime(build *wire.Build, span *wire.Span) int64 {
	if ran := span.GetTiming().GetRun(); ran > 0 || span.GetLeased() == 0 {
		return ran
	}
	return cmp.Or(span.GetEnded(), build.GetFinished()-build.GetAccepted()) - span.GetLeased()
}

// Since sums up the periods that reach into the last window.
func (l *Log) Since(now time.Time, window time.Duration) *wire.FarmUsage {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at(now)
	periods := slices.DeleteFunc(slices.Clone(l.periods), func(p *period) bool {
		return now.Sub(p.start) >= window+periodLength
	})
	since := periods[0].start
	stretch := (now.Sub(since) / maxPoints).Truncate(pointLength) + pointLength
	usage := &wire.FarmUsage{Since: since.UnixMicro(), Until: now.UnixMicro()}
	points, all := make([]sums, max(now.Sub(since), 0)/stretch+1), period{slotTime: map[string]time.Duration{}}
	for _, p := range periods {
		for i, point := range p.points {
			at := (p.start.Sub(since) + time.Duration(i)*pointLength) / stretch
			points[min(int(at), len(points)-1)].add(point)
		}
		for user, held := range p.slotTime {
			all.slotTime[user] += held
		}
		usage.Ran, usage.Cached = usage.GetRan()+p.ran, usage.GetCached()+p.cached
		all.slowest.merge(&p.slowest, longest)
		all.failing.merge(&p.failing, total)
		all.flaky.merge(&p.flaky, total)
	}
	for i, point := range points {
		mean := func(sum int64) float64 { return float64(sum) / float64(max(point.samples, 1)) }
		usage.Points = append(usage.Points, &wire.UsagePoint{
			Time:  since.Add(time.Duration(i) * stretch).UnixMicro(),
			Slots: mean(point.slots), Busy: mean(point.busy), Waiting: mean(point.waiting),
		})
	}
	users := slices.SortedFunc(maps.Keys(all.slotTime), func(a, b string) int {
		return cmp.Or(cmp.Compare(all.slotTime[b], all.slotTime[a]), cmp.Compare(a, b))
	})
	for _, user := range users[:min(len(users), maxUsers)] {
		usage.Users = append(usage.Users, &wire.UserUsage{User: []byte(user), SlotTime: all.slotTime[user].Microseconds()})
	}
	usage.Slowest, usage.Failing, usage.Flaky = all.slowest.top(shown), all.failing.top(shown), all.flaky.top(shown)
	return usage
}
