package e2e_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

// storeBriefly has a brief build make each text by a step of its own, and returns a wait for that build's bytes to go.
func storeBriefly(t *testing.T, w *harness.Workspace, texts ...string) (awaitCollection func()) {
	t.Helper()
	brief := recipe{Steps: steps{}, Outputs: names{}}
	for _, text := range append(texts, "brief") {
		brief.Steps[text], brief.Outputs[text] = shell("printf "+text+" >out # briefly", nil), text+"^out"
	}
	w.Build(w.WriteRecipe("brief.json", brief), "--retain", "1s")
	return func() {
		harness.Await(t, "the brief build to be collected", func() bool { return w.Quarry("cat", harness.Digest("brief")).Code == 1 })
	}
}

func TestLostOutputsThatABriefBuildStoredAgainAreKeptForALaterBuild(t *testing.T) {
	t.Parallel()
	// A period lasts 12 s. If the builds take longer than that, the scheduler stamps afresh, and the test shows less.
	cluster := harness.Up(t, small("--retention", "84s")...)
	w := cluster.Workspace(t)
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"first": shell("printf in >out", nil), "last": shell("cat in in >out", inputs{"in": "first^out"})},
		Outputs: names{"out": "last^out"},
	})
	w.Build(file)
	cache := cluster.Role("cache")[0]
	cache.Kill(t)
	cache.Wipe(t)
	cache.Restart(t)
	cluster.AwaitSynced(t)

	awaitCollection := storeBriefly(t, w, "in", "inin")
	w.Build(file)
	awaitCollection()
	for _, text := range []string{"in", "inin"} {
		w.Quarry("cat", harness.Digest(text)).Expect(t, 0)
	}
}

func TestALostSourceThatABriefBuildStoredAgainIsKeptForADetachedBuild(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	w := harness.Up(t, bucketFlags(server, "farm", small()...)...).Workspace(t)
	storeBriefly(t, w) // until a brief build comes, those of the first period remember no stamps
	project := overSources(w, 100)
	w.Write("src/lost", "lost")
	directory := strings.TrimPrefix(w.Build(w.WriteRecipe("src.json", recipe{Outputs: names{"out": "./src"}})).Outputs["out"].Digest, "sha256:")
	harness.Await(t, "the directory to be marked", func() bool {
		w.Build(project(0))
		return slices.ContainsFunc(server.Keys("farm/"), func(key string) bool { return strings.HasSuffix(key, "/marks/"+directory) })
	})
	for _, object := range objectsOf(server, harness.Digest("lost")) {
		server.Delete(object)
	}
	w.Quarry("cat", harness.Digest("lost")).Expect(t, 1)

	// An object's folder is its stamp.
	folder := path.Dir(objectsOf(server, harness.Digest("source 1\n"))[0])
	isKept := func(object string) bool { return path.Dir(object) == folder }
	storeBriefly(t, w, "lost")
	if objects := objectsOf(server, harness.Digest("lost")); len(objects) != 1 || isKept(objects[0]) {
		t.Fatalf("the brief build has stored %q", objects)
	}
	w.Detach(project(1))
	if objects := objectsOf(server, harness.Digest("lost")); !slices.ContainsFunc(objects, isKept) {
		t.Errorf("the source of an accepted build is only in %q, and not in %s", objects, folder)
	}
}
