package scheduler

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
)

func TestAFollowerSpacesItsProbesOnlyWhileItsLinkIsFull(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, took time.Duration
		answered        bool
		want            time.Duration
	}{
		"a sound link":       {time.Millisecond, time.Millisecond, true, 0},
		"a busy cache node":  {time.Millisecond, leader.ProbeTimeout, false, 0},
		"a full link":        {time.Second / 2, time.Second / 2, true, 4 * time.Second},
		"an overfull link":   {3 * time.Second, leader.ProbeTimeout, false, longestProbeInterval},
		"a broken call":      {time.Second, time.Millisecond, false, 8 * time.Second},
		"the link recovered": {time.Second, time.Millisecond, true, 0},
	} {
		if got := followersPause(test.roundTrip, test.took, test.answered); got != test.want {
			t.Errorf("%s: it pauses for %v, want %v", name, got, test.want)
		}
	}
}
