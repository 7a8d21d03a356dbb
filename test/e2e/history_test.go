package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// toss builds a recipe with a step that waits at the gate, and passes or fails each of its attempts.
func toss(t *testing.T, w *harness.Workspace, gate *harness.Gate, file string, passes ...bool) string {
	t.Helper()
	id := w.Detach(file, "--label", "job=toss")
	for _, pass := range passes {
		pid, release := gate.AwaitArrival(), harness.ReleaseOtherwise
		if pass {
			release = harness.Release
		}
		harness.Check(t, release(pid))
		harness.AwaitDeath(t, pid)
	}
	w.Quarry("wait", id).Expect(t, map[bool]int{true: 0, false: 1}[passes[len(passes)-1]])
	return id
}

func offering(all steps) recipe {
	outputs := names{}
	for name := range all {
		outputs[name] = name + "^out"
	}
	return recipe{Steps: all, Outputs: outputs}
}

func TestUsageAndFlakyStepsOutlastALeaderAndARestart(t *testing.T) {
	c, w := onOwn(t, "--schedulers=3", "--caches=1", "--builders=1")
	gate := harness.NewGate(t)
	coin := shell(gate.Choice()+" && touch out", nil)
	observed, retried := coin, coin
	observed.Workspace, observed.Outputs = &harness.StepWorkspace{}, nil
	retried.Attempts, retried.Env = 3, names{"A": "a"}
	for name, s := range (steps{"coin": coin, "observed": observed}) {
		toss(t, w, gate, w.WriteRecipe(name+".json", offering(steps{name: s})), false)
	}
	toss(t, w, gate, "observed.json", true)
	toss(t, w, gate, w.WriteRecipe("retried.json", offering(steps{"retried": retried})), false, false, true)
	w.BuildFails("step_failed", w.WriteRecipe("build.json", only(shell("false", nil))), "--user=bob")
	w.Build(w.WriteRecipe("build.json", only(shell("sleep 2; head -c 100000 /dev/urandom >out", nil))), "--user=bob")

	type line struct {
		Name, User, Label      string
		Failed, Passed, Builds int
		SlotSeconds            float64 `json:"slot_seconds"`
		StoredBytes            int     `json:"stored_bytes"`
	}
	await := func(when, flaky string, tosses int) {
		harness.Await(t, "the history "+when, func() bool {
			var got []string
			for _, l := range harness.DecodeLines[line](t, w.JSON(0, "flaky")) {
				got = append(got, fmt.Sprint(l.Name, " ", l.Failed, " ", l.Passed))
			}
			labels := harness.DecodeLines[line](t, w.JSON(0, "usage", "--labels"))
			bob := slices.ContainsFunc(harness.DecodeLines[line](t, w.JSON(0, "usage", "--since=1h")), func(l line) bool {
				return l.User == "bob" && l.Builds == 2 && l.SlotSeconds > 0 && l.StoredBytes >= 100000
			})
			return bob && strings.Join(got, ", ") == flaky && len(labels) == 1 && labels[0].Builds == tosses
		})
	}
	await("under the first leader", "retried 2 1, observed 1 1", 4)
	toss(t, w, gate, "coin.json", true)
	c.Leader(t).Kill(t) // before it has summed that build up
	await("under the next leader", "retried 2 1, coin 1 1, observed 1 1", 5)
	c.Process().Terminate()
	c.Resume(t)
	await("after a restart", "retried 2 1, coin 1 1, observed 1 1", 5)
	contains(t, "the table", w.Quarry("flaky").Expect(t, 0).Stdout, "66.7%")
	w.Quarry("usage", "--since=0s").Expect(t, 2, "a second or more")
}

func TestCompareNamesTheStepsThatDifferAndWhy(t *testing.T) {
	w, gate := onShared(t), harness.NewGate(t)
	changes := func(first, second string) (got string) {
		for _, l := range harness.DecodeLines[struct{ Name, Change string }](t, w.JSON(0, "compare", first, second)) {
			got += l.Name + " " + l.Change + ", "
		}
		return got
	}
	version := func(name, twin string) string {
		w.Write("source", name+w.Dir)
		return w.Build(w.WriteRecipe("build.json", offering(steps{
			name: shell("echo "+name+" >out", nil), "twin": shell("echo twin >out", nil), twin: shell("echo twin >out", nil),
			"edited": shell(
				"echo same >out",
				inputs{"source": "./source"},
			), "user": shell("cp in out", inputs{"in": "edited^out"}),
		}))).ID
	}
	first, second := version("old", "a twin"), version("new", "twin")
	equal(t, "the changes", changes(first, second), "a twin removed, edited changed, new added, old removed, ")
	equal(t, "those from itself", changes(first, first), "")
	text := w.Quarry("compare", first, second).Expect(t, 0).Stdout
	contains(t, "the reasons", text, "input source changed")
	contains(t, "the times", text, "STEP ON EITHER CRITICAL PATH")

	coin := shell(gate.Choice()+" && touch out", nil)
	observed := coin
	observed.Workspace, observed.Outputs = &harness.StepWorkspace{}, nil
	for name, s := range (steps{"coin": coin, "observed": observed}) {
		file := w.WriteRecipe("build.json", offering(steps{name: s}))
		failed, passed := toss(t, w, gate, file, false), toss(t, w, gate, file, true)
		equal(t, "the changes", changes(failed, passed), name+" verdict, ")
	}
	w.Quarry("compare", first).Expect(t, 2, "is missing")
	w.Quarry("compare", first, "unknown").Expect(t, 2, "no build")
}

func TestBuildsAreFoundByCommitRecipeAndTarget(t *testing.T) {
	testkit.Need(t, "git")
	_, w := onOwn(t, small()...)
	both := offering(steps{"app": shell("touch out", nil), "lib": shell("mkdir out", nil)})
	w.WriteRecipe("top/sub/build.json", both)
	const newCommit = `cd top; git init -q; git -c user.name=a -c user.email=a@b commit -qm m --allow-empty
		git rev-parse HEAD`
	first := strings.TrimSpace(w.Shell(newCommit))
	app := w.Build("top/sub/build.json^app").ID
	second := strings.TrimSpace(w.Shell(newCommit))
	all := w.Build("top/sub/build.json", "--key=k").ID
	labelled := w.Build(w.WriteRecipe("other.json", both)+"^app", "--label", "commit="+first).ID
	w.Build(w.WriteRecipe("top/archive.json", only(shell("touch out", inputs{".": "quarry:no-git"}))))
	for flags, want := range map[string]string{
		"--commit=" + first[:7]: labelled + app, "--commit=" + strings.ToUpper(second): all, "--commit=0000000": "",
		"--recipe=./sub/build.json": all + app, "--recipe=other.json": labelled,
		"--target=app": labelled + app, "--target=app --recipe=sub/build.json": app, "--target=lib": "",
	} {
		got := ""
		for _, build := range harness.DecodeLines[harness.Build](t, w.JSON(0, "builds", strings.Fields(flags)...)) {
			got += build.ID
		}
		equal(t, flags, got, want)
	}
	contains(t, "the list", w.Quarry("builds").Expect(t, 0).Stdout, first[:10]+"  sub/build.json^app")
	w.Quarry("builds", "--commit=main").Expect(t, 2, "not a commit")
}

func flakySteps(t *testing.T, w *harness.Workspace) (got string) {
	t.Helper()
	type line struct {
		Name           string
		Failed, Passed int
	}
	for _, l := range harness.DecodeLines[line](t, w.JSON(0, "flaky")) {
		got += fmt.Sprint(l.Name, " ", l.Failed, " ", l.Passed, ", ")
	}
	return got
}

func TestAStepThatWasRetriedBeforeAFailoverIsFlakyOnce(t *testing.T) {
	c, w := onOwn(t, "--schedulers=3", "--caches=1", "--builders=1", "--slots=4")
	w.Write("source", "text")
	all, gates, last := steps{}, map[string]*harness.Gate{}, harness.NewGate(t)
	for _, name := range []string{"own", "shared", "observed"} {
		gates[name] = harness.NewGate(t)
		s := shell("cat source; "+gates[name].Choice()+" && touch out", inputs{"source": "./source", "unread": "./source"})
		if s.Attempts = 2; name == "observed" {
			s.Workspace, s.Outputs = &harness.StepWorkspace{}, nil
		}
		all[name] = s
	}
	short := w.Detach(w.WriteRecipe("short.json", offering(steps{"shared": all["shared"], "observed": all["observed"]})))
	all["last"] = shell(last.Then("touch out"), inputs{"a": "own^out", "b": "shared^out", "c": "observed^out"})
	long := w.Detach(w.WriteRecipe("long.json", offering(all)))
	for _, gate := range gates {
		first := gate.AwaitArrival()
		harness.Check(t, harness.ReleaseOtherwise(first))
		harness.AwaitDeath(t, first)
		gate.Open()
	}
	w.Wait(short)
	last.AwaitArrival()
	harness.Await(t, "the short build to count", func() bool { return flakySteps(t, w) == "observed 1 1, shared 1 1, " })
	c.Leader(t).Kill(t)
	last.Open()
	w.Wait(long)
	harness.Await(t, "the long build to count", func() bool { return strings.Contains(flakySteps(t, w), "own") })
	equal(t, "the flaky steps", flakySteps(t, w), "observed 1 1, own 1 1, shared 1 1, ")
}

func TestAGeneratorThatSometimesWritesABadRecipeIsFlaky(t *testing.T) {
	_, w := onOwn(t, small()...)
	gate := harness.NewGate(t)
	w.WriteRecipe("good", only(shell("touch out", nil)))
	generator := shell("touch out; if "+gate.Choice()+"; then cp good out; fi", inputs{"good": "./good"})
	generator.Outputs, generator.Recipes = nil, names{"out": "out"}
	file := w.WriteRecipe("build.json", offering(steps{"generator": generator}))
	toss(t, w, gate, file, false)
	toss(t, w, gate, file, true)
	harness.Await(t, "it to be listed", func() bool { return flakySteps(t, w) == "generator 1 1, " })
}

func TestCompareCountsOnlyWhatAWorkspaceStepLookedAt(t *testing.T) {
	w, gate := onShared(t), harness.NewGate(t)
	test := shell("cat read; "+gate.Choice(), inputs{"read": "./read", "unread": "./unread"})
	test.Workspace, test.Outputs = &harness.StepWorkspace{}, nil
	file := w.WriteRecipe("build.json", offering(steps{"test": test}))
	for edited, want := range map[string]string{"read": "changed", "unread": "verdict"} {
		w.Write("read", "before an edit of "+edited)
		w.Write("unread", "before")
		failed := toss(t, w, gate, file, false)
		w.Write(edited, "after")
		passed := toss(t, w, gate, file, true)
		for _, ids := range [][]string{{failed, passed}, {passed, failed}} {
			changes := harness.DecodeLines[struct{ Change string }](t, w.JSON(0, "compare", ids...))
			equal(t, "after an edit of "+edited, fmt.Sprint(changes), "[{"+want+"}]")
		}
	}
}
