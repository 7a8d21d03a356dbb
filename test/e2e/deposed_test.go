package e2e_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestALeaderThatWakesBehindACutTellsNothingOldOfABuild(t *testing.T) {
	t.Parallel()
	c, network := harness.UpOnNetwork(t, "--builders=1")
	w, gate := c.Workspace(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", suite(steps{
		"first":  harness.Shell(gate.Then("echo > out"), nil),
		"second": harness.Shell("echo printed; echo > out", harness.Inputs{"in": "first^out"}),
	})))
	gate.AwaitArrival()
	old := c.Leader(t)
	others := slices.DeleteFunc(c.Names("scheduler"), func(name string) bool { return name == old.Name })
	old.Signal(t, syscall.SIGSTOP)
	network.Cut(old.Name, slices.Concat(others, c.Names("builder"))...)
	waiting := w.Start("wait", id)
	harness.Await(t, "the build to end under a successor", func() bool {
		for _, pid := range gate.Waiting() {
			_ = harness.Release(pid) // it may have gone already
		}
		return waiting.Exited()
	})
	waiting.Wait().Expect(t, 0)

	network.Cut(harness.Client, others...)
	questions := map[*harness.Process]string{
		w.Start("logs", id, "second"): "printed",
		w.Start("builds"):             "succeeded",
		w.Start("why", id):            "succeeded",
	}
	time.Sleep(time.Second) // so that they are at its door when it wakes
	old.Signal(t, syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	network.Heal()
	for question, want := range questions {
		if answer := question.Wait(); answer.Code != 0 || !strings.Contains(answer.Stdout, want) {
			t.Errorf("want %q, got %+v", want, answer)
		}
	}
}
