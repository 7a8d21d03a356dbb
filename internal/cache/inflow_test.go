package cache

import (
	"testing"
	"time"
)

func TestAReadStaysOnlyWithANodeThatIsAboutAsQuickAsItsStandIns(t *testing.T) {
	now := time.Now()
	measured := func(rate float64, roundTrip, age time.Duration) *pace {
		return &pace{inflow: inflow{sampled: now.Add(-age), span: 2 * leastSpan, gauge: gauge{rate: rate, roundTrip: roundTrip, longest: minTick}}}
	}
	for name, c := range map[string]struct {
		rival *pace
		stays bool
	}{
		"as quick":                  {measured(110e3, time.Millisecond, 0), true},
		"five times as quick":       {measured(500e3, time.Millisecond, 0), false},
		"that, behind a long queue": {measured(500e3, 2*time.Second, 0), false},
		"as quick two minutes ago":  {measured(100e3, time.Millisecond, 2*time.Minute), false},
	} {
		f := &flight{node: &node{}, read: true, start: now, pace: measured(100e3, time.Millisecond, 0), rivals: []*pace{c.rival, c.rival}}
		if got := f.keepsUp(now); got != c.stays {
			t.Errorf("with stand-ins that are %s, stays is %v", name, got)
		}
	}
}
