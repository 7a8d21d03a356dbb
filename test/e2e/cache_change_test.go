package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// addCache adds a node to a local cluster as the manual says, and returns it.
func addCache(t *testing.T, cluster *harness.Cluster, w *harness.Workspace, name string) *harness.Node {
	t.Helper()
	adding := w.Start("cluster", "add-cache", "--dir", cluster.Dir, name)
	file := filepath.Join(cluster.Dir, "config", name+".json")
	harness.Await(t, "the node's file", func() bool { _, err := os.Stat(file); return err == nil || adding.Exited() })
	node := &harness.Node{Name: name, Role: "cache", Dir: filepath.Join(cluster.Dir, "data", name), Argv: []string{harness.Program(t), "node", file}}
	node.Restart(t)
	adding.Wait().Expect(t, 0, "quarry node "+file)
	return node
}

// A steadyLoad builds new recipes, with small and large outputs, one after another.
type steadyLoad struct {
	t       *testing.T
	w       *harness.Workspace
	stop    atomic.Bool
	count   atomic.Int64
	running sync.WaitGroup
	results []harness.Result
}

func startSteadyLoad(t *testing.T, w *harness.Workspace) *steadyLoad {
	t.Helper()
	l := &steadyLoad{t: t, w: w}
	file := w.WriteRecipe("load/build.json", recipe{
		Steps: steps{
			"small": shell("cat src >out; echo small >>out", inputs{"src": "./src"}),
			"large": shell(`cat in >out; [ $(($(head -1 in) % 8)) != 0 ] || head -c 2200000 /dev/zero >>out`, inputs{"in": "small^out"}),
		},
		Outputs: names{"small": "small^out", "large": "large^out"},
	})
	l.running.Go(func() {
		for i := 0; !l.stop.Load(); i++ {
			if err := os.WriteFile(w.Path("load/src"), fmt.Appendln(nil, i), 0o644); err != nil {
				t.Error(err)
			}
			l.results = append(l.results, w.Quarry("build", "--json", file))
			l.count.Add(1)
		}
	})
	t.Cleanup(l.end)
	l.awaitMore()
	return l
}

func (l *steadyLoad) awaitMore() {
	l.t.Helper()
	want := l.count.Load() + 3
	harness.Await(l.t, "more builds", func() bool { return l.count.Load() >= want })
}

func (l *steadyLoad) end() {
	l.stop.Store(true)
	l.running.Wait()
}

// check ends the load, and demands that every build succeeded and that all it reported can be fetched.
func (l *steadyLoad) check() {
	l.t.Helper()
	l.end()
	for _, result := range l.results {
		for _, output := range harness.Decode[harness.Build](l.t, result.Expect(l.t, 0)).Outputs {
			l.w.Cat(output)
		}
	}
	l.t.Logf("%d builds", len(l.results))
}

// withFrozenFile returns a workspace whose client file stays as it is now.
func withFrozenFile(t *testing.T, w *harness.Workspace) *harness.Workspace {
	t.Helper()
	data, err := os.ReadFile(w.Config)
	harness.Check(t, err)
	return w.With(w.Path(w.Write("original.json", string(data))))
}

func TestEveryCacheNodeIsReplacedUnderLoad(t *testing.T) {
	cluster, w := onOwn(t, "--builders=2")
	original, old := withFrozenFile(t, w), cluster.Role("cache")
	w.Quarry("cluster", "drain", old[0].Name).Expect(t, 2, "add another first")
	load := startSteadyLoad(t, original)
	gate := harness.NewGate(t) // this step stores its output long after its builder's first list is void
	long := original.Detach(w.WriteRecipe("long.json", only(shell(gate.Then("cat src >out"), inputs{"src": "./" + w.Write("early", "early")}))))
	gate.AwaitArrival()

	// One is dead, with its disk, before its replacement comes.
	old[0].Kill(t)
	old[0].Wipe(t)
	fourth := addCache(t, cluster, w, "cache-4")
	equal(t, "remove", change(t, w, "remove", old[0].Name), "removed")
	load.awaitMore()

	// One is drained while an heir loses its disk, the leader dies, and the command is interrupted.
	addCache(t, cluster, w, "cache-5")
	equal(t, "drain", change(t, w, "drain", old[1].Name), "drained")
	equal(t, "undrain", change(t, w, "undrain", old[1].Name), "active")
	load.awaitMore()
	removing := w.Start("cluster", "remove", old[1].Name)
	harness.Await(t, "the drain to begin", func() bool { return removing.Exited() || w.Status().Node(old[1].Name).State != "" })
	fourth.Kill(t)
	removing.Terminate()
	leader := cluster.Leader(t)
	leader.Kill(t)
	fourth.Wipe(t)
	fourth.Restart(t)
	leader.Restart(t)
	change(t, w, "remove", old[1].Name)
	harness.AwaitDeath(t, old[1].PID)
	load.awaitMore()

	sixth := addCache(t, cluster, w, "cache-6")
	equal(t, "remove", change(t, w, "remove", old[2].Name), "removed")
	harness.AwaitDeath(t, old[2].PID)
	load.awaitMore()
	gate.Open()
	original.Cat(original.Wait(long).Outputs["out"])

	sixth.Kill(t) // the new nodes survive a loss by themselves
	load.awaitMore()
	load.check()
	original.Quarry("cat", harness.Digest("never stored")).Expect(t, 1)
	for _, node := range old {
		equal(t, "a removed node's line of status", original.Status().Node(node.Name).Name, "")
	}
	w.Quarry("cluster", "add-cache", "--dir", cluster.Dir, old[0].Name).Expect(t, 2, "never used twice")
}

func TestAClusterResumesInTheMiddleOfAChange(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	output := w.Build(w.WriteRecipe("build.json", only(shell(random, nil)))).Outputs["out"]
	var added []*harness.Node
	for _, name := range []string{"cache-2", "cache-3", "cache-4"} {
		added = append(added, addCache(t, cluster, w, name))
	}
	equal(t, "drain", change(t, w, "drain", "--dir", cluster.Dir, "cache-1"), "drained")
	cluster.Process().Terminate()
	for _, node := range added {
		node.Kill(t)
	}
	cluster.Resume(t)
	equal(t, "cache nodes", len(cluster.Role("cache")), 4)
	equal(t, "remove", change(t, w, "remove", "cache-1"), "removed")
	cluster.Process().Terminate()
	cluster.Resume(t)
	equal(t, "cache nodes", len(cluster.Role("cache")), 3)
	cluster.Role("cache")[0].Kill(t)
	w.Cat(output)
	w.Build(w.WriteRecipe("build.json", only(shell("echo again >out", nil))))
}

func TestDrainedCacheNodesCanBeStoppedAtNoCost(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--caches=5", "--builders=1")
	caches := cluster.Role("cache")
	output := w.Build(w.WriteRecipe("build.json", only(shell(random, nil)))).Outputs["out"]
	equal(t, "drain", change(t, w, "drain", caches[0].Name), "drained")
	interrupted := w.Start("cluster", "drain", caches[1].Name)
	harness.Await(t, "the drain to begin", func() bool { return w.Status().Node(caches[1].Name).State != "" })
	interrupted.Terminate()
	awaitState(t, w, caches[1], "drained")

	// The third is the one loss that the others must bear. A change then needs both that are left, and no drained witness.
	for _, node := range caches[:3] {
		node.Kill(t)
		cluster.AwaitDown(t, node)
	}
	w.Cat(output)
	w.Quarry("cat", harness.Digest("never stored")).Expect(t, 1)
	equal(t, "a stopped node", w.Status().Node(caches[0].Name).State, "drained")
	equal(t, "remove", change(t, w, "remove", caches[0].Name), "removed")
	caches[2].Wipe(t)
	caches[2].Restart(t)
	harness.Await(t, "the wiped node to be synced", func() bool { return w.Status().Node(caches[2].Name).Synced })

	caches[1].Restart(t)
	equal(t, "undrain", change(t, w, "undrain", caches[1].Name), "active")
	harness.Await(t, "the node to be a synced witness again", func() bool {
		type member struct {
			Name    string
			Witness bool
		}
		list := harness.Decode[struct{ Members []member }](t, w.Quarry("cluster", "members", "--json").Expect(t, 0))
		return slices.Contains(list.Members, member{caches[1].Name, true}) && w.Status().Node(caches[1].Name).Synced
	})
	w.Build(w.WriteRecipe("build.json", only(shell("echo again >out", nil))))
}

func TestTwoDeadCacheNodesAreRemovedOnlyByForce(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--caches=5", "--builders=1")
	caches := cluster.Role("cache")
	for _, node := range caches[:2] {
		node.Kill(t)
		cluster.AwaitDown(t, node)
	}
	w.Quarry("cluster", "drain", caches[2].Name).Expect(t, 2, "only 2 other cache nodes are up")
	var removals []*harness.Process
	for _, node := range caches[:2] {
		removals = append(removals, w.Start("cluster", "remove", node.Name))
	}
	harness.Await(t, "advice", func() bool { return strings.Contains(removals[0].Stderr(), "--force") })
	equal(t, "remove by force", change(t, w, "remove", "--force", caches[0].Name), "removed")
	for _, removal := range removals {
		removal.Wait().Expect(t, 0)
	}
	w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
}

func TestARemovalSaysThatItWaitsForDeadWitnesses(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--caches=4", "--builders=0")
	caches := cluster.Role("cache")
	for _, node := range caches[:2] {
		node.Kill(t)
		cluster.AwaitDown(t, node)
	}
	removal := w.Start("cluster", "remove", "--force", caches[0].Name)
	harness.Await(t, "advice", func() bool {
		return strings.Contains(removal.Stderr(), "start cache-1 or cache-2, on an empty directory")
	})
	caches[1].Wipe(t)
	caches[1].Restart(t)
	removal.Wait().Expect(t, 0)
}

func TestABuilderFindsAMovedCacheNodeThatItsFileDoesNotName(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=0")
	w.Start("node", joinAs(t, w, "early", "builder"))
	added := addCache(t, cluster, w, "cache-2")
	equal(t, "before the move", textOf(w, only(shell("echo before >out", nil))), "before\n")

	nodes := slices.Concat(cluster.Nodes, []*harness.Node{added})
	for _, node := range nodes {
		node.Kill(t)
	}
	old := definitionOf(t, cluster).Caches[1].Address
	w.Shell("cd '" + cluster.Dir + "'; sed -i 's/" + old + `"/` + unusedAddress(t) + `"/' client.json config/*.json`)
	for _, node := range nodes {
		node.Restart(t)
	}
	equal(t, "after the move", textOf(w, only(shell("echo after >out", nil))), "after\n")
}
