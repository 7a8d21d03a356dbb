package e2e_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/test/harness"
)

// likeTheMachines are ways in which a step fails by itself, and looks as if the machine were to blame. Each has a part
// of its failure's message.
var likeTheMachines = map[string]string{
	"kill -9 $$":                        "signal 9",
	"sh -c 'kill -9 $$'; true":          "code 137",
	"timeout -s KILL 0.1 sleep 9":       "the step",
	"cp /etc/passwd /dev/full":          "No space left",
	"echo 'sh: 1: Cannot fork'; exit 2": "Cannot fork",
}

func expectRunsOfOwnFailures(t *testing.T, w *harness.Workspace, each int) {
	w.BuildFails("step_failed", w.WriteRecipe("plain.json", only(shell("exit 1", nil))))
	for script, message := range likeTheMachines {
		build := w.BuildFails("step_failed", w.WriteRecipe("build.json", only(shell(script, nil))))
		contains(t, script, build.Failure.Message, message)
		equal(t, "the attempts of "+script, max(w.Steps(build.ID)[0].Attempts, 1), each)
	}
	want := 1 + each*len(likeTheMachines)
	harness.Await(t, fmt.Sprint(want, " runs"), func() bool { return w.Status().Executions == want })
}

func TestAGuardedBuilderRunsAStepThatFailsByItselfOnce(t *testing.T) {
	if err := sandbox.CanGuard(); err != nil {
		t.Skip(err)
	}
	_, w := alone(t)
	expectRunsOfOwnFailures(t, w, 1)
}

func TestAnUnguardedBuilderShowsTheRunsThatItRepeats(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	restartUnshared(t, cluster, ":", "sh")
	cluster.AwaitSynced(t)
	expectRunsOfOwnFailures(t, w, 3)

	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	pid := gate.AwaitArrival()
	signalBelow(t, cluster.BuilderOf(t, pid).PID, 3, syscall.SIGKILL)
	harness.AwaitDeath(t, pid)
	finish(t, w, gate, id)
	for _, line := range w.Steps(id) {
		equal(t, "attempts", line.Attempts, 2)
		equal(t, "flaky", line.Flaky, true)
		harness.Await(t, "the step among the flaky", func() bool {
			return strings.Contains(w.JSON(0, "flaky").Stdout, fmt.Sprintf("%q", line.Name))
		})
	}
}
