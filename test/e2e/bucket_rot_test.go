package e2e_test

import (
	"io"
	"net/http"
	"path"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

// afterRot builds a step, and spoils its output in the bucket.
func afterRot(t *testing.T) (w *harness.Workspace, file, digest string) {
	server := buckettest.Start(t)
	w = harness.Up(t, bucketFlags(server, "farm", small()...)...).Workspace(t)
	file = w.WriteRecipe("build.json", only(shell("echo text >out", nil)))
	digest = w.Build(file).Outputs["out"].Digest
	server.Put(objectsOf(server, digest)[0], []byte("test\n"))
	return w, file, digest
}

func TestAHitReportsNoObjectThatHasRottedInTheBucket(t *testing.T) {
	t.Parallel()
	if w, file, _ := afterRot(t); w.Quarry("cat", w.Build(file).Outputs["out"].Digest).Code != 0 {
		t.Error("the output cannot be fetched")
	}
}

func TestRotInTheBucketGivesNoWrongBytesAndTheNextBuildMendsIt(t *testing.T) {
	t.Parallel()
	w, file, digest := afterRot(t)
	equal(t, "the rotten output", w.Quarry("cat", digest).Expect(t, 1).Stdout, "")
	equal(t, "the next output", w.Quarry("cat", w.Build(file).Outputs["out"].Digest).Stdout, "text\n")
}

// The files are more than a build asks about anyway, and no cache node watches the folder of a brief build.
func TestAHitMakesAgainEachBadFileOfItsOutputsAndReports(t *testing.T) {
	takeTurn(t)
	var refused sync.Map
	server := buckettest.Start(t)
	bucket := behindAProxy(t, server, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			refused.Delete(path.Base(r.URL.Path))
		}
		if _, bad := refused.Load(path.Base(r.URL.Path)); !bad || r.Method != http.MethodGet {
			return false
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(w, "<Error><Code>SlowDownRead</Code></Error>")
		return true
	})
	w := harness.Up(t, "--schedulers=1", "--caches=3", "--builders=1",
		"--bucket", bucket, "--bucket-credentials", server.CredentialsFile).Workspace(t)
	many := shell("mkdir -p out/a out/b; for i in $(seq 300); do echo $i >out/a/$i; done; "+
		"echo deep >out/b/f; echo passed >log", nil)
	many.Reports = names{"log": "log"}
	file := w.WriteRecipe("build.json", only(many))
	w.Build(file, "--retain=1d")
	for damage, spoil := range map[string]func(key string){
		"deleted": server.Delete,
		"flipped": func(key string) { object := server.Get(key); object[0] ^= 1; server.Put(key, object) },
		"refused": func(key string) { refused.Store(path.Base(key), true) },
	} {
		for _, text := range []string{"deep\n", "passed\n"} {
			w.Build(file, "--retain=1d") // so that all has been seen since the last loss
			for _, key := range objectsOf(server, harness.Digest(text)) {
				spoil(key)
			}
			w.Build(file, "--retain=1d")
			equal(t, "a file that was "+damage, w.Quarry("cat", harness.Digest(text)).Stdout, text)
		}
	}
}
