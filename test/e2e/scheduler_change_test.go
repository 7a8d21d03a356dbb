package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// newScheduler waits for the file of a scheduler that is being added, and returns the node, not yet started.
func newScheduler(t *testing.T, cluster *harness.Cluster, adding *harness.Process, name string) *harness.Node {
	t.Helper()
	file := filepath.Join(cluster.Dir, "config", name+".json")
	harness.Await(t, "the node's file", func() bool { _, err := os.Stat(file); return err == nil || adding.Exited() })
	node := &harness.Node{Name: name, Role: "scheduler", Dir: filepath.Join(cluster.Dir, "data", name), Argv: []string{harness.Program(t), "node", file}}
	cluster.Nodes = append(cluster.Nodes, node)
	return node
}

func addScheduler(t *testing.T, cluster *harness.Cluster, w *harness.Workspace, name string) *harness.Node {
	t.Helper()
	adding := w.Start("cluster", "add-scheduler", "--dir", cluster.Dir, name)
	node := newScheduler(t, cluster, adding, name)
	node.Restart(t)
	adding.Wait().Expect(t, 0)
	return node
}

func removeScheduler(t *testing.T, cluster *harness.Cluster, w *harness.Workspace, node *harness.Node) {
	t.Helper()
	w.Quarry("cluster", "remove-scheduler", "--dir", cluster.Dir, node.Name).Expect(t, 0)
	harness.AwaitDeath(t, node.PID)
	cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(n *harness.Node) bool { return n == node })
}

// schedulersOf returns the listed schedulers as words of the form NUMBER:STATE.
func schedulersOf(t *testing.T, w *harness.Workspace) string {
	t.Helper()
	type list struct {
		Members []struct{ Name, Role, State string }
	}
	var words []string
	for _, member := range harness.Decode[list](t, w.Quarry("cluster", "members", "--json").Expect(t, 0)).Members {
		if member.Role == "scheduler" {
			words = append(words, strings.TrimPrefix(member.Name, "scheduler-")+":"+member.State)
		}
	}
	return strings.Join(words, " ")
}

func stopNode(t *testing.T, node *harness.Node) {
	t.Helper()
	node.Signal(t, syscall.SIGTERM)
	harness.AwaitDeath(t, node.PID)
}

func TestEverySchedulerIsReplacedUnderLoad(t *testing.T) {
	cluster, w := onOwn(t, "--builders=2")
	original, old := withFrozenFile(t, w), cluster.Role("scheduler")
	load := startSteadyLoad(t, w)
	gate := harness.NewGate(t) // this build's client and builder outlive all the schedulers that they started with
	long := original.Start("build", w.WriteRecipe("long.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()

	old[0].Kill(t)
	fourth := addScheduler(t, cluster, w, "scheduler-4")
	firstFile, err := os.ReadFile(old[0].Argv[2])
	harness.Check(t, err)
	removeScheduler(t, cluster, w, old[0])
	load.awaitMore()

	addScheduler(t, cluster, w, "scheduler-5")
	removeScheduler(t, cluster, w, old[1])
	load.awaitMore()
	equal(t, "members, by a file that has one of them", schedulersOf(t, original), "3:active 4:active 5:active")

	// The dead one comes back, with no disk and its first file, and is told.
	old[0].Wipe(t)
	harness.Check(t, os.WriteFile(old[0].Argv[2], firstFile, 0o600))
	old[0].Restart(t).Wait().Expect(t, 0, "removed from the cluster")

	original.Quarry("cluster", "update-files").Expect(t, 0)
	addScheduler(t, cluster, w, "scheduler-6")
	removeScheduler(t, cluster, w, old[2])
	equal(t, "members, by an updated file", schedulersOf(t, original), "4:active 5:active 6:active")
	fourth.Kill(t)
	load.awaitMore()
	gate.Open()
	long.Wait().Expect(t, 0)
	load.check()
	w.Quarry("cluster", "add-scheduler", "--dir", cluster.Dir, old[0].Name).Expect(t, 2, "never used twice")
}

func TestThreeSchedulersToFiveAndBackUnderLoad(t *testing.T) {
	cluster, w := onOwn(t, "--builders=2")
	founder := cluster.Role("scheduler")[0]
	firstFile, err := os.ReadFile(founder.Argv[2])
	harness.Check(t, err)
	load := startSteadyLoad(t, w)

	// The command is interrupted, and the leader dies, before the newcomer starts.
	adding := w.Start("cluster", "add-scheduler", "--dir", cluster.Dir, "scheduler-4")
	fourth := newScheduler(t, cluster, adding, "scheduler-4")
	adding.Terminate()
	leader := cluster.Leader(t)
	leader.Kill(t)
	leader.Restart(t)
	equal(t, "members", schedulersOf(t, w), "1:active 2:active 3:active 4:joining")
	w.Quarry("cluster", "add-scheduler", "--dir", cluster.Dir, fourth.Name, "127.0.0.1:1").Expect(t, 2, "in the cluster already")
	fourth.Restart(t)
	w.Quarry("cluster", "add-scheduler", "--dir", cluster.Dir, fourth.Name).Expect(t, 0, "4 voting schedulers")
	fifth := addScheduler(t, cluster, w, "scheduler-5")
	cluster.AwaitSynced(t)

	// Five survive the loss of two. One returns with no disk, and a file that knows of three.
	founder.Kill(t)
	fifth.Kill(t)
	load.awaitMore()
	w.Quarry("cluster", "remove-scheduler", fourth.Name).Expect(t, 2, "without a majority")
	founder.Wipe(t)
	harness.Check(t, os.WriteFile(founder.Argv[2], firstFile, 0o600))
	founder.Restart(t)
	fifth.Restart(t)
	cluster.AwaitSynced(t)

	for range 2 {
		leader := cluster.Leader(t)
		removeScheduler(t, cluster, w, leader)
		w.Quarry("cluster", "remove-scheduler", leader.Name).Expect(t, 0, "voting schedulers")
		load.awaitMore()
	}
	cluster.Leader(t).Kill(t)
	load.awaitMore()
	load.check()
}

func TestEveryNodeIsRestartedUnderLoad(t *testing.T) {
	cluster, w := onOwn(t, "--builders=2")
	load := startSteadyLoad(t, w)
	for _, node := range slices.Concat([]*harness.Node{cluster.Leader(t)}, cluster.Nodes) {
		stopNode(t, node)
		node.Restart(t)
		load.awaitMore()
		cluster.AwaitSynced(t)
	}
	load.check()
}

func TestStoppedLeaderHandsOver(t *testing.T) {
	cluster, _ := onOwn(t, "--builders=1")
	leader := cluster.Leader(t)
	stopNode(t, leader)
	log, err := os.ReadFile(leader.Log)
	harness.Check(t, err)
	contains(t, "the leader's log", string(log), "handing over the lead")
}

func TestUpResumesWithChangedMembers(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	first, file := cluster.Role("scheduler")[0], w.WriteRecipe("build.json", only(shell(random, nil)))
	before := w.Build(file)
	w.Quarry("cluster", "remove-scheduler", first.Name).Expect(t, 2, "at least one")
	w.Quarry("cluster", "remove-scheduler", "cache-1").Expect(t, 2, "cache node")
	w.Quarry("cluster", "remove-scheduler", "nobody").Expect(t, 2, "no scheduler")
	w.Quarry("cluster", "add-scheduler", "--dir", cluster.Dir, "s", "no port").Expect(t, 2, "HOST:PORT")
	w.Quarry("cluster", "add-scheduler", "--dir", harness.Shared(t).Dir, "s").Expect(t, 2, "another cluster")
	added := []*harness.Node{addScheduler(t, cluster, w, "scheduler-2"), addCache(t, cluster, w, "cache-2")}
	w.Quarry("cluster", "remove-scheduler", first.Name).Expect(t, 0) // the directory's files are not told
	for _, node := range added {
		stopNode(t, node)
	}
	cluster.Process().Terminate()

	w.Quarry("up", "--dir", cluster.Dir, "--caches=1").Expect(t, 2, "2 caches")
	cluster.Resume(t)
	equal(t, "nodes", len(cluster.Nodes), 4)
	equal(t, "members", schedulersOf(t, w), "2:active")
	sameOutputs(t, w.Build(file).Outputs, before.Outputs)
}

// The cluster stops when only the ledger knows of a removal, so the next "up" starts that scheduler too.
func TestUpResumesInTheMiddleOfARemoval(t *testing.T) {
	cluster, w := onOwn(t, "--builders=1")
	removed := cluster.Role("scheduler")[2]
	w.Quarry("cluster", "remove-scheduler", removed.Name).Expect(t, 0)
	cluster.Process().Terminate()
	for _, node := range cluster.Nodes {
		harness.Check(t, os.RemoveAll(filepath.Join(node.Dir, "members.json")))
	}

	cluster.Resume(t)
	equal(t, "schedulers in nodes.json", len(cluster.Role("scheduler")), 2)
	equal(t, "members", schedulersOf(t, w), "1:active 2:active")
	w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
}

func TestSchedulerWithoutAVoteEvaluatesBuilds(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--builders=1", "--slots=8")
	adding := w.Start("cluster", "add-scheduler", "--dir", cluster.Dir, "--no-vote", "scheduler-2")
	helper := newScheduler(t, cluster, adding, "scheduler-2")
	helper.Restart(t)
	adding.Wait().Expect(t, 0, "1 voting scheduler")
	equal(t, "members", schedulersOf(t, w), "1:active 2:non-voting")
	w.Quarry("cluster", "add-scheduler", "--dir", cluster.Dir, helper.Name).Expect(t, 2, "whether it votes cannot change")
	cluster.AwaitSynced(t)

	// The leader keeps only the first builds for itself. The others move when their evaluator is paused.
	var builds []*harness.Process
	var gates []*harness.Gate
	for i := range 6 {
		gate := harness.NewGate(t)
		builds = append(builds, w.Start("build", w.WriteRecipe(fmt.Sprint(i, ".json"), only(shell(gate.Then("touch out"), nil)))))
		gate.AwaitArrival()
		gates = append(gates, gate)
	}
	helper.Signal(t, syscall.SIGSTOP)
	for i, gate := range gates {
		gate.Open()
		builds[i].Wait().Expect(t, 0)
	}
	helper.Signal(t, syscall.SIGCONT)
	equal(t, "executions", w.Status().Executions, 6)
	if log, _ := os.ReadFile(cluster.Role("scheduler")[0].Log); !strings.Contains(string(log), "moving builds to other schedulers") {
		t.Errorf("the second scheduler had no builds:\n%s", log)
	}
}
