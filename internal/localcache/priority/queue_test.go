package priority

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A rig is a Queue of one turn, and the order in which its works ended.
type rig struct {
	*Queue
	ended chan string
}

func newRig() *rig { return &rig{NewQueue(1), make(chan string, 1000)} }

// start begins a work of so many milliseconds, and returns once it runs or waits.
func (r *rig) start(ctx context.Context, name string, milliseconds int) {
	go func() {
		turn := r.Take(ctx)
		defer turn.End()
		for ; milliseconds > 0 && turn.Yield(ctx) == nil; milliseconds-- {
			time.Sleep(time.Millisecond)
		}
		r.ended <- name
	}()
	synctest.Wait()
	time.Sleep(time.Microsecond)
}

func (r *rig) expect(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	for range want {
		got = append(got, <-r.ended)
	}
	if !slices.Equal(got, want) {
		t.Errorf("they ended in the order %v, want %v", got, want)
	}
}

func TestWorkGoesByNicenessAndThenByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, shared := newRig(), With(t.Context(), 4)
		r.start(With(t.Context(), Background), "background", 5)
		r.start(shared, "shared", 5)
		r.start(With(t.Context(), 15), "first", 5)
		r.start(With(t.Context(), 15), "second", 5)
		r.start(With(t.Context(), 2), "small", 5)
		r.start(t.Context(), "critical", 10)
		cancelled, cancel := context.WithCancel(With(t.Context(), 1))
		r.start(cancelled, "cancelled", 5)
		cancel()
		r.expect(t, "cancelled", "critical", "small", "shared", "first", "second", "background")
	})
}

func TestLongWorkStarvesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.start(t.Context(), "long", 9000)
		r.start(With(t.Context(), Background), "background", 30)
		r.start(With(t.Context(), 2), "small", 5)
		r.expect(t, "small", "background", "long")
	})
}

func TestWorkWaitsOnlyForATurnAndUrgentWorkNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, background := NewQueue(2), With(t.Context(), Background)
		take := func(ctx context.Context, what string, want time.Duration) *Turn {
			t.Helper()
			start, turn := time.Now(), q.Take(ctx)
			if turn.Yield(ctx) != nil || time.Since(start) != want {
				t.Errorf("%s: waited %v, want %v", what, time.Since(start), want)
			}
			return turn
		}
		time.AfterFunc(time.Second, take(background, "on an idle builder", 0).End)
		defer take(background, "for the last turn", 0).End()
		take(t.Context(), "an urgent step on a busy builder", 0).End()
		take(With(t.Context(), 1), "another step", time.Second).End()
	})
}

func TestBackgroundWorkWaitsNoLongerThanItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		r.start(t.Context(), "long", 9000)
		start := time.Now()
		r.Take(With(t.Context(), Background)).End()
		if waited, want := time.Since(start), Background*patience; waited < want || waited > want+2*quantum {
			t.Errorf("waited %v, want %v", waited, want)
		}
		r.expect(t, "long")
	})
}
