package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAgainReplacesAKeysFailedOrCancelledBuild(t *testing.T) {
	w, gate := onShared(t), harness.NewGate(t)
	key := []string{"--key", w.Dir}
	with := func(args ...string) []string { return append(args, key...) }
	fails := w.WriteRecipe("fails.json", only(shell("false", nil)))
	waits := w.WriteRecipe("waits.json", only(shell(gate.Then("touch out"), nil)))

	first := w.BuildFails("step_failed", with(fails)...).ID
	equal(t, "the build without --again", w.BuildFails("step_failed", with(fails)...).ID, first)
	second := w.Detach(with(waits, "--again")...)
	equal(t, "an unfinished build", w.Detach(with(waits, "--again")...), second)
	w.Quarry(with("build", fails, "--again")...).Expect(t, 2, "belongs to build "+second)
	w.Cancel(second)
	gate.AwaitEmpty()
	third := w.Detach(with(waits, "--again")...)
	gate.Open()
	w.Wait(third)
	equal(t, "a build that succeeded", w.Build(with(waits, "--again")...).ID, third)
	equal(t, "the key's build", w.Build(with(waits)...).ID, third)
	w.WaitFails("step_failed", first)
	w.WaitFails("cancelled", second)
	w.Quarry("build", fails, "--again").Expect(t, 2, "only with --key")
}
