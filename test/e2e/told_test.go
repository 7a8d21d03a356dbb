package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAFailureThatWasToldOutlastsTheLeader(t *testing.T) {
	for _, meanwhile := range []string{"nothing", "another build passes"} {
		t.Run(meanwhile, func(t *testing.T) {
			c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=2")
			coin, slow := harness.NewGate(t), harness.NewGate(t)
			flaky := shell(strings.Replace(coin.Command(), "|| true", "; test $? = 137", 1)+" && touch out", nil)
			file := w.WriteRecipe("build.json", suite(steps{"flaky": flaky, "slow": testStep(slow.Command())}))
			build := w.Start("build", file, "--keep-going", "--events", "events", "--json")
			harness.Check(t, harness.ReleaseOtherwise(coin.AwaitArrival()))
			harness.Await(t, "the failure", func() bool { return strings.Contains(eventsIn(t, w, "events"), "flaky failed") })
			if meanwhile != "nothing" {
				other := w.Detach(w.WriteRecipe("other.json", only(flaky)))
				coin.Open()
				w.Wait(other)
			}
			leader := c.Leader(t)
			leader.Kill(t)
			leader.Restart(t)
			harness.Await(t, "the build's end", func() bool {
				for _, pid := range append(coin.Waiting(), slow.Waiting()...) {
					_ = harness.Release(pid) // it may have gone
				}
				return build.Exited()
			})
			id := harness.Decode[harness.Build](t, build.Wait().Expect(t, 1, "step_failed")).ID
			equal(t, "the step", linesByName(w, id)["flaky"].How, "failed")
			equal(t, "its events", strings.Count(eventsIn(t, w, "events"), "flaky"), 2)
		})
	}
}

func TestAFailureThatWasToldOutlastsItsEvaluator(t *testing.T) {
	c, w := onOwn(t, "--schedulers=3", "--caches=1", "--builders=1", "--slots=2")
	c.AwaitSynced(t)
	coin, slow := harness.NewGate(t), harness.NewGate(t)
	flaky := shell(strings.Replace(coin.Command(), "|| true", "; test $? = 137", 1)+" && touch out", nil)
	file := w.WriteRecipe("build.json", suite(steps{"flaky": flaky, "slow": testStep(slow.Command())}))
	builds := map[string]*harness.Process{}
	awaitEvent := func(text string) {
		for name := range builds {
			harness.Await(t, text, func() bool { return strings.Contains(eventsIn(t, w, name), text) })
		}
	}
	for name := range strings.SplitSeq("abcdef", "") { // so that followers evaluate some
		builds[name] = w.Start("build", file, "--keep-going", "--events", name, "--json")
	}
	awaitEvent("flaky")
	harness.Check(t, harness.ReleaseOtherwise(coin.AwaitArrival()))
	awaitEvent("flaky failed")
	other := w.Detach(w.WriteRecipe("other.json", only(flaky)))
	coin.Open()
	w.Wait(other)
	for _, scheduler := range c.Role("scheduler") {
		if scheduler.Name != c.Leader(t).Name {
			scheduler.Kill(t)
			scheduler.Restart(t)
			c.AwaitSynced(t)
		}
	}
	for _, build := range builds {
		harness.Await(t, "the build's end", func() bool {
			for _, pid := range append(coin.Waiting(), slow.Waiting()...) {
				_ = harness.Release(pid) // it may have gone
			}
			return build.Exited()
		})
		build.Wait().Expect(t, 1, "step_failed")
	}
}
