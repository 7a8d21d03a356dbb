package e2e_test

import (
	"io"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnImageWithEmptyCacheDirectoriesCollectsNothingOfItsOriginals(t *testing.T) {
	takeTurn(t)
	if id, _ := os.ReadFile("/etc/machine-id"); len(id) == 0 {
		testkit.Lacks(t, "a machine id")
	}
	testkit.KnownBug(t, "image-collects-the-bucket", "the original's pinned file is gone")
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

func TestAPinnedBuildWhoseListCannotBeReadHoldsUpNoLaterContent(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "unreadable-pin-stops-collection", "what is not pinned")
	var unreadable sync.Map
	server := buckettest.Start(t)
	bucket := behindAProxy(t, server, func(w http.ResponseWriter, r *http.Request) bool {
		_, bad := unreadable.Load(path.Base(r.URL.Path))
		if bad = bad && r.Method == http.MethodGet; bad {
			w.WriteHeader(http.StatusInternalServerError)
			_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
		}
		return bad
	})
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1",
		"--bucket", bucket, "--bucket-credentials", server.CredentialsFile)
	w := cluster.Workspace(t)
	id := w.Build(w.WriteRecipe("build.json", only(shell("echo pinned >out", nil)))).ID
	before := strings.Join(server.Keys("farm/"), " ")
	w.Quarry("pin", "release", id).Expect(t, 0)
	for _, key := range server.Keys("farm/") {
		if strings.Contains(key, "/blobs/") && !strings.Contains(before, path.Base(key)) { // the pin's own
			unreadable.Store(path.Base(key), true)
		}
	}
	restartSchedulers(t, cluster, map[string]any{"retention": "5s"})
	w.Quarry("put", w.Write("file", "unpinned")).Expect(t, 0)
	harness.Await(t, "what is not pinned to be collected", func() bool {
		if strings.Contains(w.Quarry("status").Stdout, "holds up collection") {
			t.Fatal("what is not pinned is still there, and the pin holds it")
		}
		return len(objectsOf(server, harness.Digest("unpinned"))) == 0
	})
}
