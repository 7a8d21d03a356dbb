package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// finishThrough lets every run pass the gates, until the build has ended.
func finishThrough(t *testing.T, w *harness.Workspace, id string, gates ...*harness.Gate) {
	t.Helper()
	waiting := w.Start("wait", id)
	harness.Await(t, "the build's end", func() bool {
		for _, gate := range gates {
			for _, pid := range gate.Waiting() {
				_ = harness.ReleaseOtherwise(pid) // it may just have ended
			}
		}
		return waiting.Exited()
	})
}

// signalled makes a step's output the status with which its wait ended, so one rerun can differ and any further one agree.
func signalled(gate *harness.Gate) string {
	return strings.Replace(gate.Command(), "|| true", "|| echo $? >out", 1)
}

func TestACheckKeepsItsDifferenceAcrossAFailover(t *testing.T) {
	for name, leaderSeesIt := range map[string]bool{"recorded before": true, "reported after": false} {
		t.Run(name, func(t *testing.T) {
			c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=2")
			flaky, slow := harness.NewGate(t), harness.NewGate(t)
			file := w.WriteRecipe("build.json", recipe{
				Steps: steps{
					"flaky": shell(signalled(flaky), nil),
					"slow":  shell(slow.Then("touch out"), nil),
				},
				Outputs: names{"flaky": "flaky^out", "slow": "slow^out"},
			})
			first := w.Detach(file)
			finishThrough(t, w, first, flaky, slow)
			w.Wait(first)

			id, leader := w.Detach("--check", "--keep-going", file), c.Leader(t)
			rerun := flaky.AwaitArrival()
			if slow.AwaitArrival(); !leaderSeesIt {
				leader.Kill(t)
			}
			harness.Check(t, harness.Release(rerun))
			if harness.AwaitDeath(t, rerun); leaderSeesIt {
				harness.Await(t, "the conflict", func() bool { return w.JSON(0, "conflicts").Stdout != "" })
				leader.Kill(t)
			}
			leader.Restart(t)
			finishThrough(t, w, id, flaky, slow)
			equal(t, "the step", w.WaitFails("nondeterministic", id).Failure.Step, "flaky")
		})
	}
}

func TestACheckThatJoinsARerunKeepsItsDifferenceAcrossAFailover(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=2")
	before, flaky, later := harness.NewGate(t), harness.NewGate(t), harness.NewGate(t)
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"before": shell(before.Then("touch out"), nil), "flaky": shell(signalled(flaky), inputs{"in": "before^out"})},
		Outputs: names{"out": "flaky^out"},
	})
	first := w.Detach(file)
	finishThrough(t, w, first, before, flaky)
	w.Wait(first)

	w.Detach("--check", file)
	before.Open()
	rerun := flaky.AwaitArrival()
	joiner := w.Detach("--check", file)
	before.Open()
	harness.Await(t, "the second check to join", func() bool { return awaitReason(t, w, joiner, "step").Step == "flaky" })
	w.Detach(w.WriteRecipe("later.json", only(shell(later.Then("touch out"), nil))))
	later.AwaitArrival() // so the builder has heard all that came before
	leader := c.Leader(t)
	leader.Kill(t)
	harness.Check(t, harness.Release(rerun))
	harness.AwaitDeath(t, rerun)
	leader.Restart(t)
	harness.Await(t, "the conflict, before either check asks again", func() bool { return w.JSON(0, "conflicts").Stdout != "" })
	finishThrough(t, w, joiner, before, flaky)
	contains(t, "the message", w.WaitFails("nondeterministic", joiner).Failure.Message, `output "out" is sha256:`)
}

func TestACheckShowsWhatItReranBeforeAFailover(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1")
	gate := harness.NewGate(t)
	first := shell("touch out", nil)
	w.Build(w.WriteRecipe("first.json", only(first)))
	id := w.Detach("--check", w.WriteRecipe("build.json", recipe{
		Steps:   steps{"first": first, "then": shell(gate.Then("touch out"), inputs{"in": "first^out"})},
		Outputs: names{"out": "then^out"},
	}))
	gate.AwaitArrival()
	leader := c.Leader(t)
	leader.Kill(t)
	c.Role("builder")[0].Kill(t)
	leader.Restart(t)
	w.Cancel(id)
	if how := w.Steps(id)[0].How; how != "ran" {
		t.Fatalf("the rerun step is listed as %q", how)
	}
}
