package e2e_test

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestALocalBuildDoesNotWaitForThatOfAKilledCommand(t *testing.T) {
	takeTurn(t)
	w, gate := harness.NewWorkspace(t), harness.NewGate(t)
	hangs, first, last := shell(gate.Then("touch out"), nil), shell("touch out", nil), shell("touch out", inputs{"in": "first^out"})
	hangs.CPUs, first.CPUs, last.CPUs = runtime.NumCPU(), runtime.NumCPU(), runtime.NumCPU()
	killed := w.Start("build", "--local", w.WriteRecipe("hangs.json", only(hangs)))
	gate.AwaitArrival()
	killed.Signal(syscall.SIGKILL)
	killed.Wait()
	gate.AwaitEmpty()
	w.Build("--local", w.WriteRecipe("quick.json", recipe{Steps: steps{"first": first, "last": last}, Outputs: names{"out": "last^out"}}))
}
