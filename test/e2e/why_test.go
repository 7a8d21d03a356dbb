package e2e_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

type wait struct {
	Reason, Message, Step, Builder, Platform string
	Place                                    int
}

// awaitReason returns once a build waits for that reason.
func awaitReason(t *testing.T, w *harness.Workspace, id, reason string) (found wait) {
	t.Helper()
	harness.Await(t, "the build to wait for "+reason, func() bool {
		waits := harness.Decode[struct{ Waits []wait }](t, w.JSON(0, "why", id)).Waits
		at := slices.IndexFunc(waits, func(one wait) bool { return one.Reason == reason })
		if at >= 0 {
			found = waits[at]
		}
		return at >= 0
	})
	return found
}

func TestWhyNamesWhatABuildWaitsFor(t *testing.T) {
	takeAllTurns(t) // its next commands must come in the 3 s for which a slot is kept idle for the wide step
	cluster, w := onOwn(t, small("--slots=2")...)
	gate := harness.NewGate(t)
	running := w.Detach("--user=ada", w.WriteRecipe("running.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()
	equal(t, "the builder", awaitReason(t, w, running, "step").Builder, cluster.Role("builder")[0].Name)

	wide := shell("touch out", nil)
	wide.CPUs = 2
	equal(t, "the wide step", awaitReason(t, w, w.Detach("--user=bob", w.WriteRecipe("wide.json", only(wide))), "wide_step").Step, "only")
	behind := w.Detach("--user=ada", w.WriteRecipe("behind.json", only(shell("echo 1 >out", nil))))
	equal(t, "the place", awaitReason(t, w, behind, "slot").Place, 1)
	ahead := w.Detach("--user=cy", w.WriteRecipe("ahead.json", only(shell("echo 2 >out", nil))))
	equal(t, "the place of a user with no slot", awaitReason(t, w, ahead, "slot").Place, 1)
	equal(t, "the place of a user with one", awaitReason(t, w, behind, "slot").Place, 2)

	foreign := shell("touch out", nil)
	foreign.Platform = "mac\x1b"
	lacking := w.Detach(w.WriteRecipe("foreign.json", only(foreign)))
	equal(t, "the platform", awaitReason(t, w, lacking, "no_builder").Platform, foreign.Platform)
	contains(t, "the text", w.Quarry("why", lacking).Expect(t, 0).Stdout, `platform "mac\x1b" has no working builder`)

	gate.Open()
	w.Wait(behind)
	contains(t, "after the end", w.Quarry("why", behind).Expect(t, 0).Stdout, "waits for nothing")
	w.Quarry("why", "unknown").Expect(t, 2, "no build")

	cluster.Role("cache")[0].Kill(t)
	awaitReason(t, w, lacking, "cache")
}

// whyAgain returns the reason and the differences, a line each.
func whyAgain(t *testing.T, w *harness.Workspace, args ...string) string {
	t.Helper()
	answer := harness.Decode[struct {
		Reason      string
		Differences []struct {
			Kind, Name, Change, Seen string
			MadeBy                   string `json:"made_by"`
		}
	}](t, w.JSON(0, "why", args...))
	lines := []string{answer.Reason}
	for _, d := range answer.Differences {
		lines = append(lines, strings.Join(strings.Fields(strings.Join([]string{d.Kind, d.Name, d.Change, d.MadeBy, d.Seen}, " ")), " "))
	}
	return strings.Join(lines, "\n")
}

func TestWhyFindsWhatMadeAStepRunAgain(t *testing.T) {
	_, w := onOwn(t, small()...)
	w.Shell("mkdir -p src/deep/er; echo a >src/deep/er/a; echo b >src/b; echo c >src/c; echo 1 >flags")
	build := func(level string) string {
		compile := shell("cat src/deep/er/a >out", inputs{"src": "./src", "flags": "./flags"})
		compile.Env = names{"LEVEL": level}
		return w.Build(w.WriteRecipe("build.json", recipe{
			Steps: steps{"compile": compile, "link": shell("cp a.o out", inputs{"a.o": "compile^out"})}, Outputs: names{"out": "link^out"},
		})).ID
	}
	first := build("1")
	equal(t, "the first run", whyAgain(t, w, first, "compile"), "first")
	w.Shell("echo A >src/deep/er/a; rm src/b; chmod +x src/c; echo d >src/d")
	edited := build("1")
	const files = "\ninput src/b removed\ninput src/c changed\ninput src/d added\ninput src/deep/er/a changed"
	equal(t, "after an edit", whyAgain(t, w, edited, "compile"), "differs"+files)
	equal(t, "downstream", whyAgain(t, w, edited, "link"), "differs\ninput a.o changed compile")

	w.Shell("echo other >src/other; echo 2 >flags")
	build("1")
	w.Shell("rm src/other; echo 1 >flags")
	tuned := build("2")
	equal(t, "with a nearer build before the last", whyAgain(t, w, tuned, "compile"), "differs\nfield env.LEVEL changed")
	equal(t, "against a chosen build", whyAgain(t, w, tuned, "compile", "--against", first), "differs\nfield env.LEVEL changed"+files)
	equal(t, "a hit", whyAgain(t, w, tuned, "link"), "cached")
	equal(t, "a check", whyAgain(t, w, w.Build("--check", "build.json").ID, "link"), "check")
	w.Quarry("why", tuned, "compiel").Expect(t, 2, `did you mean "compile"`)

	failing := w.WriteRecipe("failing.json", only(shell("false", nil)))
	w.BuildFails("step_failed", failing)
	equal(t, "after a failure", whyAgain(t, w, w.BuildFails("step_failed", failing).ID, "only"), "failed_before")
}

func TestWhyNamesTheObservationThatNoLongerHeld(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir -p src/early src/late src/listed; echo late >src/late/config")
	last := ""
	build := func(path, want string) {
		t.Helper()
		id := w.Build(w.WriteRecipe("build.json", inCheckout(path, `ls ../listed >list; cat ../early/config >copy || cat ../late/config >copy`))).ID
		if last != "" {
			equal(t, "the reason", whyAgain(t, w, id, "only", "--against", last), "differs\nobservation "+want)
		}
		last = id
	}
	build("/home/ada/p", "")
	w.Shell("echo new >src/late/unrelated; echo edited >src/late/config")
	build("/home/bob/p", "/home/bob/p/late/config changed looked at it")
	w.Write("src/listed/new", "")
	build("/home/bob/p", "/home/bob/p/listed/new added listed its directory")
	w.Write("src/early/config", "early")
	build("/home/bob/p", "/home/bob/p/early/config added looked for it and found nothing")
}

func TestBuildsAreListedNewestFirst(t *testing.T) {
	cluster, w := onOwn(t, "--caches=1", "--builders=1")
	list := func(args ...string) string {
		var ids []string
		for _, build := range harness.DecodeLines[struct{ ID string }](t, w.JSON(0, "builds", args...)) {
			ids = append(ids, build.ID)
		}
		return strings.Join(ids, " ")
	}
	good := w.Build("--user=ada", w.WriteRecipe("good.json", only(shell("touch out", nil)))).ID
	equal(t, "the first", list(), good)
	bad := w.BuildFails("step_failed", "--user=bob", w.WriteRecipe("bad.json", only(shell("false", nil)))).ID
	open := w.Detach("--user=ada", w.WriteRecipe("open.json", only(shell(harness.NewGate(t).Command(), nil))))
	for range 2 {
		equal(t, "all", list(), open+" "+bad+" "+good)
		equal(t, "two", list("-n2"), open+" "+bad)
		equal(t, "ada's", list("--user=ada"), open+" "+good)
		equal(t, "failed", list("--state=failed"), bad)
		equal(t, "ada's unfinished", list("--user=ada", "--state=accepted"), open)
		leader := cluster.Leader(t)
		leader.Kill(t)
		leader.Restart(t)
	}
	w.Quarry("builds", "--state=done").Expect(t, 2, "succeeded")
}

func TestWhyBlamesOnlyWhatAFailedRunLookedAt(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir -p src/late; echo bad >src/late/config")
	file := w.WriteRecipe("build.json", inCheckout("/home/ada/p", `grep good ../late/config >copy`))
	failed := w.BuildFails("step_failed", file).ID
	w.Shell("echo new >src/late/unrelated; echo good >src/late/config")
	equal(t, "the reason", whyAgain(t, w, w.Build(file).ID, "only", "--against", failed), "differs\nobservation /home/ada/p/late/config changed looked at it")
}
