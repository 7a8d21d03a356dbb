package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAUserWhoFloodsTheCacheStopsNobodyElse(t *testing.T) {
	cluster, w := onOwn(t, small("--slots=4")...)
	moveToSmallDisk(t, cluster, cluster.Role("cache")[0], false)
	cluster.AwaitSynced(t)
	storing := func(name string, megabytes int) string {
		return w.WriteRecipe(name+".json",
			harness.Only(shell(fmt.Sprintf("head -c %dM /dev/urandom >out # %s", megabytes, name), nil)))
	}
	hit := storing("hit", 1)
	w.Build(hit, "--user", "hog")
	gate := harness.NewGate(t)
	accepted := w.Detach(w.WriteRecipe("ada.json", harness.Only(shell(gate.Then("head -c 40M /dev/urandom >out"), nil))),
		"--user", "ada")
	gate.AwaitArrival()

	flood := recipe{Steps: steps{}, Outputs: names{}}
	for i := range 40 {
		name := fmt.Sprint("s", i)
		flood.Steps[name], flood.Outputs[name] = shell("head -c 8M /dev/urandom >out # "+name, nil), name+"^out"
	}
	file := w.WriteRecipe("flood.json", flood)
	if failure := w.BuildFails("cache_unavailable", file, "--user", "hog").Failure; !strings.Contains(failure.Message,
		"more than an equal share") {
		t.Errorf("the flood failed with %+v", failure)
	}
	harness.Await(t, "status to name the user", func() bool {
		return strings.Contains(w.Status().Node("cache-1").Problem, `"hog"`)
	})
	for _, refused := range []string{file, storing("more", 1)} { // by the leader, and by the cache node
		w.Quarry("build", refused, "--user", "hog", "--no-retry").Expect(t, 75, "more than an equal share")
	}
	w.Build(hit, "--user", "hog", "--no-retry")
	gate.Open()
	w.Wait(accepted)
	w.Build(storing("newcomer", 20), "--user", "bob", "--no-retry")
}
