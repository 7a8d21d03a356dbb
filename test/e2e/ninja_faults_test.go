package e2e_test

import (
	"encoding/json"
	"syscall"
	"testing"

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

func TestAKilledNinjaCommandEndsAsABuild(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small()...).Workspace(t)
	gate := harness.NewGate(t)
	w.Write("build.ninja", aroundAScript+"rule last\n  pool = console\n  command = "+gate.Then("touch $out")+
		"\nbuild last: last late\n")
	w.Write("in", "text\n")
	command := w.Start("ninja", "--user", "ci")
	gate.AwaitArrival()
	command.Signal(syscall.SIGKILL)
	defer gate.Open()
	var build struct{ ID, State string }
	harness.Await(t, "the build to end", func() bool {
		line := w.Quarry("builds", "--json", "--user", "ci", "-n", "1").Expect(t, 0).Stdout
		harness.Check(t, json.Unmarshal([]byte(line), &build))
		return build.State != "accepted"
	})
	w.WaitFails("cancelled", build.ID)
}
