package scheduler

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestASchedulerThatNoBuilderCallsKnowsTheFarmsSize(t *testing.T) {
	ledger := statetest.New(t)
	for i := range 5 {
		seen := &wire.BuilderSeen{Name: fmt.Sprint(i), Up: i > 1}
		statetest.Apply(t, ledger, 1, &wire.Fact{Kind: &wire.Fact_BuilderSeen{BuilderSeen: seen}})
	}
	synctest.Test(t, func(t *testing.T) {
		go watchFarmSize(t.Context(), ledger)
		if time.Sleep(2 * time.Second); farmSize.Load() != 3 {
			t.Errorf("it counts %d builders", farmSize.Load())
		}
	})
}
