package dashboard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func offering(steps harness.Steps) harness.Recipe {
	recipe := harness.Recipe{Steps: steps, Outputs: harness.Names{}}
	for name := range steps {
		recipe.Outputs[name] = name + "^out"
	}
	return recipe
}

func TestFailuresOfABuildThatKeepsGoing(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root, watched, slow := serve(t, w), harness.NewGate(t), harness.NewGate(t)
	id := w.Detach("--keep-going", w.WriteRecipe("build.json", offering(harness.Steps{
		"early":   harness.Shell("echo doomed; exit 3", nil),
		"watched": harness.Shell("echo began; "+watched.Then("echo last words; exit 7"), nil),
		"slow":    harness.Shell(slow.Then("touch out"), nil),
	})))
	watched.AwaitArrival()
	slow.AwaitArrival()
	b.open(stepPage(root, id, "early"))
	b.await("#state", "failed")
	b.await("#result", "exited with code 3")
	b.await("#log", "doomed")
	if printed := w.Quarry("logs", id, "early").Expect(t, 0).Stdout; printed != "doomed\n" {
		t.Errorf("the command printed %q", printed)
	}

	b.open(stepPage(root, id, "watched"))
	b.await("#log", "began")
	watched.Open()
	b.await("#state", "failed")
	b.await("#result", "exited with code 7")
	b.await("#log", "began\nlast words")

	slow.Open()
	b.open(root + "builds/" + id)
	b.await("#summary", "2 failures", "early", "exited with code 3", "watched", "exited with code 7")
	b.await("#steps", "slow") // on the critical path
}

func TestAStepWhoseBuilderIsLostWaits(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := c.Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", harness.Only(harness.Shell("echo began; "+gate.Then("touch out"), nil))))
	b.open(stepPage(root, id, "only"))
	b.await("#log", "began")
	b.await("#state", "running")
	builder := c.Role("builder")[0]
	builder.Kill(t)
	b.await("#state", "waiting")
	b.await("#following", "not on a builder")
	b.expect("!document.querySelector('#builder')")
	builder.Restart(t)
	b.await("#state", "running")
	b.await("#log", "started again")
	b.awaitTrue("!document.querySelector('#following').textContent.includes('does not answer')")
}

// oneOfTwoTests has two recipes with a step called test. The second runs script.
func oneOfTwoTests(w *harness.Workspace, script string) string {
	for name, script := range map[string]string{"a": "echo sound | tee out", "b": script} {
		w.WriteRecipe(name+".json", harness.Recipe{Steps: harness.Steps{"test": harness.Shell(script, nil)}, Outputs: harness.Names{"out": "test^out"}})
	}
	return w.WriteRecipe("build.json", harness.Recipe{Outputs: harness.Names{"a": "./a.json^out", "b": "./b.json^out"}})
}

func TestLinksTellStepsOfOneNameApart(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root := serve(t, w)
	failing := func(word string) {
		w.WriteRecipe(word+".json", harness.Recipe{Steps: harness.Steps{"test": harness.Shell("echo "+word+"; exit 1", nil)}, Outputs: harness.Names{"out": "test^out"}})
	}
	failing("one")
	failing("two")
	id := w.BuildFails("step_failed", "--keep-going", w.WriteRecipe("both.json", harness.Recipe{Outputs: harness.Names{"a": "./one.json^out", "b": "./two.json^out"}})).ID
	for _, card := range []string{"#failure", "#failure-1"} {
		b.open(root + "builds/" + id)
		b.await(card, "test")
		printed := strings.TrimSpace(b.text(card + " pre"))
		b.click(card + " a")
		b.await("#state", "failed")
		b.await("#log", printed)
		b.await("h1", "test")
	}

	file := oneOfTwoTests(w, "od -N16 /dev/urandom >out")
	w.Build(file)
	w.BuildFails("nondeterministic", "--check", "--keep-going", file)
	conflict := harness.DecodeLines[struct{ ID string }](t, w.JSON(0, "conflicts"))[0]
	b.open(root + "conflicts")
	b.await("#conflicts", "test")
	b.expect(fmt.Sprintf("new URL(document.querySelector('#conflicts a').href).searchParams.get('step') == %q", conflict.ID))
	b.click("#conflicts a")
	b.await("#result", "a rerun differs", conflict.ID)
}

func TestAStepOfACheckShowsItsOwnRun(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	file := w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{
			"steady": harness.Shell("od -An -N8 -tx8 /dev/urandom; "+gate.Then("touch out"), nil),
			"dice":   harness.Shell("od -N16 /dev/urandom >out", harness.Inputs{"in": "steady^out"}),
		},
		Outputs: harness.Names{"out": "dice^out"},
	})
	first := w.Detach(file)
	gate.Open()
	w.Wait(first)
	firstLog := w.Quarry("logs", first, "steady").Expect(t, 0).Stdout

	id := w.Detach("--check", file)
	gate.AwaitArrival()
	b.open(stepPage(root, id, "dice"))
	b.await("#state", "waiting")
	b.open(stepPage(root, id, "steady"))
	b.await("#state", "running")
	b.await("#log", "\n")
	if b.await("#following", "following"); b.text("#log") == firstLog {
		t.Errorf("the rerun shows %q, and the first run printed %q", b.text("#printed"), firstLog)
	}
	gate.Open()
	w.WaitFails("nondeterministic", id)
	b.await("#state", "succeeded")
	b.await("#result", "It ran again", "First run")
	b.await("#log", "the log of the first run", firstLog)
	if steps := w.Steps(id); !slices.ContainsFunc(steps, func(line harness.StepLine) bool { return line.Name == "steady" && line.How == "ran" }) {
		t.Errorf("the steps are %+v", steps)
	}
}

func TestAStepWhileNoCacheNodeAnswers(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--caches=1", "--builders=1")
	w := c.Workspace(t)
	root := serve(t, w)
	id := w.Build(w.WriteRecipe("build.json", harness.Only(harness.Shell("echo printed; touch out", nil)))).ID
	cache := c.Role("cache")[0]
	cache.Kill(t)
	b.open(stepPage(root, id, "only"))
	b.await("main", "no cache node answers")
	c.Leader(t).Kill(t) // the next has yet to read the recipe
	w.Quarry("logs", id, "only").Expect(t, 69, "no cache node answers")
	b.open(stepPage(serve(t, w), id, "only"))
	b.await("main", "no cache node answers")
	cache.Restart(t)
	b.await("#log", "printed")
}

func TestADrainedBuilderHasNoSlotsToOffer(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=2", "--slots=2")
	w := c.Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	w.Quarry("cluster", "drain", "builder-1").Expect(t, 0)
	w.Detach(w.WriteRecipe("build.json", offering(harness.Steps{"a": harness.Shell(gate.Then("echo a >out"), nil), "b": harness.Shell(gate.Then("echo b >out"), nil)})))
	b.open(root + "builders")
	b.await("#totals", "2 of 2slots on 1 builder")
	b.expect("document.querySelector('#fleet a[href*=builder-1]').className == 'staging'")
}

func TestConflictsOfABuildAreItsOwn(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root := serve(t, w)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("od -N16 /dev/urandom >out", nil)))
	w.Build(file)
	checks := []string{w.BuildFails("nondeterministic", "--check", file).ID, w.BuildFails("nondeterministic", "--check", file).ID}
	for _, id := range checks {
		b.open(root + "builds/" + id)
		b.await("#failure", "The conflict")
		b.click("#failure a[href*='conflicts']")
		b.await("#conflicts", id)
		b.expect("document.querySelectorAll('#conflicts .card').length == 1")
	}
}

func TestNamesKeepTheirSpacesAndLineEnds(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root := serve(t, w)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("touch out", nil)))
	other, id := w.Build("--user", "twolines", file).ID, w.Build("--user", "two\nlines", file).ID
	spaced := w.Build("--user", "far   apart", file).ID
	b.open(root)
	b.await("#builds", id)
	b.expect(fmt.Sprintf("document.querySelector('#build-%s .name').innerText == 'far   apart'", spaced))
	b.click("#build-" + id + " .name a")
	b.awaitTrue("location.search.includes('user=') && document.readyState == 'complete'")
	b.click("form button")
	b.awaitTrue("location.search.includes('state=') && document.readyState == 'complete'")
	if shown := b.text("#builds"); !strings.Contains(shown, id) || strings.Contains(shown, other) {
		t.Errorf("the filter shows %q", shown)
	}
}
