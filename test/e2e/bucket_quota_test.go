package e2e_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

// behindAQuota returns the URL of a bucket that takes no object while past is set.
func behindAQuota(t *testing.T, server *buckettest.Server, past *atomic.Bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut || !past.Load() {
			proxy.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, "<Error><Code>XMinioAdminBucketQuotaExceeded</Code></Error>")
	}))
	t.Cleanup(front.Close)
	return front.URL + "/" + buckettest.Name + "/farm"
}

func TestABucketPastItsQuotaIsCollectedAroundItsPins(t *testing.T) {
	takeTurn(t)
	var past atomic.Bool
	server := buckettest.Start(t)
	cluster := harness.Up(t, "--schedulers=1", "--caches=2", "--builders=1",
		"--bucket", behindAQuota(t, server, &past), "--bucket-credentials", server.CredentialsFile)
	w := cluster.Workspace(t)
	w.Write("tree/below/file", "pinned")
	w.Quarry("pin", "tree", strings.TrimSpace(w.Quarry("put", "tree").Expect(t, 0).Stdout)).Expect(t, 0)
	id := w.Build(w.WriteRecipe("build.json", harness.Only(shell("printf logged; printf built >out", nil)))).ID
	w.Quarry("pin", "build", id).Expect(t, 0)
	steps := w.Quarry("steps", id, "--json").Expect(t, 0).Stdout
	w.Quarry("put", w.Write("file", "unpinned")).Expect(t, 0)

	past.Store(true)
	restartSchedulers(t, cluster, map[string]any{"retention": "5s"})
	harness.Await(t, "what is not pinned to be collected", func() bool {
		return len(objectsOf(server, harness.Digest("unpinned"))) == 0
	})
	past.Store(false)
	cluster.AwaitSynced(t)
	awaitBucketCollection(t, w, server)
	for _, text := range []string{"pinned", "logged", "built"} {
		equal(t, "a pinned blob", w.Quarry("cat", harness.Digest(text)).Expect(t, 0).Stdout, text)
	}
	equal(t, "the steps", w.Quarry("steps", id, "--json").Expect(t, 0).Stdout, steps)
	if pins := w.Quarry("pins", "--json").Expect(t, 0).Stdout; strings.Contains(pins, `"lost":true`) {
		t.Errorf("the pins are %s", pins)
	}
}
