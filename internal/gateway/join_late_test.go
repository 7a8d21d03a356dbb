package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The clock is a fake one. Each slow item is joined with sound ones, and there are more of them than lanes.
func TestASlowItemHoldsUpAndFailsOnlyItsOwnCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 0
		j := newJoiner(t.Context(), func(_ context.Context, items []int) ([]int, error) {
			if time.Sleep(maxSpacing); slices.Contains(items, slow) {
				time.Sleep(time.Minute)
				return nil, errors.New("no answer")
			}
			return items, nil
		})
		var callers sync.WaitGroup
		for n := range 200 {
			callers.Go(func() {
				item, began := n%20, time.Now()
				got, err := j.do(t.Context(), item)
				if (err != nil) != (item == slow) || err == nil && (got[0] != item || time.Since(began) > 5*joinPatience) {
					t.Errorf("%d gave %v, %v after %v", item, got, err, time.Since(began))
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
	})
}

func TestASlowClusterIsNotAskedOnceForEachCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rounds atomic.Int64
		j := newJoiner(t.Context(), func(_ context.Context, items []int) ([]int, error) {
			rounds.Add(1)
			time.Sleep(10 * joinPatience)
			return items, nil
		})
		var callers sync.WaitGroup
		for item := range 1000 {
			callers.Go(func() {
				if got, err := j.do(t.Context(), item); err != nil || got[0] != item {
					t.Errorf("%d gave %v, %v", item, got, err)
				}
			})
			time.Sleep(time.Millisecond / 2)
		}
		if callers.Wait(); rounds.Load() > 200 {
			t.Errorf("1,000 callers took %d rounds", rounds.Load())
		}
		time.Sleep(time.Minute) // for the rounds that nobody waits for
	})
}
