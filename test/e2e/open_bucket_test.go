package e2e_test

import (
	"io"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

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
