package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// several returns a recipe of so many steps that run a script, and then write their outputs.
func several(count int, script string) harness.Recipe {
	recipe := harness.Recipe{Steps: harness.Steps{}, Outputs: harness.Names{}}
	for i := range count {
		name := fmt.Sprint("s", i)
		recipe.Steps[name], recipe.Outputs[name] = shell(script+"; echo "+name+" >out", nil), name+"^out"
	}
	return recipe
}

func awaitAtGate(t *testing.T, gate *harness.Gate, steps int) {
	t.Helper()
	harness.Await(t, fmt.Sprint(steps, " steps at the gate"), func() bool { return len(gate.Waiting()) == steps })
}

func TestANormalBuildPassesBatchStepsThatFillTheFarm(t *testing.T) {
	_, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=3")
	gate := harness.NewGate(t)
	batch := w.Detach(w.WriteRecipe("batch.json", several(3, gate.Command())), "--priority=batch")
	awaitAtGate(t, gate, 3)
	w.Build(w.WriteRecipe("normal.json", several(1, "true")))
	awaitAtGate(t, gate, 3)
	for range 3 {
		gate.Open()
	}
	w.Wait(batch)
	harness.Await(t, "five executions", func() bool { return w.Status().Executions == 5 })
}

func TestUrgentTakesAnAdminsCredential(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	w.Quarry("cluster", "add-user", "--dir", cluster.Dir, "ada").Expect(t, 0)
	file, ada := w.WriteRecipe("build.json", several(1, "true")), w.With(cluster.Dir+"/users/ada.json")
	ada.Quarry("build", file, "--priority=urgent").Expect(t, 77, "normal and batch")
	ada.Quarry("build", file, "--priority=high").Expect(t, 2, "urgent, normal or batch")
	ada.Build(file, "--priority=batch")
	w.Build(file, "--priority=urgent")
}

func TestSupersedingCancelsEarlierBuildsAndKeepsSharedSteps(t *testing.T) {
	_, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=3")
	gate := harness.NewGate(t)
	old := w.Detach(w.WriteRecipe("old.json", several(2, gate.Command())), "--supersede=pr")
	awaitAtGate(t, gate, 2)
	next := w.Detach(w.WriteRecipe("new.json", several(1, gate.Command())), "--supersede=pr")
	w.WaitFails("cancelled", old)
	awaitAtGate(t, gate, 1)
	gate.Open()
	w.Wait(next)
	harness.Await(t, "two executions", func() bool { return w.Status().Executions == 2 })
}
