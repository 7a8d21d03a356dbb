package timeline_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestTheRowsOfACriticalPathAddUpToTheBuildsTime(t *testing.T) {
	testkit.KnownBug(t, "timeline-loses-its-tail", "the rows have 300")
	build := &wire.BuildTimeline{Now: 500, Spans: []*wire.Span{{Wanted: 100, Leased: 200, Ended: 300}}}
	build.CriticalPath = append(build.CriticalPath, 0)
	legs, total := timeline.CriticalPath(build)
	var sum int64
	for _, leg := range legs {
		sum += leg.Phases.Total()
	}
	if sum != total.Total() {
		t.Errorf("the rows have %d of %d microseconds", sum, total.Total())
	}
}
