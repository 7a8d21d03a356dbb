package failover

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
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
	} {
		if got := c.mayGain(c.direct, c.detour); got != c.leaves {
			t.Errorf("%s: leaves is %v", name, got)
		}
	}
}

func TestAnAnswerLeavesAProxyThatOnlyTheLeaderIsBehind(t *testing.T) {
	testkit.KnownBug(t, "slow-way-kept", "the answer stays")
	if f := (flow{roundTrip: time.Millisecond}); !f.mayGain(time.Millisecond, time.Millisecond) {
		t.Error("the answer stays, since such a proxy shows neither loss nor a queue")
	}
}
