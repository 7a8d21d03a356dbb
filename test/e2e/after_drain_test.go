package e2e_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// The fourth version never recorded the end of a drain. So after an upgrade, a node that it had drained is listed as
// leaving, is down, and has peers that have all restarted. This brings that state about in another order.
func afterTheFourthVersion(t *testing.T, drain func(w *harness.Workspace, leaver *harness.Node), flags ...string) {
	farm := harness.Up(t, append(flags, "--schedulers=1", "--caches=4", "--builders=0")...)
	w := farm.Workspace(t)
	farm.AwaitSynced(t)
	others, leaver := farm.Role("cache")[:3], farm.Role("cache")[3]
	for _, node := range append([]*harness.Node{leaver}, others...) {
		node.Kill(t)
		farm.AwaitDown(t, node)
	}
	for _, node := range others {
		node.Restart(t)
	}
	drain(w, leaver)
	harness.Await(t, "the others to be synced", func() bool {
		status := w.Status()
		return !slices.ContainsFunc(others, func(node *harness.Node) bool { return !status.Node(node.Name).Synced })
	})
}

func TestADrainThatTheFourthVersionFinishedNeedsItsNodeNoMore(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "drained-by-the-fourth-version", "cache-4 to come back")
	afterTheFourthVersion(t, func(w *harness.Workspace, leaver *harness.Node) {
		drain := w.Start("cluster", "drain", leaver.Name)
		harness.Await(t, "the drain to end, or to ask for the node", func() bool {
			return drain.Exited() || strings.Contains(drain.Stderr(), leaver.Name+" to come back")
		})
		if !drain.Exited() {
			t.Fatal(drain.Stderr())
		}
		drain.Wait().Expect(t, 0)
	})
}

func TestADeadNodesDrainEndsOnceNoBuildCanRelyOnIt(t *testing.T) {
	takeTurn(t)
	afterTheFourthVersion(t, func(w *harness.Workspace, leaver *harness.Node) {
		equal(t, "drain", change(t, w, "drain", leaver.Name), "drained")
	}, "--retention=5s")
}

func TestANewSigningKeyIsTakenAfterADrainWasUndone(t *testing.T) {
	takeTurn(t)
	changeKeyAfterADrain(t, func(admin *harness.Workspace) {
		equal(t, "undrain", change(t, admin, "undrain", "cache-4"), "active")
	})
}

func TestANewSigningKeyIsTakenWhileANodeIsDrained(t *testing.T) {
	takeTurn(t)
	changeKeyAfterADrain(t, func(admin *harness.Workspace) {
		admin.Quarry("cluster", "update-files", "--dir", "old").Expect(t, 0)
	}, "--members", "old/client.json")
}

func TestANewSigningKeyIsTakenAfterARemoval(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	start := func(dir string, names ...string) (admin *harness.Workspace, nodes []*harness.Process) {
		for _, name := range names {
			nodes = append(nodes, w.Start("node", dir+"/config/"+name+".json", "--dir", w.Path(name)))
		}
		return w.With(w.Path(dir + "/client.json")), nodes
	}
	w.Quarry("cluster", "init", "--dir=old", "--builders=0",
		"--schedulers", freeAddresses(t, 1), "--caches", freeAddresses(t, 4)).Expect(t, 0)
	admin, nodes := start("old", "scheduler-1", "cache-1", "cache-2", "cache-3", "cache-4")
	file := w.WriteRecipe("build.json", harness.Recipe{Outputs: map[string]string{"out": "./build.json"}})
	built := admin.Build(file)
	equal(t, "remove", change(t, admin, "remove", "cache-2"), "removed")
	admin.Quarry("cluster", "update-files", "--dir=old").Expect(t, 0)
	for _, node := range nodes {
		node.Terminate()
	}
	w.Quarry("cluster", "init", "--dir=new", "--builders=0", "--members=old/client.json").Expect(t, 0)
	admin, _ = start("new", "scheduler-1", "cache-1", "cache-3", "cache-4")
	sameOutputs(t, admin.Wait(built.ID).Outputs, built.Outputs)
	admin.Build(file)
}

func changeKeyAfterADrain(t *testing.T, between func(admin *harness.Workspace), newMembers ...string) {
	w := harness.NewWorkspace(t)
	scheduler, caches := freeAddresses(t, 1), freeAddresses(t, 4)
	names := []string{"scheduler-1", "cache-1", "cache-2", "cache-3", "cache-4"}
	members := []string{"--schedulers", scheduler, "--caches", caches}
	found := func(dir string) (admin *harness.Workspace, nodes []*harness.Process) {
		w.Quarry(append([]string{"cluster", "init", "--dir", dir, "--builders=0"}, members...)...).Expect(t, 0)
		for _, name := range names {
			nodes = append(nodes, w.Start("node", dir+"/config/"+name+".json", "--dir", w.Path(name)))
		}
		admin = w.With(w.Path(dir + "/client.json"))
		harness.Await(t, "all nodes to be synced", func() bool {
			result := admin.Quarry("status", "--json")
			if nodes[0].Exited() {
				t.Fatal(nodes[0].Stderr())
			} else if result.Code != 0 {
				return false
			}
			status := harness.Decode[harness.Status](t, result)
			return status.Leader != "" && !slices.ContainsFunc(names, func(name string) bool { return !status.Node(name).Synced })
		})
		return admin, nodes
	}
	admin, nodes := found("old")
	file := w.WriteRecipe("build.json", harness.Recipe{Outputs: map[string]string{"out": "./build.json"}})
	built := admin.Build(file)
	equal(t, "drain", change(t, admin, "drain", "cache-4"), "drained")
	between(admin)
	for _, node := range nodes {
		node.Terminate()
	}
	if newMembers != nil {
		members = newMembers
	}
	admin, _ = found("new")
	sameOutputs(t, admin.Wait(built.ID).Outputs, built.Outputs)
	equal(t, "a later undrain", change(t, admin, "undrain", "cache-4"), "active")
	equal(t, "a later drain", change(t, admin, "drain", "cache-3"), "drained")
	admin.Build(file)
}
