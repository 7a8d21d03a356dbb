package scheduler

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALargeFarmsCallersAreToldInTurns(t *testing.T) {
	defer farmSize.Store(farmSize.Load())
	synctest.Test(t, func(t *testing.T) {
		for _, farm := range []struct{ builders, atOnce int }{{largeFarm - 1, largeFarm - 1}, {1000, 1000 / standingTurns}} {
			farmSize.Store(int64(farm.builders))
			told := map[time.Duration]int{}
			for caller := range uint64(farm.builders) {
				wait := nextStanding(caller, standingInterval)
				if told[wait]++; wait <= 0 || wait > standingInterval {
					t.Fatalf("caller %d waits %v", caller, wait)
				}
			}
			for wait, callers := range told {
				if callers != farm.atOnce {
					t.Errorf("of %d callers, %d are told after %v", farm.builders, callers, wait)
				}
			}
		}
		time.Sleep(nextStanding(7, standingInterval))
		if wait := nextStanding(7, standingInterval); wait != standingInterval {
			t.Errorf("a caller's next turn comes after %v", wait)
		}
	})
}
