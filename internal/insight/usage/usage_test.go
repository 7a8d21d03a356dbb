package usage

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestALogLooksBackADayAndNoFurther(t *testing.T) {
	var log Log
	now := time.Unix(1e9, 0)
	for i := range 30 * 3600 {
		user := fmt.Sprint("hour ", i/3600)
		log.Sample(now, &wire.ClusterSnapshot{
			Waiting: 7, Platforms: []*wire.PlatformLoad{{Slots: 4, Busy: 1}, {Slots: 4, Busy: 2}},
			Queues: []*wire.UserQueue{{User: []byte(user), Slots: 3}},
		})
		now = now.Add(SampleInterval)
	}
	now = now.Add(-SampleInterval)
	if most := int(Kept/periodLength) + 2; len(log.periods) > most {
		t.Errorf("it keeps %d periods, want at most %d", len(log.periods), most)
	}
	for window, users := range map[time.Duration]int{30 * time.Minute: 1, Kept - 30*time.Minute: 24} {
		usage := log.Since(now, window)
		if len(usage.GetUsers()) != users || len(usage.GetPoints()) > maxPoints {
			t.Errorf("%v: %d users and %d points", window, len(usage.GetUsers()), len(usage.GetPoints()))
		}
		for _, point := range usage.GetPoints() {
			if point.GetSlots() != 8 || point.GetBusy() != 3 || point.GetWaiting() != 7 {
				t.Fatalf("%v: a point is %v", window, point)
			}
		}
	}
	if held := log.Since(now, Kept).GetUsers()[0].GetSlotTime(); held != (3 * time.Hour).Microseconds() {
		t.Errorf("three slots for an hour came to %d µs", held)
	}
}

func TestTheWorstStepsOutlastACrowdAndASharedRunCountsOnce(t *testing.T) {
	var log Log
	now := time.Now()
	span := func(name, state string, ran int) *wire.Span {
		return &wire.Span{Name: []byte(name), Id: []byte(name), State: state, Timing: &wire.Timing{Run: int64(ran)}}
	}
	spans := []*wire.Span{span("slow", wire.SpanRan, 9999), span("bad", wire.SpanFailed, 1), span("bad", wire.SpanFailed, 2)}
	for i := range 5000 {
		spans = append(spans, span(fmt.Sprint(i), wire.SpanFailed, i))
	}
	log.Ended(now, &wire.Build{Id: "a"}, spans)
	log.Ended(now, &wire.Build{Id: "b"}, spans)
	usage := log.Since(now, time.Hour)
	if row := usage.GetSlowest()[0]; string(row.GetName()) != "slow" || usage.GetSlowest()[1].GetFigure() != 4999 {
		t.Errorf("the slowest are %v", usage.GetSlowest())
	}
	if row := usage.GetFailing()[0]; string(row.GetName()) != "bad" || row.GetFigure() != 2 {
		t.Errorf("the most failing is %v", row)
	}
}

func TestNamesakesInOtherRecipesAreCountedApart(t *testing.T) {
	var log Log
	var spans []*wire.Span
	for i, route := range []string{"a", "b", "a"} {
		spans = append(spans, &wire.Span{Name: []byte("test"), Route: []byte(route), State: wire.SpanFailed, Timing: &wire.Timing{Run: int64(i + 1)}})
	}
	log.Ended(time.Now(), &wire.Build{}, spans)
	got := ""
	for _, row := range log.Since(time.Now(), time.Hour).GetFailing() {
		got += fmt.Sprintf("%s %d, ", fullName(row), row.GetFigure())
	}
	if got != "a^test 2, b^test 1, " {
		t.Errorf("the failures are %s", got)
	}
}
