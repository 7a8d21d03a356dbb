package sandbox

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

func TestAStepWithASwarmOfBusyProcessesGivesWayToItsBuilder(t *testing.T) {
	if niceness() == mostNiceness {
		t.Skip("nothing can be lower than this process")
	}
	f := start(t, Config{})
	size := fmt.Sprint(max(24, 3*runtime.NumCPU()))
	spec := f.shell(`perl -e '$first = getpriority 0, 0; fork or do { 1 while 1 } for 1..` + size + `;
		1 until $first < getpriority 0, 0'`)
	spec.Timeout = time.Minute
	f.expect(spec, "")
}
