package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyAnImpairedOutlierIsEjected(t *testing.T) {
	for name, c := range map[string]struct {
		impaired, ejected int // of three
		cutOff, cacheDown bool
	}{
		"one is slow":       {impaired: 1, ejected: 1},
		"most are slow":     {impaired: 2},
		"most are cut off":  {impaired: 2, cutOff: true, ejected: 2},
		"all are cut off":   {impaired: 3, cutOff: true},
		"the cache is down": {impaired: 1, cutOff: true, cacheDown: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			builders := []*builder{f.addBuilder("a", 1), f.addBuilder("b", 1), f.addBuilder("c", 1)}
			f.submit("early", "u", wants("1", "2", "3")...)
			f.Fleet.SetCacheDown(c.cacheDown)
			for _, b := range builders[:c.impaired] {
				b.state.Impairment, b.state.CutOff = "trouble", c.cutOff
			}
			f.pass(time.Second)
			for i, b := range builders {
				if recalled := len(b.recalled) > 0; recalled != (i < c.ejected) {
					t.Errorf("%s: recalled %v", b.name, b.recalled)
				}
				f.succeed(b)
			}
			f.submit("late", "u", wants("4", "5", "6")...)
			if got, want := len(f.started), 6-c.ejected; got != want {
				t.Errorf("started %q, want %d", f.started, want)
			}
			for _, b := range builders {
				b.state.Impairment, b.state.CutOff = "", false
			}
			if f.pass(tick); len(f.started) != 6 {
				t.Errorf("after all had recovered, started %q", f.started)
			}
		})
	}
}

// Builders that are slow in quick turns are overloaded, and none is an outlier.
func TestAStepThatSlowsEachBuilderIsLeftToFinish(t *testing.T) {
	for lull, starts := range map[time.Duration][]string{15 * time.Second: {"s", "s", "s", "s"}, 0: {"s", "s"}} {
		f := newFarm(t)
		slow, other := f.addBuilder("a", 1), f.addBuilder("b", 1)
		f.submit("build", "u", wants("s")...)
		if len(slow.running) == 0 {
			slow, other = other, slow
		}
		for range 10 {
			slow.state.Impairment, other.state.Impairment, slow.recalled = "slow", "", nil
			if f.pass(time.Second); len(slow.recalled) > 0 {
				f.send(slow, fault(f.take(slow), wire.Fault_CAUSE_ABORTED))
				slow.state.Impairment, slow, other = "", other, slow
				f.pass(lull)
			}
		}
		f.wantStarted(starts...)
	}
}

func TestAStepIsTakenFromAFullUplinkOnceAnotherIsMeasuredToBeQuicker(t *testing.T) {
	const traffic = 1 << 20
	for name, c := range map[string]struct {
		ran, wait time.Duration
		otherRate int // 0 for one that never answers
		taken     bool
	}{
		"a short step":      {time.Second, 0, 100 * traffic, true},
		"a long step":       {20 * time.Second, 20 * time.Second, 100 * traffic, true},
		"equal links":       {time.Second, time.Minute, traffic, false},
		"a little quicker":  {time.Second, time.Minute, 2 * traffic, false},
		"merely looks well": {time.Second, time.Minute, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			slow := f.addBuilder("slow", 1)
			f.submit("build", "u", wants("s")...)
			other := f.addBuilder("other", 1)
			pass := func(duration time.Duration) {
				for range duration / tick {
					if f.pass(tick); other.measure == 0 {
						continue
					}
					if other.sent += c.otherRate / int(time.Second/tick); other.sent >= other.measure {
						f.Receive(other.connection, &wire.BuilderMessage{State: other.state, Padding: make([]byte, other.measure)})
						other.measure, other.sent = 0, 0
					}
				}
			}
			pass(c.ran)
			f.Receive(slow.connection, &wire.BuilderMessage{State: slow.state, Storing: []*wire.LeaseName{slow.running[0].GetName()}})
			slow.state.Impairment, slow.state.SlowUploads, slow.state.Traffic = "slow", true, traffic
			pass(c.wait / 2)
			f.wantStarted("s")
			if pass(c.wait/2 + time.Second); c.taken {
				f.wantStarted("s", "s")
			} else if f.wantStarted("s"); len(slow.recalled) > 0 {
				t.Error("the step was recalled")
			}
		})
	}
}

func TestRotQuarantinesTheBuildersEntriesOnce(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	for range 2 {
		f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Rot: &wire.Rot{Key: "k", Age: 7}})
		f.flush()
	}
	if len(f.results) != 1 || f.results[0].GetQuarantined().GetBuilder() != "b" || f.results[0].GetQuarantined().GetSince() != -7 {
		t.Errorf("proposed %v", f.results)
	}
}
