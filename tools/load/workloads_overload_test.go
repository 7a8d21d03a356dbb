package main

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/load/standin"
)

func TestRecoveryLastsUntilNoBuildIsRefusedOrLate(t *testing.T) {
	due := func(second, added int, state string) *job {
		j := &job{due: time.Duration(second) * time.Second, givesUp: true}
		j.build.End, j.build.State = j.start.Add(time.Duration(added)*time.Second), state
		return j
	}
	jobs := []*job{due(5, 9, ""), due(11, 0, ""), due(13, 0, standin.Refused), due(15, 3, ""), due(20, 1, "")}
	for count, want := range map[int]time.Duration{2: 0, 3: 3 * time.Second, 5: 5 * time.Second} {
		if got := recovery(jobs[:count], 10*time.Second); got != want {
			t.Errorf("the first %d builds recovered after %v, not %v", count, got, want)
		}
	}
}
