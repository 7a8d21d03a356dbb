package execute

import "testing"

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
	r, runs := guarded.newRig(t, 1<<30), 0
	r.starting = func() { runs++ }
	r.output(shell(": >"+deepDirectory+"/new; : >out", "out"), r.mounts(overlaid(thresholdInputs()))...)
	if runs > 1 {
		t.Error("it ran more than once")
	}
}

func TestADeepInputDirectoryCanBeMovedAfterAWriteAndAfterItsParent(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	below := deepDirectory[len("d"):]
	command := shell(": >"+deepDirectory+`/new; perl -e 'mkdir "out"; rename "d", "out/e";
		rename "out/e`+below+`", "out/moved"'`, "out")
	if r.output(command, r.mounts(overlaid(thresholdInputs()))...) != r.output(command, r.mounts(thresholdInputs())...) {
		t.Error("large inputs gave another result than small ones")
	}
}
