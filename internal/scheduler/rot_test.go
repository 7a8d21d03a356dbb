package scheduler

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestRotIsAsOldAsEitherClockHasIt(t *testing.T) {
	const wrongBy = 2 * 365 * 24 * time.Hour
	noon := time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
	for _, skew := range []time.Duration{-wrongBy, 0, wrongBy} {
		rot := &wire.Rot{Age: time.Hour.Microseconds(), Since: noon.Add(-time.Hour).UnixMicro()}
		if dateRot(rot, noon.Add(skew)); rot.GetAge() != (time.Hour + max(skew, 0)).Microseconds() {
			t.Errorf("with a clock off by %v, its age is %d", skew, rot.GetAge())
		}
	}
}
