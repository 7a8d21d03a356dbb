package e2e_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// behindAProxy returns the URL of a bucket that gets only the requests for which took is false.
func behindAProxy(t *testing.T, server *buckettest.Server, took func(http.ResponseWriter, *http.Request) bool) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !took(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	return front.URL + "/" + buckettest.Name + "/farm"
}

// behindAQuota returns the URL of a bucket that takes no object while past is set.
func behindAQuota(t *testing.T, server *buckettest.Server, past *atomic.Bool) string {
	return behindAProxy(t, server, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !past.Load() {
			return false
		}
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, "<Error><Code>XMinioAdminBucketQuotaExceeded</Code></Error>")
		return true
	})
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

func TestABuildThatReranAStepIsListedPastTheQuota(t *testing.T) {
	takeTurn(t)
	var past atomic.Bool
	server := buckettest.Start(t)
	cluster := harness.Up(t, "--schedulers=1", "--caches=2", "--builders=1",
		"--bucket", behindAQuota(t, server, &past), "--bucket-credentials", server.CredentialsFile)
	w := cluster.Workspace(t)
	file := w.WriteRecipe("build.json", suite(steps{"timed": shell("date +took-%N; printf built >out", nil)}))
	w.Build(file)
	restartSchedulers(t, cluster, map[string]any{"retention": "5s"})
	awaitBucketCollection(t, w, server)
	harness.Await(t, "the output to go", func() bool { return len(objectsOf(server, harness.Digest("built"))) == 0 })
	restartSchedulers(t, cluster, map[string]any{"retention": "1h"})
	id := w.Build(file).ID

	past.Store(true)
	w.Quarry("logs", id, "timed").Expect(t, 0, "rerun")
	if lines := w.Steps(id); len(lines) != 1 || lines[0].LogLost {
		t.Errorf("the steps are %+v", lines)
	}
}

func TestAPinnedDirectoryThatCannotBeReadHoldsUpNoLaterContent(t *testing.T) {
	testkit.KnownBug(t, "unreadable-pin-stops-collection", "what is not pinned")
	takeTurn(t)
	var unreadable atomic.Pointer[string]
	server := buckettest.Start(t)
	bucket := behindAProxy(t, server, func(w http.ResponseWriter, r *http.Request) bool {
		digits := unreadable.Load()
		if digits == nil || r.Method != http.MethodGet || !strings.HasSuffix(r.URL.Path, "/blobs/"+*digits) {
			return false
		}
		w.WriteHeader(http.StatusInternalServerError)
		_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
		return true
	})
	cluster := harness.Up(t, "--schedulers=1", "--caches=2", "--builders=1",
		"--bucket", bucket, "--bucket-credentials", server.CredentialsFile)
	w := cluster.Workspace(t)
	w.Write("tree/file", "pinned")
	reference := strings.TrimSpace(w.Quarry("put", "tree").Expect(t, 0).Stdout)
	w.Quarry("pin", "tree", reference).Expect(t, 0)
	unreadable.Store(new(regexp.MustCompile("[0-9a-f]{64}").FindString(reference)))
	restartSchedulers(t, cluster, map[string]any{"retention": "5s"})
	time.Sleep(3 * time.Second) // a few periods
	w.Quarry("put", w.Write("file", "unpinned")).Expect(t, 0)
	harness.Await(t, "what is not pinned to be collected", func() bool {
		if strings.Contains(w.Quarry("status").Stdout, "holds up collection") {
			t.Fatal("what is not pinned is still there, and the pin holds it")
		}
		return len(objectsOf(server, harness.Digest("unpinned"))) == 0
	})
}
