package e2e_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

// A pastCluster has been backed up, has gone on a little, and has stopped.
type pastCluster struct {
	*harness.Cluster
	backup, recipe   string
	build            harness.Build
	unfinished       string
	gate             *harness.Gate // at which the unfinished build waits
	trace, conflicts string
	rules, steps     string
	pins             string
}

func backedUp(t *testing.T, flags ...string) (*pastCluster, *harness.Workspace) {
	t.Helper()
	c, w := onOwn(t, flags...)
	old := &pastCluster{Cluster: c, backup: w.Path("ledger.backup"), gate: harness.NewGate(t)}
	w.Write("source", "text\n")
	old.recipe = w.WriteRecipe("build.json", recipe{
		Steps:   steps{"a": shell("cat in in >out", inputs{"in": "./source"}), "b": shell("wc -l <in >out", inputs{"in": "a^out"})},
		Outputs: names{"out": "b^out"},
	})
	quarantine(t, w, stepNamed(w, w.Build(old.recipe).ID, "a").ID)
	old.build = w.Build(old.recipe, "--key=release")
	dice := w.WriteRecipe("dice.json", only(shell(random, nil)))
	w.Build(dice)
	w.BuildFails("nondeterministic", dice, "--check")
	old.unfinished = w.Detach(w.WriteRecipe("slow.json", only(shell(old.gate.Then("touch out"), nil))))
	if len(c.Role("cache")) > 1 { // so that their disks hold a later list of members than any new cluster has
		w.Quarry("cluster", "drain", "cache-4").Expect(t, 0)
		w.Quarry("cluster", "remove", "cache-4").Expect(t, 0)
	}
	old.trace, old.conflicts = w.JSON(0, "trace", "--all").Stdout, w.JSON(0, "conflicts").Stdout
	old.pins = w.JSON(0, "pin", "release", old.build.ID).Stdout
	old.rules, old.steps = w.Quarry("cluster", "quarantines").Stdout, w.JSON(0, "steps", old.build.ID).Stdout

	contains(t, "the summary", w.Quarry("cluster", "backup", old.backup).Expect(t, 0).Stdout, "5 builds  4 entries  1 conflict  1 quarantine")
	w.Quarry("cluster", "backup", old.backup).Expect(t, 2, "already exists")
	w.Cancel(old.unfinished)
	old.gate.AwaitEmpty()
	c.Process().Terminate()
	return old, w
}

func (old *pastCluster) checkLedger(t *testing.T, w *harness.Workspace) {
	t.Helper()
	equal(t, "the trace", w.JSON(0, "trace", "--all").Stdout, old.trace)
	equal(t, "the conflicts", w.JSON(0, "conflicts").Stdout, old.conflicts)
	equal(t, "the rules", w.Quarry("cluster", "quarantines").Stdout, old.rules)
	pin, _, _ := strings.Cut(old.pins, `"size"`) // which a renewal may change
	contains(t, "the pins", w.JSON(0, "pins").Stdout, pin)
	sameOutputs(t, w.Wait(old.build.ID).Outputs, old.build.Outputs)
}

// freeAddresses names the host "localhost", which no cluster of "quarry up" does.
func freeAddresses(t *testing.T, count int) string {
	t.Helper()
	var addresses []string
	for range count {
		reservation, err := cluster.Reserve("")
		harness.Check(t, err)
		t.Cleanup(reservation.Release)
		_, port, _ := net.SplitHostPort(reservation.Address())
		addresses = append(addresses, "localhost:"+port)
	}
	return strings.Join(addresses, ",")
}

func TestRestoreIntoALargerClusterWithTheOldCachesDisks(t *testing.T) {
	old, w := backedUp(t, "--caches=4", "--builders=1", "--slots=2")
	w.Quarry("cluster", "init", "--dir=new", "--builders=1", "--schedulers", freeAddresses(t, 5), "--caches", freeAddresses(t, 4)).Expect(t, 0)
	harness.Check(t, os.Mkdir(w.Path("new/config/data"), 0o700))
	for i, cache := range old.Role("cache")[:3] {
		harness.Check(t, os.Rename(cache.Dir, w.Path(fmt.Sprint("new/config/data/cache-", 4-i))))
	}
	files, err := filepath.Glob(w.Path("new/config/*.json"))
	harness.Check(t, err)
	restored := &harness.Cluster{Dir: w.Path("new")}
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".json")
		restored.Nodes = append(restored.Nodes, &harness.Node{Name: name, Argv: []string{harness.Program(t), "node", file}})
		if !strings.HasPrefix(name, "builder") {
			w.Quarry("cluster", "restore", old.backup, file).Expect(t, 0)
		}
	}
	w.Quarry("cluster", "restore", old.backup, "new/config/scheduler-1.json").Expect(t, 2, "overwrites none")
	for _, node := range restored.Nodes {
		node.Restart(t)
	}
	restored.AwaitSynced(t)

	w = w.With(restored.Config())
	old.checkLedger(t, w)
	equal(t, "the steps", w.JSON(0, "steps", old.build.ID).Stdout, old.steps)
	equal(t, "the output", w.Cat(old.build.Outputs["out"]), "2\n")
	equal(t, "the key's build", w.Build(old.recipe, "--key=release").ID, old.build.ID)
	restored.Leader(t).Kill(t)
	equal(t, "the steps of a repeat", history(w, w.Build(old.recipe).ID), "a:cached b:cached")
	old.gate.Open()
	w.Wait(old.unfinished)
	harness.Await(t, "the unfinished build's step to be the only one that ran", func() bool { return w.Status().Executions == 1 })
}

func TestRestoreWithEmptyCaches(t *testing.T) {
	old, w := backedUp(t, small("--slots=2")...)
	whole := w.Read("ledger.backup")
	w.Write("short", whole[:len(whole)-1])
	w.Write("flipped", strings.Replace(whole, "builder-1", "builder-2", 1))
	for _, file := range []string{"short", "flipped", "source", "absent"} {
		w.Quarry("up", "--dir=refused", "--restore", file).Expect(t, 2, file)
	}
	if _, err := os.Stat(w.Path("refused")); err == nil {
		t.Error("a refused restore left a directory")
	}
	w.Quarry("up", "--dir", old.Dir, "--restore", old.backup).Expect(t, 2, "overwrites none")

	restored := harness.Up(t, "--builders=1", "--restore", old.backup)
	w = w.With(restored.Config())
	w.Cancel(old.unfinished)
	old.checkLedger(t, w)
	w.Quarry("steps", old.build.ID).Expect(t, 1, "quarry: the cache no longer has this build's files")
	w.Quarry("why", old.build.ID, "a").Expect(t, 1, "quarry: the cache no longer has this build's files")
	repeat := w.Build(old.recipe)
	sameOutputs(t, repeat.Outputs, old.build.Outputs)
	equal(t, "the old build's steps", w.JSON(0, "steps", old.build.ID).Stdout, old.steps)
	equal(t, "the rebuilt output", w.Cat(repeat.Outputs["out"]), "2\n")

	// The restored rows are in no log, so a scheduler that has lost its disk needs a checkpoint.
	emptied := restored.Leader(t)
	emptied.Kill(t)
	emptied.Wipe(t)
	emptied.Restart(t)
	restored.AwaitSynced(t)
	old.checkLedger(t, w)
}
