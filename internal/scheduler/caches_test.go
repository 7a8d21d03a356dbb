package scheduler

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
)

func TestAFollowerSpacesItsProbesOnlyWhileItsLinkIsFull(t *testing.T) {
	const usual = 200 * time.Millisecond
	for name, test := range map[string]struct {
		roundTrip, took time.Duration
		answered        bool
		want            time.Duration
	}{
		"a sound link":       {time.Millisecond, time.Millisecond, true, usual},
		"a long link":        {100 * time.Millisecond, 100 * time.Millisecond, true, usual},
		"a busy cache node":  {time.Millisecond, leader.ProbeTimeout, false, usual},
		"a full link":        {450 * time.Millisecond, time.Second / 2, true, 3600 * time.Millisecond},
		"an overfull link":   {3 * time.Second, leader.ProbeTimeout, false, longestProbeInterval},
		"a broken call":      {time.Second, time.Millisecond, false, longestProbeInterval},
		"the link recovered": {time.Second, time.Millisecond, true, recoveryProbeInterval},
	} {
		if got := followersPause(usual, test.roundTrip, test.took, test.answered); got != test.want {
			t.Errorf("%s: it pauses for %v, want %v", name, got, test.want)
		}
	}
}
