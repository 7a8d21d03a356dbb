package usage

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const week = 7 * 24 * time.Hour

// A farm is a leader's log, and what the ledger has of it.
type farm struct {
	*Log
	t      testing.TB
	now    Moment
	stored map[uint64][]byte
	builds uint64
}

func newFarm(t testing.TB) *farm {
	now := Moment{Clock: time.Unix(1e9, 0)}
	return &farm{Log: NewLog(now), t: t, now: now, stored: map[uint64][]byte{}}
}

// pass lets time go by under a steady load, and closes the page.
func (f *farm) pass(length time.Duration, load *wire.ClusterSnapshot) {
	f.now = Moment{f.now.Clock.Add(length), f.now.Stopwatch + length}
	f.Sample(f.now.Clock, length, load, func(build string) []string { return []string{"build=" + build, wire.PartOf} })
	changes := f.Close(f.now, week, true)
	for number, page := range changes.GetPages() {
		if f.stored[number] = page; page == nil {
			delete(f.stored, number)
		}
	}
}

func (f *farm) failOver() {
	f.pass(time.Second, nil)
	f.Log = NewLog(f.now)
	for _, number := range slices.Sorted(maps.Keys(f.stored)) {
		if err := f.Restore(number, f.stored[number]); err != nil {
			f.t.Fatal(err)
		}
	}
}

// end ends a build. The trace has an entry only for the step "recorded".
func (f *farm) end(spans ...*wire.Span) {
	f.builds++
	build := &wire.Build{Id: fmt.Sprint(f.builds), FinishedIndex: f.builds}
	f.Ended(build)
	f.Ran(build, Condense(build, spans, func(id step.ID) bool { return id == step.ID(idOf("recorded")) }))
}

func (f *farm) since(window time.Duration) *wire.FarmUsage {
	f.pass(time.Second, nil)
	return f.Since(f.now.Clock, window, 0)
}

func idOf(name string) []byte { return append([]byte(name), make([]byte, len(step.ID{})-len(name))...) }

func ran(name string, took int) *wire.Span {
	return &wire.Span{Name: []byte(name), Id: idOf(name), State: wire.SpanRan, Timing: &wire.Timing{Run: int64(took)}}
}

func failed(name string, took int) *wire.Span {
	span := ran(name, took)
	span.State, span.Failures = wire.SpanFailed, 1
	return span
}

func TestALogLooksBackForTheRetentionTimeAndNoFurther(t *testing.T) {
	f := newFarm(t)
	const tick = 2 * time.Minute
	for i := range 9 * 24 * 30 {
		f.pass(tick, &wire.ClusterSnapshot{
			Platforms: []*wire.PlatformLoad{{Slots: 4, Busy: 1, Waiting: 7}, {Platform: []byte("arm"), Slots: 4, Busy: 2}},
			Queues:    []*wire.UserQueue{{User: fmt.Append(nil, "day ", i/(24*30)), Slots: 3}},
		})
	}
	f.failOver()
	if len(f.stored) > 200 {
		t.Errorf("the ledger has %d pages", len(f.stored))
	}
	for window, days := range map[time.Duration]int{30 * time.Minute: 1, 36 * time.Hour: 2, 6*24*time.Hour + 12*time.Hour: 7} {
		usage := f.Since(f.now.Clock, window, 0)
		if len(usage.GetUsers()) != days || len(usage.GetPoints()) > pointsPerAnswer ||
			len(usage.GetPlatformPoints()) != 2*len(usage.GetPoints()) || len(usage.GetPoints()) == 0 {
			t.Errorf("%v: %d users and %d points", window, len(usage.GetUsers()), len(usage.GetPoints()))
		}
		if off := (wire.Micros(usage.GetUntil()-usage.GetSince()) - window).Abs(); off > window/agePerLength {
			t.Errorf("the window of %v is off by %v", window, off)
		}
		for _, point := range usage.GetPoints() {
			if math.Abs(point.GetSlots()-8)+math.Abs(point.GetBusy()-3)+math.Abs(point.GetWaiting()-7) > 1e-6 {
				t.Fatalf("%v: a point is %v", window, point)
			}
		}
	}
	all := f.Since(f.now.Clock, 2*week, 0)
	if kept := wire.Micros(all.GetUntil() - all.GetSince()); kept < week || kept > week+week/agePerLength {
		t.Errorf("it keeps %v", kept)
	}
	if held := all.GetUsers()[0].GetSlotTime(); held != (3 * 24 * time.Hour).Microseconds() {
		t.Errorf("three slots for a day came to %d µs", held)
	}
}

func TestABusyQuarterOfAnHourStillShowsADayLater(t *testing.T) {
	f := newFarm(t)
	load := func(minutes int, waiting int64) {
		for range minutes {
			f.pass(time.Minute, &wire.ClusterSnapshot{Platforms: []*wire.PlatformLoad{{Slots: 4, Waiting: waiting}}})
		}
	}
	load(300, 0)
	load(15, 100)
	peak := f.now.Clock.Add(-8 * time.Minute)
	load(24*60, 0)
	highest := slices.MaxFunc(f.since(week).GetPoints(), func(a, b *wire.UsagePoint) int { return int(a.GetWaiting() - b.GetWaiting()) })
	if highest.GetWaiting() < 80 || time.UnixMicro(highest.GetTime()).Sub(peak).Abs() > 10*time.Minute {
		t.Errorf("the highest point is %v, and the peak was at %d", highest, peak.UnixMicro())
	}
}

func TestAStopOfTheClusterAndAJumpOfTheDateLoseNothing(t *testing.T) {
	f := newFarm(t)
	busy := &wire.ClusterSnapshot{Queues: []*wire.UserQueue{{User: []byte("ada"), Slots: 1}}, BuildSlots: map[string]int64{"b": 1}}
	for _, jump := range []time.Duration{0, 10 * week, -20 * week, 20*week + time.Hour} {
		f.now.Clock = f.now.Clock.Add(jump)
		f.Log = &Log{open: newPage(extentAt(f.now)), closed: f.closed}
		for range 2000 {
			f.pass(time.Second, busy)
		}
	}
	all, last := f.Since(f.now.Clock, 100*week, 0), f.Since(f.now.Clock, time.Hour, 0)
	if all.GetUsers()[0].GetSlotTime() != 8000e6 || last.GetUsers()[0].GetSlotTime() != 2000e6 || len(f.stored) > 200 {
		t.Errorf("%d pages have %v in all, and %v in the last hour", len(f.stored), all.GetUsers(), last.GetUsers())
	}
	if labels := all.GetLabels(); len(labels) != 1 || labels[0].GetSlotTime() != 8000e6 {
		t.Errorf("the labels are %v", labels)
	}
}

func TestTheWorstStepsOutlastACrowdAndASharedRunCountsOnce(t *testing.T) {
	f := newFarm(t)
	spans := []*wire.Span{ran("slow", 9999), failed("bad", 1), failed("bad", 2)}
	for i := range 5000 {
		spans = append(spans, failed(fmt.Sprint(i), i))
	}
	f.end(spans...)
	f.end(spans...)
	usage := f.since(time.Hour)
	if row := usage.GetSlowest()[0]; string(row.GetName()) != "slow" || usage.GetSlowest()[1].GetFigure() != 4999 {
		t.Errorf("the slowest are %v", usage.GetSlowest())
	}
	if row := usage.GetFailing()[0]; string(row.GetName()) != "bad" || row.GetFigure() != 2 {
		t.Errorf("the most failing is %v", row)
	}
}

func TestNamesakesInOtherRecipesAreCountedApart(t *testing.T) {
	f := newFarm(t)
	for i, route := range []string{"a", "b", "a"} {
		span := failed("test", i+1)
		span.Route = []byte(route)
		f.end(span)
	}
	got := ""
	for _, row := range f.since(time.Hour).GetFailing() {
		got += fmt.Sprintf("%s %d, ", fullName(row.GetRoute(), row.GetName()), row.GetFigure())
	}
	if got != "a^test 2, b^test 1, " {
		t.Errorf("the failures are %s", got)
	}
}

func TestOnlyAStepThatFailsAndPassesWithOneIdentityIsFlaky(t *testing.T) {
	f := newFarm(t)
	retried, mended, observed := ran("retried", 1), ran("mended", 1), ran("observed", 1)
	retried.Failures, mended.Id = 2, idOf("another")
	observed.Id, observed.WantedAs = idOf("its entry"), Condense(nil, []*wire.Span{observed}, nil).GetNamed()[0].GetKey()
	f.end(retried, failed("later", 1), failed("mended", 2), failed("recorded", 1), failed("observed", 2))
	f.end(failed("later", 2))
	f.failOver()
	passes := []*wire.Span{ran("later", 3), mended, observed}
	for i := range 2 * slowestNamed { // so that those are not named
		passes = append(passes, ran(fmt.Sprint(i), 100+i))
	}
	f.end(passes...)
	f.failOver()
	edited := ran("later", 4)
	edited.Id = idOf("edited")
	f.end(append(passes[3:], edited)...)
	got := ""
	for _, row := range f.since(time.Hour).GetFlaky() {
		got += fmt.Sprintf("%s %d+%d of %d, ", row.GetName(), row.GetFlakyFailed(), row.GetFlakyPassed(), row.GetRuns())
	}
	if want := "later 2+1 of 4, retried 2+1 of 3, observed 1+1 of 2, recorded 1+1 of 2, "; got != want {
		t.Errorf("the flaky steps are %s; want %s", got, want)
	}
}

func TestAPageOfALaterFormatIsNamedAndLeavesTheOthers(t *testing.T) {
	f := newFarm(t)
	if err := f.Restore(0, []byte("quarry usage 2\n")); err == nil {
		t.Error("it was taken for a page")
	}
	f.end(failed("test", 1))
	if usage := f.since(time.Hour); len(usage.GetFailing()) != 1 {
		t.Errorf("the usage is %v", usage)
	}
}

// BenchmarkAWeek asks about a week in which every page is as full as it can be, with 1,500 users.
func BenchmarkAWeek(b *testing.B) {
	f, load := newFarm(b), &wire.ClusterSnapshot{Platforms: []*wire.PlatformLoad{{Slots: 4}}, BuildSlots: map[string]int64{}}
	for user := range 1500 {
		load.Queues = append(load.Queues, &wire.UserQueue{User: fmt.Append(nil, "engineer", user), Slots: 1})
	}
	for left, turn := week, 0; left > time.Second; left, turn = left-left/30, turn+1 {
		clear(load.GetBuildSlots())
		var spans []*wire.Span
		for i := range 1000 {
			load.BuildSlots[fmt.Sprint(turn, "-", i)] = 1
			spans = append(spans, failed(fmt.Sprint(turn%40, "/", i, "/a/long/name/of/a/test"), turn*1000+i))
		}
		f.end(spans...)
		f.pass(left/30, load)
	}
	for b.Loop() {
		f.Since(f.now.Clock, week, 0)
	}
	bytes := 0
	for _, page := range f.stored {
		bytes += len(page)
	}
	b.ReportMetric(float64(len(f.stored)), "pages")
	b.ReportMetric(float64(bytes)/1e6, "MB")
}

func TestAShortWindowHasTheBuildThatEndedAnIdleTime(t *testing.T) {
	f := newFarm(t)
	f.now = Moment{f.now.Clock.Add(50 * time.Second), 50 * time.Second}
	f.end(failed("test", 1))
	if usage := f.since(15 * time.Second); len(usage.GetUsers()) != 1 {
		t.Errorf("the usage is %v", usage)
	}
	f.pass(20*time.Second, nil)
	if usage := f.since(15 * time.Second); len(usage.GetUsers()) != 0 {
		t.Errorf("later, the usage is %v", usage)
	}
}
