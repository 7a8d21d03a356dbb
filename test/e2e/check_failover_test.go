package e2e_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// The step's output is the signal that ended its wait, so one rerun differs and any further one agrees.
func TestACheckKeepsItsDifferenceAcrossAFailover(t *testing.T) {
	for name, leaderSeesIt := range map[string]bool{"recorded before": true, "reported after": false} {
		t.Run(name, func(t *testing.T) {
			c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=2")
			flaky, slow := harness.NewGate(t), harness.NewGate(t)
			file := w.WriteRecipe("build.json", recipe{
				Steps: steps{
					"flaky": shell(strings.Replace(flaky.Command(), "|| true", "|| echo $? >out", 1), nil),
					"slow":  shell(slow.Then("touch out"), nil),
				},
				Outputs: names{"flaky": "flaky^out", "slow": "slow^out"},
			})
			finish := func(id string) {
				waiting := w.Start("wait", id)
				harness.Await(t, "the build's end", func() bool {
					for _, pid := range append(flaky.Waiting(), slow.Waiting()...) {
						_ = syscall.Kill(pid, syscall.SIGTERM) // it may just have ended
					}
					return waiting.Exited()
				})
			}
			first := w.Detach(file)
			finish(first)
			w.Wait(first)

			id, leader := w.Detach("--check", "--keep-going", file), c.Leader(t)
			rerun := flaky.AwaitArrival()
			if slow.AwaitArrival(); !leaderSeesIt {
				leader.Kill(t)
			}
			harness.Check(t, syscall.Kill(rerun, syscall.SIGKILL))
			if harness.AwaitDeath(t, rerun); leaderSeesIt {
				harness.Await(t, "the conflict", func() bool { return w.JSON(0, "conflicts").Stdout != "" })
				leader.Kill(t)
			}
			leader.Restart(t)
			finish(id)
			equal(t, "the step", w.WaitFails("nondeterministic", id).Failure.Step, "flaky")
		})
	}
}
