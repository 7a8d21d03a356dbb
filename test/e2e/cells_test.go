package e2e_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func cellsOf(w *harness.Workspace) []int {
	cells := map[int]bool{}
	for _, node := range w.Status().Nodes {
		if node.Role == "builder" {
			cells[node.Cell] = true
		}
	}
	return slices.Sorted(maps.Keys(cells))
}

func TestStepsRunOnceWhileCellsChangeAndTheirSchedulersDie(t *testing.T) {
	c, w := onOwn(t, "--cells", "3", "--non-voters", "1", "--builders", "3", "--slots", "2", "--caches", "1")
	equal(t, "the cells", fmt.Sprint(cellsOf(w)), "[1 2 3]")
	equal(t, "the fourth scheduler", w.Status().Node("scheduler-4").State, "non-voting")
	gate, recipe := harness.NewGate(t), harness.Recipe{Steps: map[string]harness.Step{}, Outputs: map[string]string{}}
	for i := range 6 {
		name := fmt.Sprint("step", i)
		recipe.Steps[name], recipe.Outputs[name] = harness.Shell(gate.Then("echo "+name+" > out"), nil), name+"^out"
	}
	id := w.Detach(w.WriteRecipe("build.json", recipe))
	harness.Await(t, "every slot to be in use", func() bool { return len(gate.Waiting()) == 6 })

	w.Quarry("cluster", "cells", "2").Expect(t, 0)
	equal(t, "the cells", fmt.Sprint(cellsOf(w)), "[1 2]")
	leader := c.Leader(t)
	leader.Kill(t)
	w.Quarry("cluster", "cells", "3").Expect(t, 0)
	c.Role("scheduler")[3].Kill(t)
	gate.ReleaseAll()
	w.Wait(id)
	harness.Await(t, "the builders to be back", func() bool {
		return !slices.ContainsFunc(w.Status().Nodes, func(n harness.NodeStatus) bool { return n.Role == "builder" && !n.Up })
	})
	equal(t, "the executions", w.Status().Executions, 6)

	w.Quarry("cluster", "cells", "auto").Expect(t, 0)
	equal(t, "the cells", fmt.Sprint(cellsOf(w)), "[1]")
	w.Quarry("cluster", "cells", "65").Expect(t, 2, "from 1 to 64")
}
