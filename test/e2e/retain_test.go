package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// The ledger's time passes only while its leader runs, so a busy machine slows the ordinary builds' time alike.
func TestBriefBuildsGoSoonerButNotWhatOthersNeed(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--retention", "84s", "--schedulers=1", "--builders=1")
	w := cluster.Workspace(t)
	making := func(name string) harness.Step { return shell("printf "+name+" >out", nil) }
	building := func(name string, all steps) string {
		return w.WriteRecipe(name+".json", recipe{Steps: all, Outputs: names{"out": "last^out"}})
	}
	joining := func(input string) harness.Step { return shell("cat in in >out", harness.Inputs{"in": input}) }

	// This build is accepted before any brief one, and comes to its hit only afterwards.
	gate := harness.NewGate(t)
	w.Write("source", "only CI's")
	early := w.Detach(building("early", steps{
		"slow": shell(gate.Then("printf meanwhile >out"), nil), "last": joining("slow^out"),
	}))
	gate.AwaitArrival()
	brief := w.Build(w.WriteRecipe("brief.json", recipe{
		Steps: steps{
			"same": making("meanwhile"), "meanwhile": joining("same^out"), "later": making("later"),
			"own": joining("./source"),
		},
		Outputs: names{"meanwhile": "meanwhile^out", "later": "later^out", "own": "own^out"},
	}), "--retain", "1s")
	gate.Open()
	w.Wait(early)
	later := w.Build(building("later", steps{"last": making("later")}))
	if later.Outputs["out"] != brief.Outputs["later"] || w.Steps(later.ID)[0].How != "cached" {
		t.Fatalf("the later build had no hit: %+v", w.Steps(later.ID))
	}
	pinned := w.Build(building("pinned", steps{"last": making("pinned")}), "--retain", "6s")
	w.Quarry("pin", "release", pinned.ID).Expect(t, 0)

	scheduler := cluster.Role("scheduler")[0]
	cluster.Configure(t, scheduler, map[string]any{"batch_retention": "5s"})
	scheduler.Kill(t)
	scheduler.Restart(t)
	batch := w.Build(building("batch", steps{"last": making("batch")}), "--priority", "batch")
	asked := w.Build(building("asked", steps{"last": making("asked")}), "--priority", "batch", "--retain", "30d")

	for _, text := range []string{"only CI's", "only CI'sonly CI's", "batch"} {
		harness.Await(t, text+" to be collected", func() bool { return w.Quarry("cat", harness.Digest(text)).Code == 1 })
	}
	for _, id := range []string{brief.ID, batch.ID} {
		w.Quarry("wait", id).Expect(t, 2)
	}
	for _, text := range []string{"meanwhilemeanwhile", "later", "pinned", "asked"} {
		w.Quarry("cat", harness.Digest(text)).Expect(t, 0)
	}
	for _, id := range []string{early, later.ID, pinned.ID, asked.ID} {
		w.Wait(id)
	}
	w.Quarry("build", "brief.json", "--retain", "0").Expect(t, 2, "--retain", "a second or more")
}
