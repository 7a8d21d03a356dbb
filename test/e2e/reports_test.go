package e2e_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// testStep has no outputs, and the reports "junit" and "more".
func testStep(script string) harness.Step {
	return harness.Step{Run: []string{"sh", "-c", script}, Reports: names{"junit": "results/junit.xml", "more": "more"}}
}

// suite returns a recipe that needs all the steps.
func suite(all steps) recipe {
	r := recipe{Steps: all, Outputs: names{}}
	for name := range all {
		r.Outputs[harness.Digest(name)] = name + "^out"
	}
	return r
}

func linesByName(w *harness.Workspace, id string) map[string]harness.StepLine {
	lines := map[string]harness.StepLine{}
	for _, line := range w.Steps(id) {
		lines[line.Name] = line
	}
	return lines
}

// ageOut has all that is not pinned collected, and then keeps what comes for an hour.
func ageOut(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, retention := range []string{"5s", "1h"} {
		cluster.Process().Terminate().Expect(t, 0)
		if cluster.Resume(t, "--retention", retention); retention == "5s" {
			awaitCollection(t, cluster)
		}
	}
}

func TestReportsAreKeptHoweverAStepEnds(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	write := func(text string) string { return fmt.Sprintf("printf %s >results/junit.xml; : %s; ", text, w.Salt) }
	slow, forgets := testStep(write("slow")+"sleep 100"), testStep(write("forgets"))
	slow.Timeout, forgets.Outputs = "5s", names{"out": "out"}
	file := w.WriteRecipe("build.json", suite(steps{
		"passes": testStep(write("passes") + "mkdir -p real/d; echo deep >real/d/f; ln -s real more"),
		"fails":  testStep(write("fails") + "mkfifo more; chmod 0 results/junit.xml results; false"),
		"slow":   slow, "forgets": forgets, "silent": testStep(": " + w.Salt),
	}))
	for _, passed := range []string{"ran", "cached"} {
		id := harness.Decode[harness.Build](t, w.JSON(1, "build", file, "--keep-going", "--reports", "r")).ID
		w.JSON(1, "wait", id, "--reports", passed)
		lines := linesByName(w, id)
		for _, name := range []string{"passes", "fails", "slow", "forgets"} {
			path := "/" + name + "/junit"
			if w.Cat(lines[name].Reports["junit"]) != name || w.Read("r"+path) != name || w.Read(passed+path) != name {
				t.Errorf("the report of %s is wrong", name)
			}
		}
		if lines["passes"].How != passed || w.Read("r/passes/more/d/f") != "deep\n" || len(lines["fails"].Reports) != 1 ||
			lines["silent"].Reports == nil || len(lines["silent"].Reports) > 0 {
			t.Errorf("got %+v", lines)
		}
	}
}

func TestReportsAreNeverCompared(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	plain := testStep("mkdir -p results; date +%s%N >results/junit.xml; echo " + w.Salt + " >results/kept")
	inWorkspace := plain
	inWorkspace.Workspace = &harness.StepWorkspace{}
	file := w.WriteRecipe("build.json", suite(steps{"plain": plain, "workspace": inWorkspace}))
	w.Build(file, "--reports", "first", "-o", "out")
	w.Build(file, "--check")
	w.Build(file, "--reports", "hit")
	w.Shell("diff -r first hit && test -s hit/workspace/junit && test -s hit/plain/junit && test -s out/*/results/kept")
}

func TestReportsStayInTheirDirectoryAndReplaceNoSource(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	all := steps{}
	for i, name := range []string{
		"a", "a/b", "a/junit", "a/junit/c", "a/../../up", "/root", ".", "..", strings.Repeat("é", 300),
	} {
		all[name] = testStep(fmt.Sprint("echo ", i, " >results/junit.xml # ", w.Salt))
	}
	w.Write("in/r/a/mine", "mine\n")
	w.Build(w.WriteRecipe("build.json", suite(all)), "--reports", "in/r")
	got := w.Shell("ls -A in; find in/r -type f | xargs cat | sort; cat in/r/a/b/junit")
	if strings.Join(strings.Fields(got), " ") != "r 0 1 2 3 4 5 6 7 8 mine 1" {
		t.Errorf("got %q", got)
	}
	reader := testStep("cp src/junit results/junit.xml; echo more >>results/junit.xml")
	reader.Inputs = inputs{"src": "./src"}
	w.Write("src/junit", w.Salt)
	w.WriteRecipe("build.json", suite(steps{"src": reader}))
	w.Quarry("build", "build.json", "--reports", ".").Expect(t, 2, "would replace")
	if w.Read("src/junit") != w.Salt {
		t.Error("the source was replaced")
	}
	w.Quarry("build", "build.json", "--reports", "build.json").Expect(t, 2, "not a directory")
}

func TestAHitWhoseReportsAreGoneRunsAgainOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	// The pin keeps the output of "varying" and not its report, so it gets a new identity, and no conflict.
	varying := testStep("date +%s%N >results/junit.xml; date +%s%N. >out")
	varying.Outputs, varying.Reproducible = names{"out": "out"}, new(false)
	file := w.WriteRecipe("build.json", suite(steps{
		"steady": testStep("date +%s%N >results/junit.xml"), "varying": varying, "bad": testStep("false"),
	}))
	run := func() map[string]harness.StepLine {
		return linesByName(w, w.BuildFails("step_failed", file, "--keep-going", "--reports", "r").ID)
	}
	before := run()
	w.Quarry("pin", "output", put(t, w, w.Write("output", w.Cat(before["varying"].Outputs["out"])))).Expect(t, 0)
	cluster.Process().Terminate().Expect(t, 0)
	cluster.Resume(t, "--retention=5s")
	for _, name := range []string{"steady", "varying"} {
		report := before[name].Reports["junit"].Digest
		harness.Await(t, "a report to go", func() bool { return w.Quarry("cat", report).Code == 1 })
	}
	cluster.Process().Terminate().Expect(t, 0)
	cluster.Resume(t, "--retention=1h")
	rerun, hit := run(), run()
	for _, name := range []string{"steady", "varying"} {
		first, second, third := before[name], rerun[name], hit[name]
		lapsed := name == "varying"
		if (second.ID != first.ID) != lapsed || (second.Outputs["out"] != first.Outputs["out"]) != lapsed ||
			third.ID != second.ID || second.How == "failed" ||
			second.Reports["junit"] == first.Reports["junit"] || third.Reports["junit"] != second.Reports["junit"] ||
			w.Cat(third.Reports["junit"]) != w.Read("r/"+name+"/junit") {
			t.Errorf("got %+v, %+v and %+v", first, second, third)
		}
	}
	equal(t, "the conflicts", w.JSON(0, "conflicts").Stdout, "")
}

func TestAPipeInAReportCostsNoOtherFile(t *testing.T) {
	w := onShared(t)
	test := testStep("mkdir -p more/run; printf kept >more/log; mkfifo more/run/pipe results/junit.xml; exit 1")
	w.Quarry("build", w.WriteRecipe("build.json", only(test)), "--reports", "reports").Expect(t, 1)
	equal(t, "the report", w.Read("reports/only/more/log"), "kept")
}

func TestARerunThatDiffersHasItsReports(t *testing.T) {
	_, w := onOwn(t, small()...)
	test := testStep("date +%s%N >results/junit.xml; date +%s%N. >out")
	test.Outputs = names{"out": "out"}
	file := w.WriteRecipe("build.json", only(test))
	w.Build(file, "--reports", "first")
	w.BuildFails("nondeterministic", file, "--check", "--reports", "second")
	if w.Read("first/only/junit") == w.Read("second/only/junit") {
		t.Error("the check gave the first run's report")
	}
}

func TestAFailureSaysThatItsReportsWerePastALimit(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	script := ": " + w.Salt + "; mkdir more; for i in $(seq 64); do truncate -s 8G more/$i; done; echo last; false"
	file := w.WriteRecipe("build.json", suite(steps{"huge": testStep(script)}))
	w.Quarry("build", file).Expect(t, 1, "step_failed", "its reports were not kept", "last")
}

func TestAWaitRemovesNoReportOfAnotherRecipe(t *testing.T) {
	w := onShared(t)
	w.Wait(w.Detach(w.WriteRecipe("a.json", only(testStep("echo kept >results/junit.xml")))), "--reports=r")
	before := w.Shell("find r -type f")
	contains(t, "the reports", before, "only")
	broken := recipe{Steps: steps{"gen": harness.ShellGenerator("false", nil)}, Outputs: names{"out": "gen^out^out"}}
	w.Quarry("wait", w.Detach(w.WriteRecipe("b.json", broken)), "--reports=r").Expect(t, 1)
	equal(t, "the reports", w.Shell("find r -type f"), before)
}

func TestReportsRemoveNothingThatNoCommandWrote(t *testing.T) {
	w, s := onShared(t), shell("echo >r; echo >out", nil)
	build := func(report string) {
		s.Reports = names{report: "r"}
		w.Build(w.WriteRecipe("build.json", suite(steps{"test": s, ".": s})), "--reports=r")
	}
	s.Reports = names{"coverage": "r"}
	w.Build(w.WriteRecipe("build.json", suite(steps{"test": s})), "--reports=r")
	w.Shell("rm r/test/coverage")
	mine := []string{w.Write("r/test/coverage/notes", "mine"), w.Write("r/docs/manual", "mine")}
	build("docs")
	for _, file := range mine {
		equal(t, file, w.Read(file), "mine")
	}
}

func TestReportsOnSilentCacheNodesAreNotCalledLost(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--builders=1", "--schedulers=3")
	w := c.Workspace(t)
	id := w.Build(w.WriteRecipe("build.json", suite(steps{"test": testStep("echo passed > more")}))).ID
	w.Steps(id) // the leader now knows the recipe
	for _, node := range c.Role("cache") {
		node.Signal(t, syscall.SIGSTOP)
	}
	silent := w.JSON(0, "steps", id).Stdout
	for _, node := range c.Role("cache") {
		node.Signal(t, syscall.SIGCONT)
	}
	if strings.Contains(silent, "reports_lost") || !strings.Contains(silent, `"reports_unavailable":true`) {
		t.Errorf("while the cache was silent: %s", silent)
	}
	harness.Await(t, "the reports to be listed again", func() bool { return len(w.Steps(id)[0].Reports) == 1 })
}
