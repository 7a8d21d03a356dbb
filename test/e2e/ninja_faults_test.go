package e2e_test

import (
	"encoding/json"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestNinjaBuildsHereWhenNoBuilderCan(t *testing.T) {
	_, w := onOwnForAMinute(t, small()...)
	w.Write("build.ninja", aroundAScript)
	w.Write("in", "text\n")
	var build harness.Build
	result := w.Quarry("ninja", "--json", "--platform", "deserted").Expect(t, 0, "no builder can run the steps")
	harness.Check(t, json.Unmarshal([]byte(result.Stdout), &build))
	equal(t, "the output", w.Read("late"), "text\n")
	w.Quarry("wait", build.ID).Expect(t, 0)
}

// startNinjaUpToItsLastEdge returns once the rounds have ended. listed returns the command's id and state.
func startNinjaUpToItsLastEdge(t *testing.T, w *harness.Workspace) (_ *harness.Process, listed func() harness.Build) {
	gate := harness.NewGate(t)
	const unlessTried = "grep -qs ^quarry-view /proc/1/cmdline || "
	w.Write("build.ninja", aroundAScript+"rule last\n  pool = console\n  command = "+unlessTried+gate.Command()+"; touch $out"+
		"\nbuild last: last late\n")
	w.Write("in", "text\n")
	command := w.Start("ninja", "--user", "ci")
	gate.AwaitArrival()
	t.Cleanup(gate.Open)
	return command, func() (build harness.Build) {
		var fields struct{ ID, State string }
		line := w.Quarry("builds", "--json", "--user", "ci", "-n", "1").Expect(t, 0).Stdout
		harness.Check(t, json.Unmarshal([]byte(line), &fields))
		return harness.Build{ID: fields.ID, State: fields.State}
	}
}

func TestAKilledNinjaCommandEndsAsABuild(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small()...).Workspace(t)
	command, listed := startNinjaUpToItsLastEdge(t, w)
	command.Signal(syscall.SIGKILL)
	harness.Await(t, "the build to end", func() bool { return listed().State != "accepted" })
	w.WaitFails("cancelled", listed().ID)
}

func TestANinjaCommandThatIsKilledWithItsMachineEndsAsABuild(t *testing.T) {
	testkit.KnownLimit(t, "ninja-killed-with-its-machine", "is still accepted")
	_, w := onOwnForAMinute(t, small()...)
	command, listed := startNinjaUpToItsLastEdge(t, w)
	killWithItsMachine(t, command)
	if time.Sleep(documentedWait); listed().State == "accepted" {
		t.Fatal("after a minute the build is still accepted")
	}
}

func TestTheNextNinjaCommandEndsOneThatWasKilledWithItsMachine(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small()...).Workspace(t)
	command, listed := startNinjaUpToItsLastEdge(t, w)
	id := listed().ID
	killWithItsMachine(t, command)
	w.Quarry("ninja", "late").Expect(t, 0)
	w.WaitFails("cancelled", id)
}

func killWithItsMachine(t *testing.T, command *harness.Process) {
	processes, err := procfs.AllProcs()
	harness.Check(t, err)
	for _, process := range processes {
		if stat, _ := process.Stat(); stat.PPID == command.PID() && stat.Session == process.PID { // it would tell
			harness.Check(t, syscall.Kill(process.PID, syscall.SIGKILL))
		}
	}
	command.Signal(syscall.SIGKILL)
}
