package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// Under a new key, one scheduler has the ledger, one an older backup, and one nothing.
func TestARefusedOverruleStartsNothingAndAnotherKeepsTheLedger(t *testing.T) {
	takeTurn(t)
	w, schedulers, cache := harness.NewWorkspace(t), freeAddresses(t, 3), freeAddresses(t, 1)
	for _, dir := range []string{"old", "new"} {
		w.Quarry("cluster", "init", "--dir", dir, "--builders=0", "--schedulers", schedulers, "--caches", cache).Expect(t, 0)
	}
	start := func(dir, name, data string) *harness.Process {
		return w.Start("node", dir+"/config/"+name+".json", "--dir", w.Path(data))
	}
	var nodes []*harness.Process
	for _, name := range []string{"scheduler-1", "scheduler-2", "scheduler-3", "cache-1"} {
		nodes = append(nodes, start("old", name, name))
	}
	admin := w.With(w.Path("old/client.json"))
	admin.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	awaitSynced(t, admin, "scheduler-1")
	awaitSynced(t, admin, "scheduler-2")
	nodes[2].Terminate() // so the build needs scheduler-1
	built := admin.Build(w.WriteRecipe("build.json", harness.Recipe{Outputs: map[string]string{"out": "./build.json"}}))
	for _, i := range []int{0, 1, 3} {
		nodes[i].Terminate()
	}

	w.Quarry("cluster", "restore", "ledger.backup", "new/config/scheduler-2.json", "--data=restored").Expect(t, 0)
	start("new", "cache-1", "cache-1")
	start("new", "scheduler-1", "scheduler-1")
	restored := start("new", "scheduler-2", "restored")
	start("new", "scheduler-3", "empty-3")
	admin = w.With(w.Path("new/client.json"))
	harness.Await(t, "the two to tell of each other", func() bool {
		return strings.Count(admin.Quarry("status", "--json").Stdout, "is not that of") == 2
	})
	admin.Quarry("cluster", "overrule", "--force").Expect(t, 2, "Nothing has changed")
	restored.Terminate()
	start("new", "scheduler-2", "empty-2")
	harness.Await(t, "an overrule", func() bool { return admin.Quarry("cluster", "overrule", "--force").Code == 0 })
	sameOutputs(t, admin.Wait(built.ID).Outputs, built.Outputs)
}
