package e2e_test

import (
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

// The operator's machine is rolled back to before the founding, and the nodes start before their volumes are mounted.
// So they found a second ledger, which then outlasts the retention time, first beside the cache node's empty
// directory and then beside its real one.
func TestASecondLedgerNeitherReplacesTheFirstNorCollectsItsContent(t *testing.T) {
	t.Parallel()
	t.Run("disks", func(t *testing.T) { foundTwice(t, cluster.Bucket{}) })
	t.Run("a bucket", func(t *testing.T) { foundTwice(t, buckettest.Start(t).Settings("farm")) })
}

func foundTwice(t *testing.T, bucket cluster.Bucket) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	w.Quarry("cluster", "init", "--dir=farm", "--builders=0",
		"--schedulers", freeAddresses(t, 1), "--caches", freeAddresses(t, 1)).Expect(t, 0)
	setField(t, w, "farm/config/cache-1.json", "bucket", bucket)
	admin, permitPath := w.With("farm/client.json"), w.Path("farm/permit.json")
	permit, err := cluster.ReadFile[cluster.FoundingPermit](permitPath)
	harness.Check(t, err)
	boot := func(name, disk string) (stop func()) {
		node := w.Start("node", "farm/config/"+name+".json", "--dir", disk+"/"+name)
		return func() { node.Terminate().Expect(t, 0) }
	}
	build := func(text string) harness.Build {
		w.Write("file", text)
		return admin.Build(w.WriteRecipe("build.json", recipe{Outputs: names{"out": "./file"}}))
	}
	outlastRetention := func() {
		for range 2 { // the horizon is a period behind the builds
			id := build("short-lived").ID
			harness.Await(t, "a build to be forgotten", func() bool { return admin.Quarry("wait", id).Code == 2 })
		}
	}

	stopScheduler, stopCache := boot("scheduler-1", "volumes"), boot("cache-1", "volumes")
	first := build("a release")
	admin.Quarry("pin", "release", first.ID).Expect(t, 0)
	stopScheduler()
	stopCache()

	harness.Check(t, os.WriteFile(permitPath, nil, 0o600))
	harness.Check(t, permit.Pin(permitPath)) // an image of a disk keeps a file's identity
	setField(t, w, "farm/config/scheduler-1.json", "retention", "5s")
	stopScheduler, stopCache = boot("scheduler-1", "unmounted"), boot("cache-1", "unmounted")
	outlastRetention()
	admin.Quarry("wait", first.ID).Expect(t, 2)
	stopCache()
	defer boot("cache-1", "volumes")()
	harness.Await(t, "the cache node", func() bool { return admin.Status().Node("cache-1").Up })
	outlastRetention()
	problem := admin.Status().Node("cache-1").Problem
	stopScheduler()

	setField(t, w, "farm/config/scheduler-1.json", "retention", "1h")
	defer boot("scheduler-1", "volumes")()
	harness.Await(t, "a leader", func() bool { // if the second ledger's terms were higher, this disk looks old
		admin.Quarry("cluster", "overrule", "--force")
		return admin.Status().Leader != ""
	})
	equal(t, "the first ledger's output", admin.Cat(admin.Wait(first.ID).Outputs["out"]), "a release")
	contains(t, "the cache node's problem", problem, "an earlier ledger")
	harness.Await(t, "that problem to end", func() bool {
		return !strings.Contains(admin.Status().Node("cache-1").Problem, "ledger")
	})
}
