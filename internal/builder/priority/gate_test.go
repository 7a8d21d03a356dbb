package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBackgroundWorkGivesWayButIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		step, background := With(t.Context(), Bulk), With(t.Context(), Background)
		expect := func(what string, want time.Duration, yield func() error) {
			t.Helper()
			if start := time.Now(); yield() != nil || time.Since(start) != want {
				t.Errorf("%s: waited %v, want %v", what, time.Since(start), want)
			}
		}
		yield := func() error { return g.Yield(background) }
		expect("on an idle builder", 0, yield)
		for range processors {
			time.AfterFunc(time.Second, g.Busy(step))
		}
		expect("a step", 0, func() error { return g.Yield(step) })
		expect("on a busy one", maxPause, yield)
		expect("in its turn", 0, yield)
		time.Sleep(turn)
		done := g.Hurry(step)
		expect("while a step waits for it", 0, yield)
		done()
		time.Sleep(3 * turn)
		expect("afterwards", maxPause-3*turn, yield)
		for range processors {
			time.AfterFunc(turn, g.Busy(t.Context()))
		}
		expect("a critical step", 0, func() error { return g.Yield(t.Context()) })
		expect("another step beside it", turn, func() error { return g.Yield(step) })
	})
}
