package cache

import (
	"testing"
	"time"
)

var moment = time.Unix(1e9, 0)

func measured(rate float64, roundTrip, age time.Duration) *pace {
	return &pace{inflow: inflow{sampled: moment.Add(-age), span: 2 * leastSpan, gauge: gauge{rate: rate, roundTrip: roundTrip, longest: minTick}}}
}

// staysBeside reports whether a read of 100 kB/s does without two stand-ins like that.
func staysBeside(rival *pace) bool {
	f := &flight{node: &node{}, carries: true, start: moment, pace: measured(100e3, time.Millisecond, 0), rivals: []*pace{rival, rival}}
	return f.keepsUp(moment)
}

func TestAReadStaysOnlyWithANodeThatIsAboutAsQuickAsItsStandIns(t *testing.T) {
	for name, c := range map[string]struct {
		rival *pace
		stays bool
	}{
		"as quick":                  {measured(110e3, time.Millisecond, 0), true},
		"five times as quick":       {measured(500e3, time.Millisecond, 0), false},
		"that, behind a long queue": {measured(500e3, 2*time.Second, 0), false},
		"a third as quick, lately":  {measured(33e3, time.Millisecond, 30*time.Second), true},
		"as quick two minutes ago":  {measured(100e3, time.Millisecond, 2*time.Minute), false},
	} {
		if got := staysBeside(c.rival); got != c.stays {
			t.Errorf("with stand-ins that are %s, stays is %v", name, got)
		}
	}
}

func TestAReadSoonAsksAgainWhetherOtherNodesHaveRecovered(t *testing.T) {
	if staysBeside(measured(100e3, time.Millisecond, 30*time.Second)) {
		t.Error("the read stays, by rates that are half a minute old")
	}
}
