package e2e_test

import (
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

// The nodes start from their first files, before their disks are mounted.
func TestClusterIsFoundedOnlyOnce(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	w.Quarry("cluster", "init", "--dir=farm", "--builders=0", "--schedulers", freeAddresses(t, 1), "--caches", freeAddresses(t, 1)).Expect(t, 0)
	admin, user := w.With("farm/client.json"), w.With(w.Write("copy.json", w.Read("farm/client.json")))
	setField(t, w, "farm/config/scheduler-1.json", "permit", "found") // as an earlier release wrote it
	boot := func(disks string) (stop func()) {
		var nodes []*harness.Process
		for _, name := range []string{"scheduler-1", "cache-1"} {
			nodes = append(nodes, w.Start("node", w.Write(name+".json", w.Read("farm/config/"+name+".json")), "--dir", disks+"/"+name))
		}
		return func() {
			for _, node := range nodes {
				node.Terminate().Expect(t, 0)
			}
		}
	}
	awaitStandstill := func(caller *harness.Workspace) {
		harness.Await(t, "the scheduler to answer", func() bool { return caller.Quarry("status").Code == 0 })
		awaitProblem(t, caller, &harness.Node{Name: "scheduler-1"}, "its disk was empty", "if the cluster is new")
		equal(t, "the leader", caller.Status().Leader, "")
		if said := caller.Quarry("status").Stdout; strings.Contains(said, "upgrade") {
			t.Errorf("with empty disks, status says %q", said)
		}
	}
	w.Write("file", w.Salt)
	file := w.WriteRecipe("build.json", recipe{Outputs: names{"out": "./file"}})

	w.Shell("cp -a farm backup")
	stop := boot("volumes")
	awaitStandstill(user)
	build := admin.Build(file)
	if _, err := os.Stat(w.Path("farm/permit.json")); !os.IsNotExist(err) {
		t.Errorf("the permit is not spent: %v", err)
	}
	stop()

	stop = boot("unmounted")
	awaitStandstill(admin)
	if cluster.Identify(w.Path("farm/client.json")) != "" { // else this file system cannot tell a copy
		w.Shell("cp -aT backup farm")
		awaitStandstill(admin)
		if said := admin.Quarry("status").Stderr; !strings.Contains(said, "it is a copy") {
			t.Errorf("with a permit that was put back, it said %q", said)
		}
	}
	stop()

	defer boot("volumes")()
	sameOutputs(t, user.Wait(build.ID).Outputs, build.Outputs)
	harness.Await(t, "the copy of the permit to be removed", func() bool {
		admin.Status()
		_, err := os.Stat(w.Path("farm/permit.json"))
		return os.IsNotExist(err)
	})
}
