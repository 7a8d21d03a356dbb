package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestStepsKeepWithinTheirBuildersMemory(t *testing.T) {
	_, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=4", "--builder-memory=400MiB")
	gate := harness.NewGate(t)
	declared := several(2, gate.Command())
	for name, step := range declared.Steps {
		step.Memory = "300MiB"
		declared.Steps[name] = step
	}
	runInTurn := func(id string) {
		harness.Await(t, "a step to wait for memory", func() bool {
			return strings.Contains(w.Quarry("why", id).Stdout, "MiB of memory")
		})
		gate.Open()
		gate.Open()
		w.Wait(id)
	}
	runInTurn(w.Detach(w.WriteRecipe("declared.json", declared)))

	// dd holds its buffer while the pipe is full.
	hold := func(size, seconds string) string { return "dd if=/dev/zero count=1 bs=" + size + " | sleep " + seconds }
	runInTurn(w.Detach(w.WriteRecipe("undeclared.json", several(2, "("+hold("250M", "600")+") & "+gate.Command()))))
	w.BuildFails("limit_exceeded", w.WriteRecipe("huge.json", several(1, hold("500M", "600"))))
}
