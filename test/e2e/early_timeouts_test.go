package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStepThatTimesOutAsItStartsEndsNoOther(t *testing.T) {
	_, w := onOwn(t, small("--slots=16")...)
	gate := harness.NewGate(t)
	held := w.Detach(w.WriteRecipe("held.json", only(shell(gate.Then("touch out"), nil))))
	pid := gate.AwaitArrival()
	hasty := recipe{Steps: steps{}, Outputs: names{}}
	for i := range 600 {
		name, step := fmt.Sprint("s", i), shell(fmt.Sprint("sleep 600; : ", i), nil)
		step.Timeout = fmt.Sprint(1+i%12, "ms")
		hasty.Steps[name], hasty.Outputs[name] = step, name+"^out"
	}
	w.BuildFails("timeout", w.WriteRecipe("hasty.json", hasty), "--keep-going")
	if waiting := gate.Waiting(); len(waiting) != 1 || waiting[0] != pid {
		t.Fatalf("the other step's process %d has ended: %v wait", pid, waiting)
	}
	gate.Open()
	w.Wait(held)
}
