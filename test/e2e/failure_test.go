package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestStepFailures(t *testing.T) {
	w := onShared(t)
	slow := shell("sleep 500", nil)
	slow.Timeout = "200ms"
	for _, test := range []struct {
		failure string
		step    step
		ends    string
	}{
		{"step_failed", shell("echo first; echo last words >&2; touch out; exit 3", nil), "last words"},
		{"step_failed", shell("exec sh -c 'sh -c \"kill -SEGV \\$\\$\"'", nil), ""},
		{"step_failed", step{Run: []string{"no-such-tool"}, Outputs: names{"out": "out"}}, ""},
		{"step_failed", step{Run: []string{"./no-such-file"}, Outputs: names{"out": "out"}}, ""},
		{"missing_output", shell("true", nil), ""},
		{"missing_output", shellGenerator("true", nil), ""},
		{"timeout", slow, ""},
	} {
		build := w.BuildFails(test.failure, w.WriteRecipe("build.json", only(test.step)))
		equal(t, "step", build.Failure.Step, "only")
		if !strings.HasSuffix(strings.TrimSpace(build.Failure.Message), test.ends) {
			t.Errorf("the message %q does not end with %q", build.Failure.Message, test.ends)
		}
		equal(t, "steps", history(w, build.ID), "only:failed")
		equal(t, "the failure, told again", w.WaitFails(test.failure, build.ID).Failure, build.Failure)
	}
}

func TestKeepGoing(t *testing.T) {
	w := onShared(t)
	build := w.BuildFails("step_failed", w.WriteRecipe("build.json", recipe{Outputs: names{"out": "all^out"}, Steps: steps{
		"bad1":  shell("echo first error; exit 1", nil),
		"slow":  shell("sleep 0.3; echo kept going >out", nil),
		"bad2":  shell("echo second error; exit 1", inputs{"in": "slow^out"}),
		"after": shell("touch out", inputs{"in": "bad1^out"}),
		"all":   {Inputs: inputs{"a": "after^out", "b": "bad2^out"}},
	}}), "--keep-going")
	equal(t, "steps", history(w, build.ID), "bad1:failed bad2:failed slow:ran")
	equal(t, "the later failure's log", w.Quarry("logs", build.ID, "bad2").Stdout, "second error\n")
	if told := w.Quarry("wait", build.ID).Stderr; !strings.Contains(told, "first error") || !strings.Contains(told, "second error") {
		t.Errorf("the client said %q", told)
	}
}

func TestCancelKeepsTheFailuresSoFar(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", recipe{Outputs: names{"a": "bad^out", "b": "slow^out"}, Steps: steps{
		"bad":  shell("echo an early error; exit 1", nil),
		"slow": shell(gate.Then("touch out"), nil),
	}}), "--keep-going")
	awaitStep(t, w, id, "bad")
	w.Cancel(id)
	w.WaitFails("cancelled", id)
	equal(t, "steps", history(w, id), "bad:failed")
	equal(t, "the log", w.Quarry("logs", id, "bad").Stdout, "an early error\n")
	contains(t, "the report", w.Quarry("wait", id).Stderr, "step:  bad")
}

func TestBadSelections(t *testing.T) {
	w := onShared(t)
	all := steps{
		"dir":  shell(`mkdir -p out/sub; touch out/sub/file; ln -s sub out/link; echo '{"outputs": {"x": "./sub"}}' >out/r.json`, nil),
		"file": shell(`echo '{"outputs": {}}' >out`, nil),
		"g":    w.Generator("touch f", nil, recipe{Outputs: names{"x": "./f"}}),
	}
	for reference, failure := range map[string]string{
		"file^out^x":        "not_a_recipe",
		"dir^out^x":         "not_a_recipe",
		"dir^out/r.json^x":  "not_a_recipe",
		"g^out^x^y":         "not_a_recipe",
		"g^out^y":           "no_such_output",
		"dir^out/absent":    "no_such_path",
		"dir^out/link/file": "no_such_path",
		"file^out/x":        "no_such_path",
	} {
		t.Log(reference)
		all["use"] = shell("touch out", inputs{"in": reference})
		w.BuildFails(failure, w.WriteRecipe("build.json", recipe{Steps: all, Outputs: names{"out": "use^out"}}))
	}
}

func TestInputConflicts(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir a b; echo 1 >a/f; echo 2 >b/f; cp a/f tool; chmod +x tool")
	for _, in := range []inputs{
		{".": []string{"./a", "./b"}},
		{"f": []string{"./a/f", "./tool"}},
		{"f": []string{"./a/f", "./a"}},
		{"f": "./a/f", "f/g": "./a/f"},
		{".": "./a/f"},
	} {
		t.Log(in)
		build := w.BuildFails("input_conflict", w.WriteRecipe("build.json", only(shell("touch out", in))))
		equal(t, "step", build.Failure.Step, "only")
	}
}

func TestFailureIsNotRemembered(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", only(shell(random+"; cat out; false", nil)))
	first, second := w.BuildFails("step_failed", file), w.BuildFails("step_failed", file)
	if first.Failure.Message == second.Failure.Message {
		t.Errorf("the step did not run again: %s", second.Failure.Message)
	}
	w.JSON(1, "trace", w.Steps(first.ID)[0].ID)
}

func TestFirstFailureEndsTheBuildAndStopsItsSteps(t *testing.T) {
	w := onShared(t)
	failing, bystander := harness.NewGate(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"bad": shell(failing.Then("false"), nil), "slow": shell(bystander.Then("touch out"), nil)},
		Outputs: names{"bad": "bad^out", "slow": "slow^out"},
	}))
	bystander.AwaitArrival()
	failing.Open()
	equal(t, "step", w.WaitFails("step_failed", id).Failure.Step, "bad")
	bystander.AwaitEmpty()
}

func TestFailureIsReadable(t *testing.T) {
	w := onShared(t)
	result := w.Quarry("build", w.WriteRecipe("build.json", recipe{
		Steps:   steps{"obj/a.o": shell("echo syntax error; false", nil), "linker": shell("cp o out", inputs{"o": "obj/a.o^out"})},
		Outputs: names{"out": "linker^out"},
	})).Expect(t, 1)
	for _, part := range []string{"obj/a.o", "linker", "syntax error"} {
		contains(t, "report", result.Stdout+result.Stderr, part)
	}
}

func TestBuilderLost(t *testing.T) {
	cluster, w := onOwn(t, small("--builders=6")...)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	for range 5 {
		pid := gate.AwaitArrival()
		cluster.BuilderOf(t, pid).Kill(t)
		harness.AwaitDeath(t, pid)
	}
	equal(t, "step", w.WaitFails("builder_lost", id).Failure.Step, "only")
	equal(t, "text", textOf(w, only(shell("echo spared >out", nil))), "spared\n")
}

func TestCheck(t *testing.T) {
	_, w := onOwn(t, small()...)
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"steady": shell("echo same >out", nil), "twin": shell("echo same >out", nil), "flaky": shell(random, nil)},
		Outputs: names{"steady": "steady^out", "twin": "twin^out", "flaky": "flaky^out"},
	})
	first := w.Build(file)
	w.Build(file+"^steady", "--check")
	awaitExecutions(t, w, 3)
	equal(t, "conflicts", w.JSON(0, "conflicts").Stdout, "")

	equal(t, "step", w.BuildFails("nondeterministic", file+"^flaky", "--check").Failure.Step, "flaky")
	conflicts := harness.DecodeLines[harness.Conflict](t, w.JSON(0, "conflicts"))
	if len(conflicts) != 1 || conflicts[0].Recorded["out"] != first.Outputs["flaky"] || conflicts[0].Rejected["out"] == first.Outputs["flaky"] {
		t.Fatalf("got the conflicts %+v after recording %+v", conflicts, first.Outputs["flaky"])
	}
	sameOutputs(t, harness.Decode[harness.Entry](t, w.JSON(0, "trace", conflicts[0].ID)).Outputs, conflicts[0].Recorded)
	sameOutputs(t, w.Build(file).Outputs, first.Outputs)
}

// awaitExecutions checks the count of executions, once the status has caught up with it.
func awaitExecutions(t *testing.T, w *harness.Workspace, want int) {
	t.Helper()
	var got int
	harness.Await(t, "executions to be counted", func() bool { got = w.Status().Executions; return got >= want })
	equal(t, "executions", got, want)
}
