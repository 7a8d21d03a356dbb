package gateway

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestNoPhaseOfARunHasAFalseOrNegativeLength(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(1e9+seconds, 0) }
	took := &wire.Timing{Stage: 1e6, Run: 3e6, Seal: 1e6, Store: 1e6}
	for name, test := range map[string]struct{ got, want runTimes }{
		"after a wait":      {timesOfRun(at(0), at(10), took), runTimes{at(0), at(4), at(5), at(8), at(10)}},
		"begun for another": {timesOfRun(at(7), at(10), took), runTimes{at(4), at(4), at(5), at(8), at(10)}},
		"unheard of":        {timesOfRun(at(0), at(10), nil), runTimes{at(10), at(10), at(10), at(10), at(10)}},
		"a hit": {
			timesOfEntry(&step.Entry{Started: at(1), Recorded: at(4)}), runTimes{at(1), at(1), at(1), at(4), at(4)},
		},
		"a builder whose clock is ahead": {
			timesOfEntry(&step.Entry{Started: at(9), Recorded: at(4)}), runTimes{at(9), at(9), at(9), at(9), at(9)},
		},
	} {
		if test.got != test.want {
			t.Errorf("%s: %v", name, test.got)
		}
	}
}
