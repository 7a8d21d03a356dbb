package failover

import (
	"testing"
	"time"
)

// Loopback loses no packets, so the readings are made up.
func TestAnAnswerLeavesOnlyALinkThatADetourMayAvoid(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		flow
		direct, detour time.Duration
		leaves         bool
	}{
		"a policer":                   {flow{lossy: true, roundTrip: ms}, ms, ms, true},
		"a short queue":               {flow{lossy: true, roundTrip: 190 * ms}, 190 * ms, ms, true},
		"a long queue":                {flow{roundTrip: 1400 * ms}, 1400 * ms, ms, true},
		"a long queue that both have": {flow{lossy: true, roundTrip: 1400 * ms}, 1400 * ms, 1000 * ms, false},
		"one that has just drained":   {flow{lossy: true, roundTrip: 1400 * ms}, ms, ms, false},
		"a buffering proxy":           {flow{roundTrip: ms}, ms, ms, false},
	} {
		if got := c.mayGain(c.direct, c.detour); got != c.leaves {
			t.Errorf("%s: leaves is %v", name, got)
		}
	}
}
