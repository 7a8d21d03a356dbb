package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnUnreproducibleStepGetsASuccessorOnceItsOutputIsGone(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	stamp := shell("date +%s%N >out", nil)
	strict := w.WriteRecipe("strict.json", harness.Only(stamp))
	stamp.Reproducible = new(false)
	observed := harness.Step{
		Run: stamp.Run, Reproducible: new(false), Workspace: &harness.StepWorkspace{}, Inputs: inputs{"unread": "./unread"},
	}
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"stamp": stamp, "observed": observed, "copy": shell("cat in in >out", inputs{"in": "stamp^out"})},
		Outputs: names{"stamp": "stamp^out", "copy": "copy^out", "observed": "observed^out"},
	})
	edits := ""
	build := func(how string, flags ...string) map[string]harness.StepLine {
		t.Helper()
		edits += "x"
		w.Write("unread", edits)
		lines := linesByName(w, w.Build(append(flags, file, "-o", "out")...).ID)
		if lines["stamp"].How != how || lines["observed"].How != how {
			t.Errorf("want %s, got %+v", how, lines)
		}
		if w.Read("out/copy") != strings.Repeat(w.Read("out/stamp"), 2) {
			t.Error("the build mixes two runs")
		}
		return lines
	}
	w.Build(strict)
	last := build("ran")
	for range 2 {
		build("cached", "--check")
		ageOut(t, cluster)
		next := build("ran")
		entry := harness.Decode[harness.Entry](t, w.JSON(0, "trace", last["stamp"].ID))
		if next["stamp"].ID == last["stamp"].ID || entry.Outputs["out"] != last["stamp"].Outputs["out"] {
			t.Errorf("after %+v came %+v, and the entry is %+v", last, next, entry)
		}
		last = build("cached")
	}
	if conflicts := w.JSON(0, "conflicts").Stdout; conflicts != "" {
		t.Errorf("got conflicts: %s", conflicts)
	}
	message := w.BuildFails("nondeterministic", strict).Failure.Message
	if !strings.Contains(message, `"reproducible": false`) {
		t.Errorf("the message names no cure: %s", message)
	}
}

func TestAnUnreproducibleStepRunsAgainBesideADeadNodeAndARestartedOne(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	cluster := harness.Up(t, "--schedulers=1", "--caches=3", "--builders=1", "--retention=5s")
	w, stamp := cluster.Workspace(t), shell("date +%s%N >out", nil)
	stamp.Reproducible = new(false)
	file := w.WriteRecipe("build.json", harness.Only(stamp))
	first := w.Build(file)
	awaitCollection(t, cluster)
	cluster.Process().Terminate().Expect(t, 0)
	cluster.Resume(t, "--retention=1h")
	cluster.AwaitSynced(t)

	caches := cluster.Role("cache")
	caches[0].Kill(t)
	caches[1].Kill(t)
	caches[1].Restart(t)
	if second := w.Build(file); second.Outputs["out"] == first.Outputs["out"] {
		t.Errorf("it gave %+v again, which is gone", second.Outputs)
	}
}
