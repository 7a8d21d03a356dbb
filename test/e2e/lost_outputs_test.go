package e2e_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

func stepsOnceTheCacheAnswers(t *testing.T, w *harness.Workspace, id string) []harness.StepLine {
	t.Helper()
	var listing harness.Result
	harness.Await(t, "a listing that the cache answered for", func() bool {
		listing = w.JSON(0, "steps", id)
		return listing.Stderr == ""
	})
	return harness.DecodeLines[harness.StepLine](t, listing)
}

func TestABuildMakesAgainALostOutputThatOnlyAHitNames(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	w := harness.Up(t, bucketFlags(server, "farm", small()...)...).Workspace(t)
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"first": shell("echo between >out", nil), "last": shell("cat in in >out", inputs{"in": "first^out"})},
		Outputs: names{"out": "last^out"},
	})
	id := w.Build(file).ID
	between := harness.Digest("between\n")
	server.Delete(objectsOf(server, between)[0])
	w.Quarry("cat", between)
	if line := stepsOnceTheCacheAnswers(t, w, id)[0]; line.Outputs["out"].Digest != between ||
		line.LostOutputs["out"].Digest != between {
		t.Errorf("the step is listed as %+v", line)
	}
	if w.Build(file); len(objectsOf(server, between)) == 0 {
		t.Error("the output was not made again")
	}
}

func TestACancelledBuildListsTheSameOnceACollectedDirectoryIsBack(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w, gate := cluster.Workspace(t), harness.NewGate(t)
	restart := func(retention string) {
		cluster.Process().Terminate().Expect(t, 0)
		cluster.Resume(t, "--retention", retention)
	}
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"hit": shell(gate.Then("mkdir out; echo a >out/a"), nil),
			"use": shell("cat a a >out", inputs{"a": "hit^out/a"}),
		},
		Outputs: names{"out": "use^out"},
	})
	build := func() {
		id := w.Detach(file)
		gate.Open()
		w.Wait(id)
	}
	build()
	restart("5s")
	awaitCollection(t, cluster)
	restart("1h")

	id := w.Detach(file)
	gate.AwaitArrival()
	w.Quarry("cancel", id).Expect(t, 0)
	gate.AwaitEmpty()
	first := stepsOnceTheCacheAnswers(t, w, id)
	if len(first) != 1 || len(first[0].Outputs) != 1 || len(first[0].LostOutputs) != 1 || !first[0].MaybeUnreached {
		t.Fatalf("while the directory is gone, it lists %+v", first)
	}
	build()
	restart("1h")
	if later := stepsOnceTheCacheAnswers(t, w, id); !reflect.DeepEqual(later, first) {
		t.Errorf("it listed %+v, and later %+v", first, later)
	}
}

// cancelledBesideADeadNode cancels a build whose gated hit was collected. Then it restarts two cache nodes beside the
// dead first one, so that they cannot rule out that it has what they lack.
func cancelledBesideADeadNode(
	t *testing.T, around func(*harness.Gate) recipe,
) (w *harness.Workspace, id string, caches []*harness.Node) {
	t.Helper()
	cluster := harness.Up(t, "--schedulers=1", "--caches=3", "--builders=1", "--retention=5s")
	w, gate := cluster.Workspace(t), harness.NewGate(t)
	file := w.WriteRecipe("build.json", around(gate))
	id = w.Detach(file)
	gate.Open()
	w.Wait(id)
	awaitCollection(t, cluster)
	cluster.Process().Terminate().Expect(t, 0)
	cluster.Resume(t, "--retention=1h")
	cluster.AwaitSynced(t)

	id = w.Detach(file)
	gate.AwaitArrival()
	w.Quarry("cancel", id).Expect(t, 0)
	gate.AwaitEmpty()
	caches = cluster.Role("cache")
	for _, node := range caches {
		node.Kill(t)
	}
	caches[1].Restart(t)
	caches[2].Restart(t)
	return w, id, caches
}

func TestAListingNeitherWaitsForADeadNodeNorCallsLostWhatThatMayHave(t *testing.T) {
	t.Parallel()
	w, id, caches := cancelledBesideADeadNode(t, func(gate *harness.Gate) recipe {
		return harness.Only(shell(gate.Then("echo a >out"), nil))
	})
	listing := w.JSON(0, "steps", id)
	contains(t, "the warning", listing.Stderr, "may be gone")
	lines := harness.DecodeLines[harness.StepLine](t, listing)
	if len(lines) != 1 || len(lines[0].Outputs) != 1 || len(lines[0].LostOutputs) != 0 {
		t.Fatalf("while a node is dead, it lists %+v", lines)
	}
	caches[0].Restart(t)
	if lines = stepsOnceTheCacheAnswers(t, w, id); len(lines) != 1 || len(lines[0].LostOutputs) != 1 {
		t.Errorf("once it is back, it lists %+v", lines)
	}
}

func selectingFromAHit(gate *harness.Gate) recipe {
	return recipe{
		Steps: steps{
			"hit": shell(gate.Then("mkdir out; echo a >out/a"), nil),
			"use": shell("cat a a >out", inputs{"a": "hit^out/a"}),
		},
		Outputs: names{"out": "use^out"},
	}
}

func TestAListingThatNeedsADeadNodeDoesNotWaitItOut(t *testing.T) {
	t.Parallel()
	w, id, caches := cancelledBesideADeadNode(t, selectingFromAHit)
	first := harness.DecodeLines[harness.StepLine](t, w.JSON(0, "steps", id))
	if len(first) != 1 || len(first[0].LostOutputs) != 1 {
		t.Fatalf("while a node is dead, it lists %+v", first)
	}
	caches[0].Restart(t)
	if later := stepsOnceTheCacheAnswers(t, w, id); !reflect.DeepEqual(first, later) {
		t.Errorf("it listed %+v, and once the node is back %+v", first, later)
	}
}

func TestAListingBesideADeadNodeAndALostDiskSaysSo(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	w, id, caches := cancelledBesideADeadNode(t, selectingFromAHit)
	caches[1].Kill(t)
	caches[1].Wipe(t)
	caches[1].Restart(t)
	listing := w.Quarry("steps", id)
	if listing.Expect(t, 69); !strings.Contains(listing.Stderr, "only a cache node that is down") {
		t.Errorf("it blames another: %s", listing.Stderr)
	}
	caches[0].Restart(t)
	if listing = w.Quarry("steps", id); listing.Code == 69 {
		t.Errorf("the node is back, and yet: %s", listing.Stderr)
	}
}
