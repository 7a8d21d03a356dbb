package e2e_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestADrainThatStillWaitsUndoesNoLaterUndrain(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "waiting-drain-undoes-undrain", "after undrain the builder is")
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=2")
	w, gate := cluster.Workspace(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then(": >out"), nil))))
	builder := cluster.BuilderOf(t, gate.AwaitArrival()).Name
	state := func() string { return w.Status().Node(builder).State }
	drain := w.Start("cluster", "drain", builder)
	harness.Await(t, "the builder to drain", func() bool { return state() == "draining" })
	w.Quarry("cluster", "undrain", builder).Expect(t, 0)
	gate.Open()
	w.Wait(id)
	if drain.Wait(); state() != "" {
		t.Errorf("after undrain the builder is %s", state())
	}
}

func TestARerunThatFailsHasAnEventBeforeItsBuildEnds(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "failed-rerun-has-no-event", "has no event, though a later step has")
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=3", "--retention=5s")
	w := cluster.Workspace(t)
	gate, later, long := harness.NewGate(t), harness.NewGate(t), harness.NewGate(t)
	maker := shell("if "+gate.Choice()+"; then echo made >out; else echo broken; false; fi", nil)
	first := w.Detach(w.WriteRecipe("build.json", only(maker)))
	gate.Open()
	w.Wait(first)
	w.OutlastRetention()
	restartSchedulers(t, cluster, map[string]any{"retention": "1h"})

	w.Start("build", "--keep-going", "--events=events", w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"only": maker, "later": shell(later.Then(": >out"), nil), "long": shell(long.Command(), nil),
		},
		Outputs: names{"a": "only^out", "b": "later^out", "c": "long^out"},
	}))
	hasEnded := func(name string) bool {
		events, _ := os.ReadFile(w.Path("events")) // it may not be there yet
		return regexp.MustCompile(`"step_ended".*"name":"` + name + `"`).Match(events)
	}
	rerun := gate.AwaitArrival()
	later.AwaitArrival()
	long.AwaitArrival()
	harness.Check(t, harness.ReleaseOtherwise(rerun))
	harness.AwaitDeath(t, rerun)
	id := harness.DecodeLines[harness.Build](t, w.JSON(0, "builds", "--state=accepted"))[0].ID
	harness.Await(t, "the rerun to leave its builder", func() bool {
		return harness.Decode[struct {
			Running int `json:"on_builders"`
		}](t, w.JSON(0, "why", id)).Running == 2
	})
	later.Open()
	harness.Await(t, "the later step's event", func() bool { return hasEnded("later") })
	if !hasEnded("only") {
		t.Error("the rerun's failure has no event, though a later step has")
	}
}
