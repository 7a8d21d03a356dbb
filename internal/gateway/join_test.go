package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The clock is a fake one. Rounds take long enough to fill the lanes, but only at first.
func TestRoundsAreSpacedOnlyWhileCallersComeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds atomic.Int64
		j := newJoiner(t.Context(), func(_ context.Context, items []int) ([]int, error) {
			if rounds.Add(1) <= joinLanes {
				time.Sleep(maxSpacing)
			}
			return items, nil
		})
		call := func(item int, longest time.Duration) {
			began := time.Now()
			if got, err := j.do(t.Context(), item); err != nil || got[0] != item || time.Since(began) > longest {
				t.Errorf("%d gave %v, %v after %v", item, got, err, time.Since(began))
			}
		}
		var callers sync.WaitGroup
		for item := range 1000 {
			callers.Go(func() { call(item, maxSpacing) })
			time.Sleep(time.Millisecond)
		}
		if callers.Wait(); rounds.Load() > 110 {
			t.Errorf("1,000 callers in a second took %d rounds", rounds.Load())
		}
		time.Sleep(maxSpacing)
		for item := range 100 {
			call(item, 0)
		}
	})
}
