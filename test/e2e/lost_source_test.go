package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

// overSources writes a directory that is too large to be sent unasked, and returns a maker of recipes that read it.
func overSources(w *harness.Workspace, files int) func(number int) string {
	for i := range files {
		w.Write(fmt.Sprint("src/", i), fmt.Sprintln("source", i))
	}
	return func(number int) string {
		return w.WriteRecipe("build.json", only(shell(fmt.Sprint("cat src/* >out # ", number), inputs{"src": "./src"})))
	}
}

// withLostSources is overSources on a bucket that has lost two of the files since their directory was marked.
func withLostSources(t *testing.T, files int) (*harness.Workspace, func(number int) string) {
	t.Helper()
	return losingSources(t, files, func(*harness.Workspace, func(int) string) {})
}

// losingSources calls justBefore when the files are about to go, and the only builder is down.
func losingSources(
	t *testing.T, files int, justBefore func(*harness.Workspace, func(number int) string),
) (*harness.Workspace, func(number int) string) {
	t.Helper()
	server := buckettest.Start(t)
	farm := harness.Up(t, bucketFlags(server, "farm", small()...)...)
	w := farm.Workspace(t)
	project := overSources(w, files)
	directory := strings.TrimPrefix(w.Build(w.WriteRecipe("src.json", recipe{Outputs: names{"out": "./src"}})).Outputs["out"].Digest, "sha256:")
	harness.Await(t, "the directory to be marked", func() bool {
		w.Build(project(0))
		return slices.ContainsFunc(server.Keys("farm/"), func(key string) bool { return strings.HasSuffix(key, "/marks/"+directory) })
	})
	builder := farm.Role("builder")[0]
	builder.Kill(t)
	justBefore(w, project)
	for _, text := range []string{"source 7\n", "source 8\n"} {
		server.Delete(objectsOf(server, harness.Digest(text))[0])
	}
	builder.Wipe(t)
	builder.Restart(t)
	return w, project
}

func TestTheFirstDetachedBuildMendsALostSource(t *testing.T) {
	t.Parallel()
	w, project := withLostSources(t, 100)
	w.Wait(w.Detach(project(1)))
}

func TestTheFirstDetachedBuildOfManyFilesMendsALostSource(t *testing.T) {
	t.Parallel()
	w, project := withLostSources(t, 2100)
	w.Quarry("wait", w.Detach(project(1)), "--json").Expect(t, 0)
}

func TestTheFirstBuildWithAKeyMendsALostSource(t *testing.T) {
	t.Parallel()
	w, project := withLostSources(t, 100)
	w.Quarry("build", project(1), "--key", "first").Expect(t, 0)
}

func TestADetachedBuildMendsASourceThatAnotherFailedFor(t *testing.T) {
	t.Parallel()
	var accepted string
	w, project := losingSources(t, 2100, func(w *harness.Workspace, project func(int) string) {
		accepted = w.Detach(project(1))
	})
	w.Quarry("wait", accepted).Expect(t, 1) // it finds the loss
	w.Wait(w.Detach(project(2)))
}

func TestARestoredClusterTrustsNoOldMark(t *testing.T) {
	old, w := onOwn(t, "--schedulers=1", "--caches=5", "--builders=1")
	project := overSources(w, 100)
	for number := range 5 { // marks are made in the background
		w.Build(project(number))
	}
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	old.Process().Terminate()

	harness.Check(t, os.MkdirAll(w.Path("new/data"), 0o700))
	harness.Check(t, os.Rename(old.Role("cache")[0].Dir, filepath.Join(w.Path("new/data"), "cache-1")))
	restored := harness.UpIn(t, w.Path("new"), small("--restore", w.Path("ledger.backup"))...)
	w = w.With(restored.Config())
	w.Wait(w.Detach(project(5)))
}
