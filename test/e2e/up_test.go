package e2e_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestReadyMeansEveryNodeIsUp(t *testing.T) {
	cluster, w := onOwn(t)
	status := w.Status()
	equal(t, "the leader's role", status.Node(status.Leader).Role, "scheduler")
	equal(t, "nodes", len(status.Nodes), 10)
	for role, count := range map[string]int{"scheduler": 3, "cache": 3, "builder": 4} {
		equal(t, role, len(cluster.Role(role)), count)
	}
	for _, node := range cluster.Nodes {
		reported := status.Node(node.Name)
		if !reported.Up || !reported.Synced || reported.Role != node.Role || (node.Role == "builder") != (reported.Slots >= 2) {
			t.Errorf("%s is reported as %+v", node.Name, reported)
		}
		if !harness.Alive(node.PID) || !strings.HasPrefix(node.Dir, cluster.Dir+"/") || !filepath.IsAbs(node.Argv[0]) || node.Listen == nil {
			t.Errorf("nodes.json has %+v", node)
		}
	}
	equal(t, "secrets that others can read", w.Shell(fmt.Sprintf("cd '%s'; find *.json config -type f -perm /077", cluster.Dir)), "")
	w.Quarry("up", "--dir", cluster.Dir).Expect(t, 2, "already running")
	w.Quarry(cluster.Nodes[0].Argv[1:]...).Expect(t, 1, "in use")
}

func TestNodesEndWithUp(t *testing.T) {
	for signal, code := range map[syscall.Signal]int{syscall.SIGTERM: 0, syscall.SIGINT: 0, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			cluster, w := onOwn(t, small()...)
			gate := harness.NewGate(t)
			id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
			gate.AwaitArrival()
			cluster.Role("cache")[0].Signal(t, syscall.SIGSTOP)
			cluster.Process().Signal(signal)
			cluster.Process().Wait().Expect(t, code)
			for _, node := range cluster.Nodes {
				harness.AwaitDeath(t, node.PID)
			}
			gate.AwaitEmpty()

			cluster.Resume(t)
			gate.Open()
			w.Wait(id)
		})
	}
}

func TestResume(t *testing.T) {
	cluster, w := onOwn(t, "--caches=2", "--builders=1", "--slots=3")
	file := w.WriteRecipe("build.json", only(shell(random, nil)))
	first := w.Build(file, "--key=k")
	addresses := func() (list []string) {
		for _, node := range cluster.Nodes {
			list = append(list, node.Listen...)
		}
		return list
	}
	before := addresses()
	resume := func(flags ...string) {
		t.Helper()
		cluster.Resume(t, flags...)
		sameOutputs(t, w.Wait(first.ID).Outputs, first.Outputs)
		equal(t, "steps", history(w, first.ID), "only:ran")
		equal(t, "the key's build", w.Build(file, "--key=k").ID, first.ID)
		equal(t, "steps", history(w, w.Build(file).ID), "only:cached")
		w.Cat(first.Outputs["out"])
	}

	cluster.Process().Terminate().Expect(t, 0)
	w.Quarry("up", "--dir", cluster.Dir, "--schedulers=5").Expect(t, 2, "cannot change")
	w.Quarry("up", "--dir", cluster.Dir, "--caches=3").Expect(t, 2, "cannot change")
	resume()
	equal(t, "nodes", len(cluster.Nodes), 6)
	equal(t, "slots", w.Status().Node("builder-1").Slots, 3)
	equal(t, "the addresses are kept", slices.Equal(addresses(), before), true)

	cluster.Process().Terminate().Expect(t, 0)
	squatter, err := net.Listen("tcp", before[0])
	harness.Check(t, err)
	defer squatter.Close()
	resume("--builders=2", "--slots=5")
	equal(t, "slots", w.Status().Node("builder-2").Slots, 5)
	equal(t, "the taken address is kept", slices.Contains(addresses(), before[0]), false)
}

func TestDeadNodeStaysDeadAndOneStartedByHandBlocksResume(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	builder := cluster.Role("builder")[0]
	builder.Kill(t)
	cluster.AwaitDown(t, builder)
	byHand := builder.Restart(t)
	cluster.AwaitSynced(t)
	cluster.Process().Terminate().Expect(t, 0)
	w.Quarry("up", "--dir", cluster.Dir).Expect(t, 2, builder.Name, "still running")
	byHand.Terminate().Expect(t, 0)
	cluster.Resume(t)
}

func TestNodeThatCannotStartFailsUp(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	w.Write("farm/data/cache-1", "a file in the way")
	result := w.Quarry(append([]string{"up", "--dir=farm"}, small()...)...).Expect(t, 1, "cache-1", "not a directory")
	equal(t, "output", result.Stdout, "")
	for _, flag := range []string{"--schedulers=0", "--caches=-1", "--builders=100000", "--slots=0"} {
		w.Quarry("up", "--dir=other", flag).Expect(t, 2)
	}
}

func TestClusterStartedByHand(t *testing.T) {
	// A local cluster whose nodes are dead keeps its ports reserved.
	lender, w := onOwn(t, small("--builders=0")...)
	for _, node := range lender.Nodes {
		node.Kill(t)
	}
	found := []string{"cluster", "init", "--dir=farm", "--builders=0", "--schedulers", lender.Nodes[0].Listen[0], "--caches", lender.Nodes[1].Listen[0]}
	w.Quarry(found...).Expect(t, 0)
	w.Quarry(found...).Expect(t, 2, "already exists")
	w.Quarry("up", "--dir=farm").Expect(t, 2, "did not make")
	w.Quarry("cluster", "add-builder", "--dir=farm", "arm-1", "--platform=arm", "--slots=3").Expect(t, 0)
	harness.Check(t, os.Remove(w.Path("farm/authority.json")))

	w.Quarry("node", w.Write("typo.json", strings.Replace(w.Read("farm/config/arm-1.json"), `"slots"`, `"slotz"`, 1))).Expect(t, 2, "slotz")
	w.Quarry("node", "farm/config/cache-1.json", "--listen=nonsense").Expect(t, 2, `"listen"`)
	onArm := shell(random, nil)
	onArm.Platform = "arm"
	run := func(dir string) string {
		var nodes []*harness.Process
		for _, name := range []string{"arm-1", "cache-1", "scheduler-1"} {
			nodes = append(nodes, w.Start("node", dir+"/config/"+name+".json", "--dir", "disks/"+name))
		}
		text := textOf(w.With(dir+"/client.json"), only(onArm))
		w.Quarry("node", dir+"/config/cache-1.json").Expect(t, 1, `"listen"`, "in use")
		for _, node := range nodes {
			node.Terminate().Expect(t, 0)
		}
		return text
	}
	before := run("farm")

	w.Quarry(append(found, "--dir=renewed")...).Expect(t, 0)
	w.Quarry("cluster", "add-builder", "--dir=renewed", "arm-1", "--platform=arm").Expect(t, 0)
	equal(t, "the output under a new authority", run("renewed"), before)
}
