package sandbox

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// swarm returns a step that starts many busy children, and then goes on in Perl.
func (f fixture) swarm(rest string) Spec {
	if niceness() == mostNiceness {
		f.t.Skip("nothing can be lower than this process")
	}
	spec := f.spec("perl", "-e", fmt.Sprintf(`$first = getpriority 0, 0; sub lowered { $first < getpriority 0, 0 }
		@all = map { fork or do { 1 while 1 } } 1..%d; %s`, max(24, 3*runtime.NumCPU()), rest))
	spec.Timeout = time.Minute
	return spec
}

func TestAStepWithASwarmOfBusyProcessesGivesWayToItsBuilder(t *testing.T) {
	f := start(t, Config{})
	spec := f.swarm("1 until lowered")
	spec.WasHeldUp = true
	f.expect(spec, "")
}

func TestAStepHasItsPriorityAgainAfterItsSwarm(t *testing.T) {
	f, during := start(t, Config{}), "sleep 1"
	if guarded && holdsCapability(unix.CAP_SYS_NICE) {
		during = "1 until lowered"
	}
	f.expect(f.swarm(during+"; kill PIPE, @all; 1 while wait > 0; 1 while lowered"), "")
}
