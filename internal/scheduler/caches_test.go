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

func TestALeaderProbesQuicklyWhileTheKernelRemembersAStall(t *testing.T) {
	const usual = 200 * time.Millisecond
	for name, test := range map[string]struct {
		roundTrip, took time.Duration
		answered        bool
		want            time.Duration
	}{
		"a sound link":       {2 * time.Millisecond, time.Millisecond / 2, true, usual},
		"a slow link":        {40 * time.Millisecond, 35 * time.Millisecond, true, usual},
		"a busy cache node":  {2 * time.Millisecond, 300 * time.Millisecond, true, usual},
		"a broken call":      {40 * time.Millisecond, time.Millisecond, false, usual},
		"a stall has passed": {40 * time.Millisecond, 3 * time.Millisecond, true, recoveryProbeInterval},
	} {
		if got := leadersPause(usual, test.roundTrip, test.took, test.answered); got != test.want {
			t.Errorf("%s: it pauses for %v, want %v", name, got, test.want)
		}
	}
}
