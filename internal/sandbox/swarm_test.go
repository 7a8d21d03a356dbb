package sandbox

import (
	"fmt"
	"runtime"
	"testing"
)

// A step that was lowered for its busy children would starve beside its neighbours.
func TestAStepHasItsPriorityAgainAfterItsSwarm(t *testing.T) {
	f := start(t, Config{})
	f.expect(f.spec("perl", "-e", fmt.Sprintf(`$first = getpriority 0, 0; @all = map { fork or do { 1 while 1 } } 1..%d;
		sleep 1; kill PIPE, @all; 1 while wait > 0; print getpriority(0, 0) - $first`, 9+2*runtime.NumCPU())), "0")
}
