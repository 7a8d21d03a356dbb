package usage

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAQuickFlakyStepCountsItsEarlierRuns(t *testing.T) {
	testkit.KnownBug(t, "flaky-share-is-too-high", "it has 2 runs")
	f := newFarm(t)
	build := func(quick *wire.Span, identity int) {
		quick.Id = idOf(fmt.Sprint("quick ", identity))
		spans := []*wire.Span{quick}
		for i := range 2 * slowestNamed {
			spans = append(spans, ran(fmt.Sprint(i), 100+i))
		}
		f.end(spans...)
	}
	for i := range 8 {
		build(ran("quick", 1), i)
	}
	build(failed("quick", 1), 8)
	build(ran("quick", 2), 8)
	if runs := f.since(time.Hour).GetFlaky()[0].GetRuns(); runs != 10 {
		t.Errorf("it has %d runs, not 10", runs)
	}
}
