package sandbox

import (
	"testing"
	"time"
)

func TestAStepWithASwarmOfBusyProcessesGivesWayToItsBuilder(t *testing.T) {
	if niceness() == mostNiceness {
		t.Skip("nothing can be lower than this process")
	}
	f := start(t, Config{})
	spec := f.shell(`perl -e '$first = getpriority 0, 0; fork or last for 1..24;
		1 until $first < getpriority 0, 0; 1 while wait > 0'`)
	spec.Timeout = time.Minute
	f.expect(spec, "")
}
