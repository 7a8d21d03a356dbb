package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestReadingItsLimitsDoesNotMakeAKillTheStepsOwn(t *testing.T) {
	needConnector(t)
	r := withoutFuse.newRig(t, 1<<30)
	for range 5 { // a run may be void for another reason
		if r.killed(t, "ulimit -t >/dev/null; ulimit -t unlimited; ", 100) == "first\n" {
			t.Fatal("a result without its last line was taken")
		}
	}
}

func TestAWriteBelowADeepInputDirectoryTakesOneRun(t *testing.T) {
	testkit.KnownBug(t, "silent-cross-device", "it ran more than once")
	r, runs := guarded.newRig(t, 1<<30), 0
	r.starting = func() { runs++ }
	r.output(shell(": >"+deepDirectory+"/new; : >out", "out"), r.mounts(overlaid(thresholdInputs()))...)
	if runs > 1 {
		t.Error("it ran more than once")
	}
}
