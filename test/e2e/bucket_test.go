package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

func bucketFlags(server *buckettest.Server, prefix string, flags ...string) []string {
	return append(flags, "--bucket", server.Settings(prefix).URL, "--bucket-credentials", server.CredentialsFile)
}

func objectsOf(server *buckettest.Server, digest string) []string {
	return slices.DeleteFunc(server.Keys("farm/"), func(key string) bool {
		return !strings.HasSuffix(key, "/blobs/"+strings.TrimPrefix(digest, "sha256:"))
	})
}

func TestBucketIsCollectedByRetention(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	w := harness.Up(t, bucketFlags(server, "farm", small("--retention=5s")...)...).Workspace(t)
	used := w.WriteRecipe("used.json", only(shell("head -c 3000000 /dev/urandom >out", nil)))
	kept := w.Build(used).Outputs["out"]
	first := objectsOf(server, kept.Digest)[0]
	unused := w.Build(w.WriteRecipe("unused.json", only(shell(random, nil)))).Outputs["out"]
	harness.Await(t, "the unused output and the first generation to go", func() bool {
		equal(t, "the output in use", w.Build(used).Outputs["out"].Digest, kept.Digest)
		return len(objectsOf(server, unused.Digest)) == 0 && !slices.Contains(objectsOf(server, kept.Digest), first)
	})
	equal(t, "its bytes", harness.Digest(w.Cat(kept)), kept.Digest)
	w.Quarry("cat", unused.Digest).Expect(t, 1)
}

func TestARestoredClusterCopiesWhatAnUnfinishedBuildHadMade(t *testing.T) {
	t.Parallel()
	server, gate := buckettest.Start(t), harness.NewGate(t)
	old := harness.Up(t, bucketFlags(server, "farm", small()...)...)
	w := old.Workspace(t)
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"first": shell("echo between >out", nil), "last": shell(gate.Then("cat in in >out"), inputs{"in": "first^out"})},
		Outputs: names{"out": "last^out"},
	}))
	gate.AwaitArrival()
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	old.Process().Terminate()
	between := harness.Digest("between\n")
	theirs := objectsOf(server, between)
	gate.AwaitEmpty()

	w = w.With(harness.Up(t, bucketFlags(server, "farm", small("--restore", w.Path("ledger.backup"))...)...).Config())
	gate.Open()
	if w.Wait(id); slices.Equal(objectsOf(server, between), theirs) {
		t.Errorf("only the old cluster has the first step's output: %v", theirs)
	}
}

func TestANewSigningKeyCopiesWhatAnUnfinishedBuildHadMade(t *testing.T) {
	t.Parallel()
	server, gate, w := buckettest.Start(t), harness.NewGate(t), harness.NewWorkspace(t)
	scheduler, cache := freeAddresses(t, 1), freeAddresses(t, 1)
	found := func(dir string) (admin *harness.Workspace, nodes []*harness.Process) {
		w.Quarry("cluster", "init", "--dir", dir, "--builders=1", "--schedulers", scheduler, "--caches", cache).Expect(t, 0)
		setField(t, w, dir+"/config/cache-1.json", "bucket", server.Settings("farm"))
		for _, name := range []string{"cache-1", "scheduler-1", "builder-1"} {
			nodes = append(nodes, w.Start("node", dir+"/config/"+name+".json", "--dir", w.Path(name)))
		}
		admin = w.With(w.Path(dir + "/client.json"))
		harness.Await(t, "a leader", func() bool { // asking is what founds the ledger
			result := admin.Quarry("status", "--json")
			return result.Code == 0 && harness.Decode[struct{ Leader string }](t, result).Leader != ""
		})
		return admin, nodes
	}
	admin, nodes := found("old")
	id := admin.Detach(admin.WriteRecipe("build.json", recipe{
		Steps:   steps{"first": shell("echo between >out", nil), "last": shell(gate.Then("cat in in >out"), inputs{"in": "first^out"})},
		Outputs: names{"out": "last^out"},
	}))
	gate.AwaitArrival()
	for _, node := range nodes {
		node.Terminate()
	}
	between := harness.Digest("between\n")
	theirs := objectsOf(server, between)
	gate.AwaitEmpty()

	admin, _ = found("new")
	gate.Open()
	if admin.Wait(id); slices.Equal(objectsOf(server, between), theirs) {
		t.Errorf("only the old key's folders have the first step's output: %v", theirs)
	}
}

func TestBucketAsTheCache(t *testing.T) {
	takeTurn(t)
	server := buckettest.Start(t)
	cluster := harness.Up(t, bucketFlags(server, "farm", "--schedulers=1", "--builders=1")...)
	w := cluster.Workspace(t)
	large := w.Build(w.WriteRecipe("large.json", only(shell("head -c 9000000 /dev/urandom >out", nil)))).Outputs["out"]

	for _, node := range cluster.Role("cache") {
		node.Kill(t)
		cluster.AwaitDown(t, node)
		equal(t, "text", textOf(w, only(shell("echo "+node.Name+" >out", nil))), node.Name+"\n")
		node.Wipe(t)
		node.Restart(t)
		cluster.AwaitSynced(t)
	}
	addCache(t, cluster, w, "cache-4")
	w.Quarry("cluster", "remove", "cache-1").Expect(t, 0)
	equal(t, "the large output", harness.Digest(w.Cat(large)), large.Digest)

	builder := cluster.Role("builder")[0]
	for loss, spoil := range map[string]func(key string){
		"deleted": server.Delete,
		"flipped": func(key string) { object := server.Get(key); object[0] ^= 1; server.Put(key, object) },
	} {
		file := w.WriteRecipe("build.json", recipe{
			Steps:   steps{"make": shell("echo "+loss+" >out", nil), "use": shell("cat in in >out", inputs{"in": "make^out"})},
			Outputs: names{"make": "make^out", "use": "use^out"},
		})
		key := objectsOf(server, w.Build(file + "^make").Outputs["make"].Digest)[0]
		spoil(key)
		builder.Kill(t)
		cluster.AwaitDown(t, builder)
		builder.Wipe(t)
		builder.Restart(t)
		equal(t, "text", w.Cat(w.Build(file + "^use").Outputs["use"]), loss+"\n"+loss+"\n")
		equal(t, "the object", string(server.Get(key)), loss+"\n")
	}
}

func TestBadBucketSettingsAreNamed(t *testing.T) {
	takeTurn(t)
	server := buckettest.Start(t)
	w := harness.NewWorkspace(t)
	dir := filepath.Join(harness.TempDir(t), "farm")
	keys := w.Path(w.Write("keys", "[default]\naws_access_key_id=nobody\naws_secret_access_key=wrong\n"))
	w.Quarry("up", "--dir", dir, "--bucket", server.Settings("typo").URL, "--bucket-credentials", keys).Expect(t, 2, "bucket: cannot use")

	cluster := harness.UpIn(t, dir, bucketFlags(server, "farm", "--schedulers=1", "--builders=0")...)
	node := cluster.Role("cache")[0]
	node.Kill(t)
	swapBucket(t, filepath.Join(dir, "config", node.Name+".json"))
	node.Restart(t).Wait().Expect(t, 1, `setting "bucket": all cache nodes need the same`)

	cluster.Process().Terminate()
	w.Quarry(bucketFlags(server, "other", "up", "--dir", dir)...).Expect(t, 2, "cannot move")
}

// swapBucket gives a cache node another prefix in its file.
func swapBucket(t *testing.T, file string) {
	settings, err := os.ReadFile(file)
	harness.Check(t, err)
	harness.Check(t, os.WriteFile(file, []byte(strings.Replace(string(settings), "/builds/farm", "/builds/other", 1)), 0o600))
}

func TestANodeWithAnotherBucketStopsThoughItsPeersAnswerLate(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", "--schedulers=1", "--builders=0")...)
	caches := cluster.Role("cache")
	caches[0].Kill(t)
	swapBucket(t, filepath.Join(cluster.Dir, "config", caches[0].Name+".json"))
	signal := func(sent syscall.Signal) {
		for _, peer := range caches[1:] {
			harness.Check(t, syscall.Kill(peer.PID, sent))
		}
	}
	signal(syscall.SIGSTOP)
	wrong := caches[0].Restart(t)
	time.Sleep(5 * time.Second) // past its first question, unless the machine is slow
	signal(syscall.SIGCONT)
	harness.Await(t, "the node to stop", wrong.Exited)
	wrong.Wait().Expect(t, 1, `setting "bucket": all cache nodes need the same`)
}

func TestAddCacheRefusesANodeWithAnotherBucket(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", "--schedulers=1", "--caches=1", "--builders=0")...)
	w := cluster.Workspace(t)
	adding := w.Start("cluster", "add-cache", "--dir", cluster.Dir, "cache-2")
	file := filepath.Join(cluster.Dir, "config", "cache-2.json")
	harness.Await(t, "the node's file", func() bool { _, err := os.Stat(file); return err == nil || adding.Exited() })
	swapBucket(t, file)
	// Its file has an old address for its peer, so it cannot find out by itself.
	w.Shell(fmt.Sprintf(`sed -i 's/"%s"/"%s"/' '%s'`, cluster.Role("cache")[0].Listen[0], unusedAddress(t), file))
	(&harness.Node{Name: "cache-2", Role: "cache", Argv: []string{harness.Program(t), "node", file}}).Restart(t)
	adding.Wait().Expect(t, 2, "all cache nodes need the same")
}

func TestUnreachableBucketIsCacheUnavailable(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	server := buckettest.Start(t)
	w := harness.Up(t, bucketFlags(server, "farm", small()...)...).Workspace(t)
	earlier := w.Build(w.WriteRecipe("earlier.json", only(shell(random, nil)))).Outputs["out"]
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then(random), nil))))
	gate.AwaitArrival()
	server.Kill()
	gate.Open()
	fetching := w.Start("cat", earlier.Digest)
	w.WaitFails("cache_unavailable", id)
	fetching.Wait().Expect(t, 69)
}

func TestASchedulerIsAddedBesideABucket(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", small()...)...)
	w := cluster.Workspace(t)
	addScheduler(t, cluster, w, "scheduler-2")
	equal(t, "text", textOf(w, only(shell("echo fine >out", nil))), "fine\n")
}

func TestACopyOrARestoreTakesNoBucketForGranted(t *testing.T) {
	takeTurn(t)
	original := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", small()...)...)
	w := original.Workspace(t)
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	original.Process().Terminate()
	w.Shell("cp -a '" + original.Dir + "' copy; mkdir -p new/data; cp -a copy/data/cache-1 new/data")

	up := w.Start(append([]string{"up", "--dir=new", "--restore=ledger.backup"}, small()...)...)
	harness.Await(t, "up to end, or be ready", func() bool { return up.Exited() || up.Stdout() != "" })
	up.Terminate().Expect(t, 2, "name that bucket")

	up = w.Start("up", "--dir=copy")
	harness.Await(t, "up to warn, or be ready", func() bool { return strings.Contains(up.Stderr(), "shares the original's bucket") || up.Stdout() != "" })
	equal(t, "what up says before an overrule", up.Stdout(), "")
	harness.Await(t, "the overrule", func() bool { return w.With("copy/client.json").Quarry("cluster", "overrule", "--force").Code == 0 })
	harness.Await(t, "up to be ready", func() bool { return up.Stdout() != "" })
	up.Terminate()
}

func TestCacheNodesWithDifferentBucketsAreNotSynced(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", "--schedulers=1", "--builders=0")...)
	w, caches := cluster.Workspace(t), cluster.Role("cache")
	caches[0].Signal(t, syscall.SIGSTOP)
	for _, node := range caches[1:] {
		node.Kill(t)
		swapBucket(t, filepath.Join(cluster.Dir, "config", node.Name+".json"))
	}
	wrong := []*harness.Process{caches[1].Restart(t), caches[2].Restart(t)}
	time.Sleep(6 * time.Second) // so that they agree with each other, unless the machine is slow
	caches[0].Signal(t, syscall.SIGCONT)
	harness.Await(t, "one side to stop, or status to tell", func() bool {
		node := w.Status().Node(caches[0].Name)
		stopped := wrong[0].Exited() && wrong[1].Exited() || !harness.Alive(caches[0].PID) // if it had met no peer yet
		return stopped || !node.Synced && strings.Contains(node.Problem, "need the same")
	})
}
