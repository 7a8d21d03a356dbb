package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func awaitCollection(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.Await(t, "every blob to leave the disks", func() bool {
		for _, node := range cluster.Role("cache") {
			if files, err := filepath.Glob(filepath.Join(node.Dir, "blobs-v*", "[lp]*", "*")); err != nil || len(files) > 0 {
				return false
			}
		}
		return true
	})
}

func TestOldBuildsAreCollectedAndTheirHitsRerun(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--retention", "5s")
	w := cluster.Workspace(t)
	w.Write("source", "text")
	steady := w.WriteRecipe("steady.json", harness.Only(harness.Shell("cat in in >out", harness.Inputs{"in": "./source"})))
	random := w.WriteRecipe("random.json", harness.Only(harness.Shell("head -c 3000000 /dev/urandom >out", nil)))
	first := w.Build(steady, "--key", "nightly")
	w.Build(random)
	other := w.WriteRecipe("other.json", harness.Only(harness.Shell("printf other >out", nil)))
	w.Build(other)

	awaitCollection(t, cluster)
	w.Quarry("wait", first.ID).Expect(t, 2)

	again := w.Build(steady, "-o", "out")
	if again.Outputs["out"] != first.Outputs["out"] || w.Read("out/out") != "texttext" {
		t.Errorf("the rerun gave %+v", again.Outputs)
	}
	w.BuildFails("nondeterministic", random, "--key", "nightly") // the key is free again

	// The restarted node cannot say what it may have lost, so no miss can be proved.
	caches := cluster.Role("cache")
	caches[0].Kill(t)
	caches[1].Kill(t)
	caches[1].Restart(t)
	if w.Build(other, "-o", "out"); w.Read("out/out") != "other" {
		t.Errorf("the rerun beside a dead and a restarted cache node gave %q", w.Read("out/out"))
	}
}

func TestAStepThatIsRerunAfterCollectionHasALog(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--retention", "5s", "--schedulers=1", "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	file := w.WriteRecipe("build.json", recipe{Steps: steps{"s": shell("date +%s%N; echo same >out", nil)}, Outputs: names{"out": "s^out"}})
	w.Build(file)
	awaitCollection(t, cluster)
	if result := w.Quarry("logs", w.Build(file).ID, "s"); result.Code != 0 {
		t.Errorf("the rerun has no log: %s", result.Stderr)
	}
}

func TestStepsAndLogsGiveARerunsLogOrSayThatThereIsNone(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w, steady, first, gate := cluster.Workspace(t), harness.NewGate(t), harness.NewGate(t), harness.NewGate(t)
	keepFor := func(retention string) {
		cluster.Process().Terminate().Expect(t, 0)
		cluster.Resume(t, "--retention", retention)
	}
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"steady":  shell("echo steady; "+steady.Then("echo 1 >out"), nil),
			"silent":  shell(fallible(first)+"; sed -n /137/p out; echo 2 >out", inputs{"in": "steady^out"}),
			"varying": shell("date +%s%N; "+gate.Then("echo rest; echo same >out"), inputs{"in": "silent^out"}),
		},
		Outputs: names{"out": "varying^out"},
	})
	id := w.Detach(file)
	steady.Open()
	first.Open()
	gate.Open()
	w.Wait(id)
	keepFor("5s")
	awaitCollection(t, cluster)
	keepFor("1h")

	id = w.Detach(file)
	steady.AwaitArrival()
	repeated := w.Start("logs", id, "steady", "-f")
	harness.Await(t, "the line that is printed again", func() bool { return repeated.Stdout() != "" })
	steady.Open()
	mislead(t, first) // so that step prints nothing this time
	gate.AwaitArrival()
	follower := w.Start("logs", id, "varying", "-f")
	harness.Await(t, "the rerun's first line", func() bool { return strings.HasSuffix(follower.Stdout(), "\n") })
	gate.Open()
	w.Wait(id)
	repeated.Wait().Expect(t, 0, "This is the log of the first run")
	followed := follower.Wait().Expect(t, 0).Stdout
	equal(t, "the rerun's log", w.Quarry("logs", id, "varying").Expect(t, 0, "the last rerun").Stdout, followed)
	equal(t, "its lines", strings.Count(followed, "\n"), 2)
	w.Quarry("logs", id, "silent").Expect(t, 2, "no longer has the log of the step's first run")

	lines := map[string]harness.StepLine{}
	for _, line := range stepsOnceTheCacheAnswers(t, w, id) {
		lines[line.Name] = line
	}
	equal(t, "the digest of the log that is gone", lines["silent"].Log, "")
	equal(t, "it is called lost", lines["silent"].LogLost, true)
	equal(t, "the log that is listed for the rerun", w.Quarry("cat", lines["varying"].Log).Expect(t, 0).Stdout, followed)
	equal(t, "the log that was printed again", w.Quarry("cat", lines["steady"].Log).Expect(t, 0).Stdout, "steady\n")
	equal(t, "that is called lost", lines["steady"].LogLost, false)
}

func TestBadRetentionIsNamed(t *testing.T) {
	t.Parallel()
	w := harness.NewWorkspace(t)
	w.Quarry("up", "--dir", w.Path("farm"), "--retention", "1s").Expect(t, 2, "retention", "30d")
	if _, err := os.Stat(w.Path("farm")); err == nil {
		t.Error("a cluster was begun")
	}
}
