package usage

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestFailuresAreCountedThroughACrowdAndOnlyForRuns(t *testing.T) {
	spans := []*wire.Span{failed("often", 1)}
	for i := range 300 {
		unbuilt := &wire.Span{Name: []byte("without a builder"), Id: idOf(fmt.Sprint("no", i)), State: wire.SpanFailed}
		spans = append(spans, failed(fmt.Sprint(i), 1), unbuilt)
	}
	f := newFarm(t)
	f.end(append(spans, failed("often", 2), failed("often", 3))...)
	if row := f.since(time.Hour).GetFailing()[0]; string(row.GetName()) != "often" || row.GetFigure() != 3 {
		t.Errorf("the most failing is %v", row)
	}
}

func TestAStepWithoutABuildersTimeCanBeTheSlowest(t *testing.T) {
	f := newFarm(t)
	f.end(ran("quick", 5),
		&wire.Span{Name: []byte("inherited"), Id: idOf("inherited"), State: wire.SpanRan, Coarse: true, Leased: 1, Ended: 26},
		&wire.Span{Name: []byte("queued"), Id: idOf("queued"), State: wire.SpanStopped, Ended: 99})
	if row := f.since(time.Hour).GetSlowest()[0]; row.GetFigure() != 25 {
		t.Errorf("the slowest is %v", row)
	}
}
