package timeline_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAChainAddsUpOnlyStepsThatFollowEachOther(t *testing.T) {
	span := func(wanted, ended, run int64) *wire.Span {
		return &wire.Span{Wanted: wanted, Ended: ended, Timing: &wire.Timing{Run: run}}
	}
	spans := []*wire.Span{span(1, 20, 12), span(1, 10, 8), span(10, 30, 7), span(11, 18, 6), span(31, 40, 2), {Wanted: 5}}
	if got := timeline.Chain(spans); got != 8+7+2 {
		t.Errorf("the chain is %d", got)
	}
}
