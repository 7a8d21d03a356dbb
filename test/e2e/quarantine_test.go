package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/stopwatch"
	"github.com/quarrylabs/quarry/test/harness"
)

type rule struct {
	Steps           []string
	Builder, Reason string
	Entries         int
}

func quarantine(t *testing.T, w *harness.Workspace, args ...string) rule {
	t.Helper()
	return harness.Decode[rule](t, w.Quarry(append([]string{"cluster", "quarantine", "--json"}, args...)...).Expect(t, 0))
}

func stepNamed(w *harness.Workspace, build, name string) (found harness.StepLine) {
	for _, line := range w.Steps(build) {
		if line.Name == name {
			found = line
		}
	}
	return found
}

// fallible returns a script that writes 137 to "out" if its gate is opened, and 143 after mislead.
func fallible(gate *harness.Gate) string {
	return strings.Replace(gate.Command(), "true", "echo $? >out", 1)
}

// mislead stands for a broken builder: the step at the gate succeeds, with a wrong result.
func mislead(t *testing.T, gate *harness.Gate) {
	t.Helper()
	pid := gate.AwaitArrival()
	harness.Check(t, harness.ReleaseOtherwise(pid))
	harness.AwaitDeath(t, pid)
}

func TestWrongResultIsFoundByAnAuditAndQuarantined(t *testing.T) {
	cluster, w := onOwn(t, "--caches=1", "--builders=2", "--slots=8", "--audit-share=1")
	gate := harness.NewGate(t)
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"compile": shell(fallible(gate), nil), "link": shell("cat in in >out", inputs{"in": "compile^out"})},
		Outputs: names{"out": "link^out"},
	})
	first := w.Detach(file)
	mislead(t, gate)
	w.Wait(first)
	bad := stepNamed(w, first, "compile")

	equal(t, "the wrong output, with an audit under way", w.Cat(w.Build(file).Outputs["out"]), "143\n143\n")
	gate.Open()
	type conflict struct {
		ID       string
		Recorded string `json:"recorded_builder"`
		Rejected string `json:"rejected_builder"`
	}
	var conflicts []conflict
	harness.Await(t, "a conflict", func() bool {
		conflicts = harness.DecodeLines[conflict](t, w.JSON(0, "conflicts"))
		return len(conflicts) > 0
	})
	if c := conflicts[0]; c.ID != bad.ID || c.Recorded != bad.Builder || c.Rejected == "" || c.Rejected == bad.Builder {
		t.Errorf("got the conflict %+v for the entry %+v", c, bad)
	}

	moment := bad.Recorded.Format(time.RFC3339Nano)
	equal(t, "entries of a dry run", quarantine(t, w, "--builder", bad.Builder, "--until", "1h", "--dry-run").Entries, 0)
	equal(t, "entries", quarantine(t, w, "--builder", bad.Builder, "--since", moment, "--until", moment, "--reason", "bad RAM").Entries, 1)
	second := w.Detach(file)
	gate.AwaitArrival()
	cluster.Leader(t).Kill(t)
	cluster.Leader(t)
	gate.Open()
	equal(t, "the right output", w.Cat(w.Wait(second).Outputs["out"]), "137\n137\n")
	equal(t, "the steps", history(w, second), "compile:ran link:ran")
	equal(t, "the steps of a repeat", history(w, w.Build(file).ID), "compile:cached link:cached")

	equal(t, "the first build's step", stepNamed(w, first, "compile").ID, bad.ID)
	sameOutputs(t, harness.Decode[harness.Entry](t, w.JSON(0, "trace", bad.ID)).Outputs, bad.Outputs)
	listed := harness.Decode[rule](t, w.Quarry("cluster", "quarantines", "--json").Expect(t, 0))
	if listed.Builder != bad.Builder || listed.Entries != 1 || listed.Reason != "bad RAM" {
		t.Errorf("the rule is listed as %+v", listed)
	}
}

func TestAuditGivesItsSlotToABuild(t *testing.T) {
	_, w := onOwn(t, small("--slots=1", "--audit-share=1")...)
	gate := harness.NewGate(t)
	file := w.WriteRecipe("audited.json", only(shell(gate.Then("touch out"), nil)))
	first := w.Detach(file)
	gate.Open()
	w.Wait(first)
	w.Build(file)
	gate.AwaitArrival()
	equal(t, "another build's output", textOf(w, only(shell("echo next >out", nil))), "next\n")
}

func TestUnreproducibleStepWhoseBytesAreGone(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	file := w.WriteRecipe("build.json", only(shell(random, nil)))
	w.Build(file)
	for range 2 { // the successor meets the same fate
		cache := cluster.Role("cache")[0]
		cache.Kill(t)
		cache.Wipe(t)
		cache.Restart(t)
		cluster.AwaitSynced(t)
		failed := w.BuildFails("nondeterministic", file)
		equal(t, "entries", quarantine(t, w, w.Steps(failed.ID)[0].ID).Entries, 1)
		result := w.Build(file)
		equal(t, "the output", harness.Digest(w.Cat(result.Outputs["out"])), result.Outputs["out"].Digest)
		sameOutputs(t, w.Build(file).Outputs, result.Outputs)
	}
}

func TestQuarantineOfAWorkspaceStepsEntry(t *testing.T) {
	w := onShared(t)
	file := workspaceChain(w, "head -c16 /dev/urandom >a")
	build := func(tree, how string) harness.StepLine {
		t.Helper()
		w.Write("src/unrelated", tree)
		line := w.Steps(w.Build(file).ID)[0]
		equal(t, "the step in tree "+tree, line.How, how)
		return line
	}
	first := build("1", "ran")
	equal(t, "the matched entry", build("2", "cached").ID, first.ID)
	quarantine(t, w, first.ID)
	second := build("2", "ran")
	equal(t, "the entry for a new tree", build("3", "cached").ID, second.ID)
	equal(t, "the entry for the first tree", build("1", "cached").ID, second.ID)
	quarantine(t, w, second.ID)
	third := build("1", "ran")
	equal(t, "the entry after both rules", build("2", "cached").ID, third.ID)
}

func TestBadRulesAreRefused(t *testing.T) {
	w := onShared(t)
	for phrase, args := range map[string][]string{
		"no entry":       {harness.Digest("no step")},
		"either":         {},
		"--since":        {"--builder=b", "--since=yesterday"},
		"before it":      {"--builder=b", "--since=1h", "--until=2h"},
		"with --builder": {harness.Digest(""), "--until=2h"},
	} {
		w.Quarry(append([]string{"cluster", "quarantine"}, args...)...).Expect(t, 2, phrase)
	}
}

// After a reboot, an entry's date is behind the stopwatch's word, just as if its leader's clock had been behind.
func TestAnAdminsRangeGoesByTheStopwatchToo(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	file := w.WriteRecipe("build.json", only(shell("touch out", nil)))
	w.Build(file)
	since := time.Now().Format(time.RFC3339Nano)
	cluster.Process().Terminate().Expect(t, 0)
	time.Sleep(6 * time.Second) // longer than a date and the stopwatch may differ
	cluster.Resume(t)
	equal(t, "entries since, after a restart", quarantine(t, w, "--builder=builder-1", "--since", since).Entries, 0)
	equal(t, "entries until, after a restart", quarantine(t, w, "--builder=builder-1", "--until=1h").Entries, 0)

	cluster.Process().Terminate().Expect(t, 0)
	time.Sleep(6 * time.Second)
	if err := os.Remove(filepath.Join(cluster.Role("scheduler")[0].Dir, stopwatch.File)); err != nil {
		t.Fatal(err)
	}
	cluster.Resume(t)
	equal(t, "entries until", quarantine(t, w, "--builder=builder-1", "--until=1h", "--dry-run").Entries, 1)
	equal(t, "entries of a dry run", quarantine(t, w, "--builder=builder-1", "--since", since, "--dry-run").Entries, 1)
	equal(t, "entries", quarantine(t, w, "--builder=builder-1", "--since", since).Entries, 1)
	equal(t, "the step in the next build", w.Steps(w.Build(file).ID)[0].How, "ran")
}
