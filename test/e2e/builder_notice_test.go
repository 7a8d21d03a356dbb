package e2e_test

import (
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAfterSIGTERMABuilderEndsItsStepOrHandsItBack(t *testing.T) {
	builder, w := alone(t)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	giveNotice := func() {
		gate.AwaitArrival()
		builder.Signal(t, syscall.SIGTERM)
		awaitState(t, w, builder, "draining")
	}
	for range dispatcher.MaxLosses {
		giveNotice()
		builder.Signal(t, syscall.SIGTERM)
		harness.AwaitDeath(t, builder.PID)
		gate.AwaitEmpty()
		builder.Restart(t)
		awaitState(t, w, builder, "")
	}
	giveNotice()
	gate.Open()
	harness.AwaitDeath(t, builder.PID)
	w.Wait(id)
}
