package e2e_test

import (
	"crypto/rand"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// Release 0.8 left no note of its bucket.
func TestAnUpgradedCacheNodeServesItsBucketBesideDeadPeers(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", "--schedulers=3", "--builders=0")...)
	w, caches := cluster.Workspace(t), cluster.Role("cache")
	w.Quarry("put", w.Write("file", "text")).Expect(t, 0)
	for _, node := range caches {
		node.Kill(t)
	}
	notes := w.Shell("find '" + cluster.Dir + "' -name bucket.json -print -delete")
	equal(t, "notes", strings.Count(notes, "bucket.json"), len(caches))
	caches[0].Restart(t)
	w.Quarry("cat", harness.Digest("text")).Expect(t, 0)
	caches[1].Restart(t)
	w.Quarry("put", w.Write("file", "more")).Expect(t, 0)
}

// wipeAllCacheNodes calls meanwhile before they start again.
func wipeAllCacheNodes(t *testing.T, cluster *harness.Cluster, meanwhile func()) {
	for _, node := range cluster.Role("cache") {
		node.Kill(t)
		node.Wipe(t)
	}
	meanwhile()
	for _, node := range cluster.Role("cache") {
		node.Restart(t)
	}
}

// awaitBucketCollection stores files until one of them is collected.
func awaitBucketCollection(t *testing.T, w *harness.Workspace, server *buckettest.Server) {
	var names []string
	harness.Await(t, "a later file to be collected", func() bool {
		text := rand.Text()
		w.Quarry("put", w.Write("file", text)).Expect(t, 0)
		names = append(names, strings.TrimPrefix(harness.Digest(text), "sha256:"))
		keys := strings.Join(server.Keys("farm/"), " ")
		return slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(keys, name) })
	})
}

func TestAnEmptyBucketDoesNotPassThoughAllCacheNodesWereWiped(t *testing.T) {
	takeTurn(t)
	server := buckettest.Start(t)
	cluster := harness.Up(t, bucketFlags(server, "farm", "--schedulers=3", "--caches=1", "--builders=0")...)
	w := cluster.Workspace(t)
	w.Quarry("put", w.Write("file", "text")).Expect(t, 0)
	wipeAllCacheNodes(t, cluster, func() {
		for _, key := range server.Keys("farm/") {
			server.Delete(key)
		}
	})
	if w.Quarry("put", w.Write("file", "more")).Code == 0 {
		t.Error("the empty bucket took a write")
	}
}

func TestNoClaimOutlastsTheLossOfAllCacheDirectories(t *testing.T) {
	takeTurn(t)
	server := buckettest.Start(t)
	flags := bucketFlags(server, "farm", "--schedulers=3", "--caches=1", "--builders=0", "--retention=5s")
	cluster := harness.Up(t, flags...)
	w := cluster.Workspace(t)
	w.Quarry("put", w.Write("file", "text")).Expect(t, 0)
	claim := server.Keys("farm/claims/")[0]
	wipeAllCacheNodes(t, cluster, func() {})
	if awaitBucketCollection(t, w, server); slices.Contains(server.Keys("farm/claims/"), claim) {
		t.Errorf("%s still keeps its folders", claim)
	}
}

// An image has even the inodes of its original. So the directories themselves play the image, on another machine.
func TestAnImageOfAStoppedClusterCollectsNothingOfItsOriginals(t *testing.T) {
	takeTurn(t)
	if id, _ := os.ReadFile("/etc/machine-id"); len(id) == 0 {
		testkit.Lacks(t, "a machine id")
	}
	server := buckettest.Start(t)
	cluster := harness.Up(t, bucketFlags(server, "farm", "--schedulers=1", "--caches=2", "--builders=0")...)
	w := cluster.Workspace(t)
	reference := strings.TrimSpace(w.Quarry("put", w.Write("file", "text")).Expect(t, 0).Stdout)
	w.Quarry("pin", "release", reference).Expect(t, 0)
	cluster.Dismiss(t)

	w.Write("machine-id", strings.Repeat("1", 32))
	elsewhere := []string{"unshare", "-rm", "sh", "-ec", `mount --bind "$0/machine-id" /etc/machine-id; exec "$@"`, w.Dir}
	cluster.Configure(t, cluster.Role("scheduler")[0], map[string]any{"retention": "5s"})
	for _, node := range cluster.Role("cache") {
		node.Argv = slices.Concat(elsewhere, node.Argv)
		node.Restart(t)
	}
	cluster.Role("scheduler")[0].Restart(t)
	cluster.AwaitSynced(t)
	w.Quarry("unpin", "release").Expect(t, 0)
	for range 2 { // the first may be seen before it has come to the oldest folder
		awaitBucketCollection(t, w, server)
	}
	if len(objectsOf(server, harness.Digest("text"))) == 0 {
		t.Error("the original's pinned file is gone")
	}
}

func TestAnImageWithEmptyCacheDirectoriesCollectsNothingOfItsOriginals(t *testing.T) {
	takeTurn(t)
	if id, _ := os.ReadFile("/etc/machine-id"); len(id) == 0 {
		testkit.Lacks(t, "a machine id")
	}
	server := buckettest.Start(t)
	cluster := harness.Up(t, bucketFlags(server, "farm", "--schedulers=1", "--caches=1", "--builders=0")...)
	w := cluster.Workspace(t)
	reference := strings.TrimSpace(w.Quarry("put", w.Write("file", "text")).Expect(t, 0).Stdout)
	w.Quarry("pin", "release", reference).Expect(t, 0)
	cluster.Dismiss(t)

	w.Write("machine-id", strings.Repeat("1", 32))
	elsewhere := []string{"unshare", "-rm", "sh", "-ec", `mount --bind "$0/machine-id" /etc/machine-id; exec "$@"`, w.Dir}
	cluster.Configure(t, cluster.Role("scheduler")[0], map[string]any{"retention": "5s"})
	cluster.Role("cache")[0].Wipe(t)
	for _, node := range cluster.Nodes {
		node.Argv = slices.Concat(elsewhere, node.Argv)
		node.Restart(t)
	}
	cluster.AwaitSynced(t)
	w.Quarry("unpin", "release").Expect(t, 0)
	for range 2 { // the first may be seen before it has come to the oldest folder
		awaitBucketCollection(t, w, server)
	}
	if len(objectsOf(server, harness.Digest("text"))) == 0 {
		t.Error("the original's pinned file is gone")
	}
}
