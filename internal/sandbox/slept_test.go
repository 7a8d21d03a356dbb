package sandbox

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A step such as "timeout 0.5 cat input || fallback" sleeps for half a second, however long its builder is paused.
func TestAWaitThatAStepCutShortStillVoidsItsRun(t *testing.T) {
	pause := []waits.Span{{From: time.Second, To: 7 * time.Second}}
	for slept, wantVoid := range map[time.Duration]bool{
		0: false, 50 * time.Millisecond: false, 250 * time.Millisecond: true, 990 * time.Millisecond: true,
	} {
		for _, suspected := range [][2][]waits.Span{{pause, nil}, {nil, pause}} {
			var all waits.Tally
			forFiles, forBuilder := boundedBy(slept, suspected[0], suspected[1])
			all.Add(slices.Concat(forFiles, forBuilder)...)
			if void := all.Delay() >= waits.Limit; void != wantVoid {
				t.Errorf("after sleeps of %v and the waits %v, void is %t", slept, suspected, void)
			}
		}
	}
}
