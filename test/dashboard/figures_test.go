package dashboard_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestUsageCountsEachRunOnceAndSaysWhatItSamples(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell(gate.Then("touch out"), nil)))
	first, second := w.Detach(file), w.Detach(file, "--user=ada")
	for _, id := range []string{first, second} {
		b.open(root + "builds/" + id)
		b.await("main", "1 running")
	}
	gate.Open()
	w.Wait(first)
	w.Wait(second)
	check := w.Detach(file, "--check")
	gate.Open()
	w.Wait(check)
	w.Build(file)
	stopped := w.Detach(w.WriteRecipe("stopped.json", harness.Recipe{
		Steps: harness.Steps{"held": harness.Shell(gate.Command(), nil)}, Outputs: harness.Names{"out": "held^out"},
	}))
	gate.AwaitArrival()
	w.Cancel(stopped)

	b.open(root + "usage")
	b.await("#slowest", "held")
	b.await("#hits", "1 of 2 steps")
	b.await("main", "sampled once a second")
}

func TestAStepThatHasLeftItsSlotIsNotRunning(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	root, gate, cache := serve(t, w), harness.NewGate(t), cluster.Role("cache")[0]
	b.open(root + "builds/" + w.Detach(w.WriteRecipe("b.json", harness.Only(harness.Shell(gate.Then("date >out"), nil)))))
	gate.AwaitArrival()
	b.await("main", "1 running")
	cache.Signal(t, syscall.SIGSTOP)
	defer cache.Signal(t, syscall.SIGCONT)
	gate.Open()
	b.await("main", "0 running", "1 storing")
}

func TestAStepsPageShowsTheWordThatChangedAndTheLogOfAConflict(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root, padding := serve(t, w), strings.Repeat(" word", 200)
	version := func(flag string) harness.Step {
		return harness.Shell(":"+padding+" "+flag+padding+"; echo printed; date +%N >out", nil)
	}
	open := func(id string) { b.open(root + "builds/" + id + "/step?step=only") }
	w.Build(w.WriteRecipe("build.json", harness.Only(version("-O2"))))
	open(w.Build(w.WriteRecipe("build.json", harness.Only(version("-O3")))).ID)
	b.await("#why", "-O2", "-O3")

	open(w.BuildFails("nondeterministic", "build.json", "--check").ID)
	b.await("#log", "printed")

	waiting := version("-O3")
	waiting.CPUs = 1000
	open(w.Detach(w.WriteRecipe("build.json", harness.Only(waiting))))
	b.await("#cause", "Why it is no hit")
}
