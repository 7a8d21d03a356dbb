package execute

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestOnlyBriefGeneratorsOfLargeTreesStandInLine(t *testing.T) {
	for _, c := range []struct {
		usual        time.Duration
		entries      int64
		recipe, want bool
	}{
		{100 * time.Millisecond, 40_000, true, true},
		{5 * time.Second, 40_000, true, false},
		{0, 40_000, true, false},
		{100 * time.Millisecond, 100, true, false},
		{100 * time.Millisecond, 40_000, false, false},
	} {
		command, inputs := &step.Command{Outputs: []step.Output{{Recipe: c.recipe}}}, new(trees.Tree)
		if inputs.Weight = c.entries; isBriefGenerator(&step.Task{Usual: c.usual}, command, inputs) != c.want {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}

func TestNoWaitInLineLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, busy := newLine(1), true
		isBusy := func() bool { return busy }
		enter := func(ctx context.Context, when string, want time.Duration) func() {
			start := time.Now()
			leave := l.enter(ctx, isBusy)
			if took := time.Since(start); took != want {
				t.Errorf("%s, the wait took %v, not %v", when, took, want)
			}
			return leave
		}
		time.AfterFunc(time.Second, enter(t.Context(), "alone", 0))
		overstayer := enter(t.Context(), "behind one that leaves", time.Second)
		enter(t.Context(), "behind one that stays", longestPlace)
		overstayer() // has no place left to free
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		enter(ctx, "cancelled", time.Second)()
		busy = false
		enter(t.Context(), "on a calm machine", 0)()
		busy = true
		for range 10 {
			go l.enter(t.Context(), isBusy)
		}
		synctest.Wait()
		enter(t.Context(), "behind many that stay", longestLineWait)
	})
}

func TestTheLineMovesOnceTheMachineIsCalm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, calm := newLine(1), time.Now().Add(200*time.Millisecond)
		isBusy := func() bool { return time.Now().Before(calm) }
		l.enter(t.Context(), isBusy) // and sleeps
		passed := make(chan time.Duration)
		for range 2 {
			go func() {
				l.enter(t.Context(), isBusy)
				passed <- time.Since(calm)
			}()
		}
		if first, second := <-passed, <-passed; first < 0 || second == first || second > 100*time.Millisecond {
			t.Errorf("they went on %v and %v after the burst, and not soon and one by one", first, second)
		}
	})
}
