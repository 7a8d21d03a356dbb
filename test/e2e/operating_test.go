package e2e_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestRestoreLeavesOutNoCacheDirectory(t *testing.T) {
	old, w := onOwn(t, "--schedulers=1", "--caches=2", "--builders=0")
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	old.Process().Terminate()
	w.Shell(`mkdir -p new/data; mv '` + old.Dir + `'/data/cache-* new/data`)
	up := w.Start("up", "--dir=new", "--restore=ledger.backup", "--schedulers=1", "--caches=1", "--builders=0")
	harness.Await(t, "up to end, or be ready", func() bool { return up.Exited() || up.Stdout() != "" })
	up.Terminate().Expect(t, 2, "cache-2 holds content", "--caches")
	harness.UpIn(t, w.Path("new"), "--restore", w.Path("ledger.backup"), "--schedulers=1", "--caches=2", "--builders=0")
}

func TestAnInterruptedRestoreIsFinishedAndNotForgotten(t *testing.T) {
	old, w := onOwn(t, small()...)
	w.Quarry("cluster", "backup", "early.backup").Expect(t, 0)
	id := w.Build(w.WriteRecipe("build.json", only(shell("touch out", nil)))).ID
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	old.Process().Terminate()
	// A bucket is tried only after the ledgers are in place.
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer bucket.Close()
	keys := w.Path(w.Write("keys", "[default]\naws_access_key_id=nobody\naws_secret_access_key=wrong\n"))
	w.Quarry("up", "--dir=new", "--restore=ledger.backup", "--bucket", bucket.URL+"/typo", "--bucket-credentials", keys).Expect(t, 2, "bucket")
	w.Shell("rm -r new/data/scheduler-2 new/data/scheduler-3") // as if it had been killed after the first
	for _, flags := range [][]string{nil, {"--restore=early.backup"}} {
		up := w.Start(append([]string{"up", "--dir=new", "--builders=0"}, flags...)...)
		harness.Await(t, "up to end, or be ready", func() bool { return up.Exited() || up.Stdout() != "" })
		up.Terminate().Expect(t, 2, "was interrupted")
	}
	harness.UpIn(t, w.Path("new"), "--restore", w.Path("ledger.backup"), "--builders=0").Workspace(t).Quarry("wait", id).Expect(t, 0)
}

func TestRevocationsOutlastTheLedger(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=1", "--builders=0")
	former := admin.With(joinAs(t, admin, "former", "admin"))
	admin.Quarry("cluster", "revoke", "former").Expect(t, 0)
	cache, scheduler := c.Role("cache")[0], c.Role("scheduler")[0]
	harness.Await(t, "the cache node to hear of it", func() bool { return cluster.HasField(cache.Dir+"/revoked.json", "revoked") })
	scheduler.Kill(t)
	scheduler.Wipe(t)
	scheduler.Restart(t)

	harness.Await(t, "the scheduler to refuse the revoked admin", func() bool { return former.Quarry("cluster", "overrule").Code == 77 })
	harness.Await(t, "the overrule", func() bool { return admin.Quarry("cluster", "overrule", "--force").Code == 0 })
	c.AwaitSynced(t)
	former.Quarry("cluster", "token", "another", "--role=admin").Expect(t, 77, "revoked")

	// Once the new ledger has it, no other copy is needed.
	harness.Await(t, "the ledger alone to refuse the revoked admin", func() bool {
		for _, node := range c.Nodes {
			node.Kill(t)
		}
		harness.Check(t, os.Remove(scheduler.Dir+"/revoked.json"))
		scheduler.Restart(t)
		harness.Await(t, "the scheduler to answer", func() bool { return admin.Quarry("status").Stdout != "" })
		if former.Quarry("cluster", "overrule").Code == 77 {
			return true
		}
		cache.Restart(t)
		c.AwaitSynced(t)
		return false
	})
}

func TestABuilderForgetsTheMembersOfItsLastCluster(t *testing.T) {
	old, _ := onOwn(t, small()...)
	old.Process().Terminate()
	builder := old.Role("builder")[0]
	late := cluster.NewMembers([]string{unusedAddress(t)}, []string{unusedAddress(t)})
	late.Revision, late.Schedulers[0].Name = 9, "scheduler-9"
	cluster.OpenRoster(&cluster.NodeConfig{Dir: builder.Dir}).Learn(late)

	admin := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0").Workspace(t)
	admin.Start("node", joinAs(t, admin, "builder-1", "builder"), "--dir", builder.Dir)
	awaitSynced(t, admin, "builder-1")
}

func TestRootLeavesANodesFilesToItsUser(t *testing.T) {
	needRoot(t)
	_, admin := onOwn(t, "--schedulers=1", "--caches=1", "--builders=0")
	file := joinAs(t, admin, "b", "builder")
	harness.Check(t, os.Chown(file, 54321, 54322))
	admin.Quarry("join", tokenFor(t, admin, "b", "builder"), "--replace", "-o", file).Expect(t, 0)
	equal(t, "the file's owner", admin.Shell("stat -c %u:%g:%a "+file), "54321:54322:600\n")
	admin.Shell("chown 0:54322 " + file + "; chmod 644 " + file)
	admin.Quarry("join", tokenFor(t, admin, "b", "builder"), "--replace", "-o", file).Expect(t, 0)
	equal(t, "a file that the node reads as one of its group", admin.Shell("stat -c %u:%g:%a "+file), "0:54322:640\n")

	admin.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	admin.Quarry("cluster", "init", "--dir=new", "--schedulers", unusedAddress(t), "--caches", unusedAddress(t)).Expect(t, 0)
	admin.Shell("chown 54321 new/config/scheduler-1.json")
	admin.Quarry("cluster", "restore", "ledger.backup", "new/config/scheduler-1.json").Expect(t, 2, "run this as that user")
}

func TestTheManualsStepsPutANodesFileInPlace(t *testing.T) {
	needRoot(t)
	manual, err := os.ReadFile(harness.SourcePath(t, "docs/install.md"))
	harness.Check(t, err)
	commands := strings.Join(regexp.MustCompile(`(?m)^sudo .*install -.*$`).FindAllString(string(manual), -1), "\n")
	w := harness.NewWorkspace(t)
	w.Shell("chmod 755 .; umask 077; echo secret >scheduler-1.json\n" + strings.NewReplacer(
		"sudo -u quarry", "setpriv --reuid 54321 --regid 54321 --clear-groups", "sudo ", "", "/var/lib/quarry", "lib", "quarry", "54321").Replace(commands))
	equal(t, "what the node can read and write", w.Shell(`setpriv --reuid 54321 --regid 54321 --clear-groups sh -ec 'cat lib/scheduler/node.json; touch lib/scheduler/new'`), "secret\n")
}

func TestALocalBuildSaysThatItsDataAreGone(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	file := w.WriteRecipe("build.json", only(shell("touch out", nil)))
	w.Build("--local", file)
	w.Shell("rm -r '" + w.Home() + "/.cache/quarry/local/data'")
	w.Quarry("build", "--local", file).Expect(t, 1, "quarry/local", "delete that directory")
	w.Shell("rm -r '" + w.Home() + "/.cache/quarry/local'")
	w.Build("--local", file)
}

func TestUpResumesAfterItsOwnAdminAndBuilderWereRevoked(t *testing.T) {
	c, admin := onOwn(t, small()...)
	other := admin.With(joinAs(t, admin, "another admin", "admin"))
	other.Quarry("cluster", "revoke", "builder-1").Expect(t, 0)
	other.Quarry("cluster", "revoke", credentialIn(t, c.Config()).Identity().Name).Expect(t, 0)
	revoked := admin.With(admin.Path("revoked.json"))
	admin.Shell("cp '" + c.Config() + "' revoked.json")
	c.Process().Terminate()
	c.Resume(t)
	admin.Build(admin.WriteRecipe("build.json", only(shell("touch out", nil))))
	revoked.Quarry("builds").Expect(t, 77)
}

func TestARevocationHoldsAfterEveryRecordOfEarlierOnesIsLost(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=1", "--builders=0")
	admin.Quarry("cluster", "revoke", "ada").Expect(t, 0)
	revoked := time.Now().Unix()
	ada := admin.With(joinAs(t, admin, "ada", "admin"))
	for _, node := range c.Nodes {
		node.Kill(t)
		node.Wipe(t)
	}
	for _, node := range c.Nodes {
		node.Restart(t)
	}
	harness.Await(t, "the overrule", func() bool { return admin.Quarry("cluster", "overrule", "--force").Code == 0 })
	c.AwaitSynced(t)
	harness.Await(t, "the next second", func() bool { return time.Now().Unix() > revoked })
	ada.Quarry("builds").Expect(t, 0)
	admin.Quarry("cluster", "revoke", "ada").Expect(t, 0)
	ada.Quarry("builds").Expect(t, 77, "revoked")
	admin.With(joinAs(t, admin, "ada", "user")).Quarry("builds").Expect(t, 0)
}

func TestANewSigningKeyLeavesTheOldOnesRevocationsBehind(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	scheduler, cache := freeAddresses(t, 1), freeAddresses(t, 1)
	found := func(dir string) (admin *harness.Workspace, nodes []*harness.Process) {
		w.Quarry("cluster", "init", "--dir", dir, "--builders=0", "--schedulers", scheduler, "--caches", cache).Expect(t, 0)
		for _, name := range []string{"scheduler-1", "cache-1"} {
			nodes = append(nodes, w.Start("node", dir+"/config/"+name+".json", "--dir", w.Path(name)))
		}
		admin = w.With(w.Path(dir + "/client.json"))
		harness.Await(t, "a leader", func() bool {
			result := admin.Quarry("status")
			if result.Code == 77 {
				t.Fatal(result.Stderr)
			}
			return result.Code == 0
		})
		return admin, nodes
	}
	admin, nodes := found("old")
	admin.With(joinAs(t, admin, "other", "admin")).Quarry("cluster", "revoke", credentialIn(t, admin.Config).Identity().Name).Expect(t, 0)
	harness.Await(t, "the cache node to hear of it", func() bool { return cluster.HasField(w.Path("cache-1/revoked.json"), "revoked") })
	for _, node := range nodes {
		node.Terminate()
	}
	admin, _ = found("new")
	admin.Build(admin.WriteRecipe("build.json", harness.Recipe{Outputs: map[string]string{"out": "./build.json"}}))
	equal(t, "the revocations", admin.Quarry("cluster", "revoked", "--json").Expect(t, 0).Stdout, "")
}

func TestANodeWhoseDataGoWhileItRunsStops(t *testing.T) {
	for _, c := range []struct{ role, name string }{
		{"scheduler", ""}, {"scheduler", "store"}, {"cache", ""}, {"cache", "blobs-v3"}, {"cache", "witness"},
	} {
		t.Run(c.role+"/"+c.name, func(t *testing.T) {
			farm, w := onOwn(t, "--builders=1")
			built := w.Build(w.WriteRecipe("build.json", only(shell("sleep 1; echo kept >out", nil))))
			node := farm.Role(c.role)[0]
			harness.Check(t, os.Rename(filepath.Join(node.Dir, c.name), w.Path("gone")))
			harness.AwaitDeath(t, node.PID)
			farm.AwaitDown(t, node)
			node.Restart(t)
			farm.AwaitSynced(t)
			w.Wait(built.ID, "-o", "result")
			equal(t, "the output", w.Read("result/out"), "kept\n")
		})
	}
}

func TestARestoreIsRepeatedOverWhatAKilledOneLeft(t *testing.T) {
	_, w := onOwn(t, small()...)
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	w.Quarry("cluster", "init", "--dir=new", "--schedulers", unusedAddress(t), "--caches", unusedAddress(t)).Expect(t, 0)
	restore := []string{"cluster", "restore", "ledger.backup", "new/config/scheduler-1.json", "--data=restored"}
	w.Quarry(restore...).Expect(t, 0)
	w.Shell("cd restored; mkdir creating; mv store creating") // as before its last rename
	w.Quarry(restore...).Expect(t, 0)
}
