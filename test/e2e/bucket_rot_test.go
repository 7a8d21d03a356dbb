package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// afterRot builds a step, spoils its output in the bucket, and returns the output that the next build reports.
func afterRot(t *testing.T) (w *harness.Workspace, file, digest string) {
	server := buckettest.Start(t)
	w = harness.Up(t, bucketFlags(server, "farm", small()...)...).Workspace(t)
	file = w.WriteRecipe("build.json", only(shell("echo text >out", nil)))
	key := objectsOf(server, w.Build(file).Outputs["out"].Digest)[0]
	server.Put(key, []byte("test\n"))
	return w, file, w.Build(file).Outputs["out"].Digest
}

func TestAHitReportsNoObjectThatHasRottedInTheBucket(t *testing.T) {
	testkit.KnownLimit(t, "rot-in-a-bucket", "the output cannot be fetched")
	t.Parallel()
	if w, _, digest := afterRot(t); w.Quarry("cat", digest).Code != 0 {
		t.Error("the output cannot be fetched")
	}
}

func TestRotInTheBucketGivesNoWrongBytesAndTheNextBuildMendsIt(t *testing.T) {
	t.Parallel()
	w, file, digest := afterRot(t)
	equal(t, "the rotten output", w.Quarry("cat", digest).Expect(t, 1).Stdout, "")
	harness.Await(t, "a build to make it again", func() bool {
		return w.Quarry("cat", w.Build(file).Outputs["out"].Digest).Stdout == "text\n"
	})
}
