package usage

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestFailuresAreCountedThroughACrowdAndOnlyForRuns(t *testing.T) {
	var spans []*wire.Span
	fail := func(name string, ran int64) {
		id := fmt.Append(nil, len(spans))
		spans = append(spans, &wire.Span{Name: []byte(name), Id: id, State: wire.SpanFailed, Timing: &wire.Timing{Run: ran}})
	}
	fail("often", 1)
	for i := range 300 {
		fail(fmt.Sprint(i), 1)
		fail("without a builder", 0)
	}
	fail("often", 1)
	fail("often", 1)
	var log Log
	log.Ended(time.Now(), &wire.Build{}, spans)
	if row := log.Since(time.Now(), time.Hour).GetFailing()[0]; string(row.GetName()) != "often" || row.GetFigure() != 3 {
		t.Errorf("the most failing is %v", row)
	}
}

func TestAStepWithoutABuildersTimeCanBeTheSlowest(t *testing.T) {
	var log Log
	log.Ended(time.Now(), &wire.Build{}, []*wire.Span{
		{Name: []byte("quick"), State: wire.SpanRan, Timing: &wire.Timing{Run: 5}},
		{Name: []byte("inherited"), State: wire.SpanRan, Coarse: true, Leased: 1, Ended: 26},
		{Name: []byte("queued"), State: wire.SpanStopped, Ended: 99},
	})
	if row := log.Since(time.Now(), time.Hour).GetSlowest()[0]; row.GetFigure() != 25 {
		t.Errorf("the slowest is %v", row)
	}
}
