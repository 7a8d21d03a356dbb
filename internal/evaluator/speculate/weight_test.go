package speculate

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/memo/memotest"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestTheHistoryIsWeighedWithItsOutputs(t *testing.T) {
	for _, outputs := range []int{1, 1000} {
		memotest.Check(t, NewHistory(1<<30).runs, 50_000/outputs, func(i int) []Run {
			return []Run{{new(step.Task), memotest.Links(i, outputs, 1).Entries}}
		})
	}
}
