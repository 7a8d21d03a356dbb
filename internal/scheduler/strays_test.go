package scheduler

import (
	"testing"
	"time"
)

func TestOnlyADividedFarmHasCellsThatStray(t *testing.T) {
	var s strays
	now := time.Now()
	for i, epoch := range []struct {
		cells  int
		strays bool
	}{{1, false}, {3, true}, {3, true}, {1, true}, {1, false}} {
		now = now.Add(strayLife)
		if s.noteEpoch(epoch.cells, now); s.until.After(now) != epoch.strays {
			t.Errorf("epoch %d, of %d cells: a cell may stray for %v", i, epoch.cells, s.until.Sub(now))
		}
	}
}
