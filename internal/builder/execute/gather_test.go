package execute

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestOnlyShortUnhurriedStepsWaitToStore(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		unhurried     bool
		ran, at, want time.Duration
	}{
		{true, 30 * ms, 1 * ms, 49 * ms}, {true, 30 * ms, 149 * ms, 1 * ms},
		{false, 30 * ms, 1 * ms, 0}, {true, 2 * ms, 1 * ms, 0}, {true, time.Second, 1 * ms, 0},
	} {
		if got := untilStoring(&step.Task{Unhurried: c.unhurried}, c.ran, time.Unix(1e9, int64(c.at))); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
