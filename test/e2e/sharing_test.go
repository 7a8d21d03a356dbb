package e2e_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestConcurrentBuildsRunEachStepOnce(t *testing.T) {
	_, w := onOwn(t)
	const builds, width = 12, 20
	all, parts := steps{}, inputs{}
	for i := range width {
		name := fmt.Sprint("part", i)
		all[name], parts[name] = shell(random+" # "+name, nil), name+"^out"
	}
	all["join"] = shell("cat part* >out", parts)
	generator := w.Generator("", nil, recipe{Steps: all, Outputs: names{"all": "join^out"}})
	var running []*harness.Process
	for i := range builds {
		// Each two builds have the same root.
		own := shell(fmt.Sprint("cp in out # ", i/2), inputs{"in": "g^out^all"})
		file := w.WriteRecipe(fmt.Sprint(i, ".json"), recipe{Steps: steps{"g": generator, "own": own}, Outputs: names{"out": "own^out"}})
		running = append(running, w.Start("build", "--json", file))
	}
	first := harness.Decode[harness.Build](t, running[0].Wait().Expect(t, 0))
	for _, build := range running {
		sameOutputs(t, harness.Decode[harness.Build](t, build.Wait().Expect(t, 0)).Outputs, first.Outputs)
	}
	const distinct = width + 2 + builds/2
	awaitExecutions(t, w, distinct)
	equal(t, "entries", len(harness.DecodeLines[harness.Entry](t, w.JSON(0, "trace", "--all"))), distinct)
}

func TestEqualStepsOfOneBuildAreOneStep(t *testing.T) {
	w := onShared(t)
	build := w.Build(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"a": shell(random, nil), "b": shell(random, nil)},
		Outputs: names{"a": "a^out", "b": "b^out"},
	}))
	equal(t, "outputs", build.Outputs["a"], build.Outputs["b"])
	equal(t, "steps", len(w.Steps(build.ID)), 1)
}

func TestStepThatResolvesToItsOwnInput(t *testing.T) {
	w := onShared(t)
	w.Write("in", "fixed point")
	build := w.Build(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"a": shell("cp in out", inputs{"in": "./in"}), "b": shell("cp in out", inputs{"in": "a^out"})},
		Outputs: names{"out": "b^out"},
	}))
	equal(t, "text", w.Cat(build.Outputs["out"]), "fixed point")
	equal(t, "steps", len(w.Steps(build.ID)), 1)
}

func TestWaitersBeforeDuringAndAfterARun(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	shared := shell(gate.Then(random), nil)
	before := attach(t, w, shared)
	gate.AwaitArrival()
	during := attach(t, w, shared)
	gate.Open()
	want := w.Wait(before).Outputs["out"]
	equal(t, "output", w.Wait(during).Outputs["out"], want)
	equal(t, "steps", history(w, during), "only:ran witness:ran")
	after := attach(t, w, shared)
	equal(t, "output", w.Wait(after).Outputs["out"], want)
	equal(t, "steps", history(w, after), "only:cached witness:ran")
}

func TestWaitersShareAFailureUnderTheirOwnNames(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	shared := shell(gate.Then(random+"; cat out; false"), nil)
	first := w.Detach(w.WriteRecipe("build.json", recipe{Steps: steps{"mine": shared}, Outputs: names{"out": "mine^out"}}))
	gate.AwaitArrival()
	second := attach(t, w, shared)
	gate.Open()
	equal(t, "step", w.WaitFails("step_failed", first).Failure.Step, "mine")
	equal(t, "step", w.WaitFails("step_failed", second).Failure.Step, "only")
}

func TestBadSelectionFailsOnlyItsOwnWaiters(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	generator := w.Generator(gate.Then("echo good >f"), nil, recipe{Outputs: names{"good": "./f"}})
	file := w.WriteRecipe("build.json", recipe{Steps: steps{"g": generator}, Outputs: names{"good": "g^out^good", "bad": "g^out^bad"}})
	bad, good := w.Detach(file+"^bad"), w.Detach(file+"^good")
	gate.Open()
	w.WaitFails("no_such_output", bad)
	equal(t, "text", w.Cat(w.Wait(good).Outputs["good"]), "good\n")
}

func TestCancelSparesAStepThatAnotherBuildNeeds(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	shared := shell(gate.Then("touch out"), nil)
	first := attach(t, w, shared)
	pid := gate.AwaitArrival()
	second := attach(t, w, shared)
	w.Cancel(first)
	w.WaitFails("cancelled", first)
	equal(t, "the step's process", gate.AwaitArrival(), pid)
	gate.Open()
	done := w.Wait(second)

	w.Cancel(first)
	w.Cancel(second)
	sameOutputs(t, w.Wait(second).Outputs, done.Outputs)
}

func TestCancelStopsAStepThatNobodyNeeds(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	file := w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil)))
	id := w.Detach(file)
	gate.AwaitArrival()
	w.Cancel(id)
	gate.AwaitEmpty()
	again := w.Detach(file)
	gate.Open()
	w.Wait(again)
}

func TestBuildThatArrivesDuringAnAbort(t *testing.T) {
	w := onShared(t)
	for i := range 10 {
		file := w.WriteRecipe("build.json", only(shell(fmt.Sprintf("sleep 0.05; echo %d >out", i), nil)))
		cancel := w.Start("cancel", w.Detach(file))
		equal(t, "text", w.Cat(w.Build(file).Outputs["out"]), fmt.Sprintln(i))
		cancel.Wait().Expect(t, 0)
	}
}

func TestInterruptSaysWhatBecameOfTheBuild(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	file := w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil)))
	build := w.Start("build", file, "--key", w.Salt)
	gate.AwaitArrival()
	id := w.Detach(file, "--key", w.Salt)
	build.Signal(syscall.SIGINT)
	// It gives the key if the step started before it was told the id.
	if said := build.Wait().Expect(t, 130).Stderr; !strings.Contains(said, id) && !strings.Contains(said, w.Salt) {
		t.Errorf("after Ctrl-C it said %q of the build %s", said, id)
	}
	gate.Open()
	w.Wait(id)
}

func TestFreeSlotGoesToTheUserWhoHoldsFewest(t *testing.T) {
	_, w := onOwn(t, small("--slots=2")...)
	hogs, modest := harness.NewGate(t), harness.NewGate(t)
	flood := recipe{Steps: steps{}, Outputs: names{}}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		flood.Steps[name], flood.Outputs[name] = shell(hogs.Then("echo "+name+" >out"), nil), name+"^out"
	}
	w.Detach(w.WriteRecipe("flood.json", flood), "--user=hog")
	harness.Await(t, "both slots to fill", func() bool { return len(hogs.Waiting()) == 2 })
	id := w.Detach(w.WriteRecipe("one.json", only(shell(modest.Then("touch out"), nil))), "--user=modest")
	// Builds are evaluated after they are accepted. A later one that has ended gives this one time.
	w.Build(w.WriteRecipe("none.json", recipe{Outputs: names{"out": "./one.json"}}), "--user=modest")
	equal(t, "steps that were not pre-empted", len(hogs.Waiting()), 2)

	hogs.Open()
	harness.Await(t, "the free slot to be taken", func() bool { return len(hogs.Waiting())+len(modest.Waiting()) == 2 })
	if len(modest.Waiting()) != 1 {
		t.Fatal("the free slot went to the user who held the other")
	}
	modest.Open()
	w.Wait(id)
}

func TestStepTakesAsManySlotsAsItsCPUs(t *testing.T) {
	_, w := onOwn(t, small("--slots=2")...)
	gate := harness.NewGate(t)
	wide := shell(gate.Then("date +%s%N >out"), nil)
	wide.CPUs = 2
	first := w.Detach(w.WriteRecipe("wide.json", only(wide)))
	gate.AwaitArrival()
	second := w.Detach(w.WriteRecipe("narrow.json", only(shell("date +%s%N >out", nil))))
	w.Status()
	gate.Open()
	if ended, began := w.Cat(w.Wait(first).Outputs["out"]), w.Cat(w.Wait(second).Outputs["out"]); began < ended {
		t.Errorf("a step began at %s beside one that held every slot until %s", began, ended)
	}
}
