package upgrade_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

const dice = "od -An -N16 -x /dev/urandom >out"

// A thrower gets the results of an ordinary step, a workspace step and an action, each of whose runs has another.
type thrower struct {
	w       *harness.Workspace
	gateway gatewayClient
	seen    []string
}

func (f *farm) newThrower() *thrower {
	w := f.client(f.next)
	w.WriteRecipe("dice.json", harness.Recipe{
		Outputs: harness.Names{"plain": "plain^out", "observed": "observed^out"},
		Steps: harness.Steps{"plain": harness.Shell(dice, nil), "observed": {
			Run: []string{"sh", "-c", dice}, Inputs: harness.Inputs{"d/unread": "./unread"},
			Workspace: &harness.StepWorkspace{},
		}},
	})
	return &thrower{w: w, gateway: f.dialGateway()}
}

// expect says whether each result is to be one that no earlier throw gave. It returns them.
func (d *thrower) expect(t *testing.T, when string, fresh bool) []string {
	t.Helper()
	d.w.Write("unread", rand.Text())
	outputs := d.w.Build("dice.json").Outputs
	results := []string{outputs["plain"].Digest, outputs["observed"].Digest, d.gateway.execute(dice)}
	for i, kind := range []string{"step", "workspace step", "action"} {
		if slices.Contains(d.seen, results[i]) == fresh {
			t.Errorf("%s: the %s was to run: %t", when, kind, fresh)
		}
	}
	d.seen = append(d.seen, results...)
	return results
}

func TestAPlatformNeverReturnsToTheLastReleasesEntries(t *testing.T) {
	t.Parallel()
	f := found(t, fromLastRelease(t), "--schedulers=1", "--caches=1", "--builders=2", "--slots=2", "--gateways=1")
	f.launchAll()
	d, kept, lagging := f.newThrower(), f.Role("builder")[0], f.Role("builder")[1]
	old := d.expect(t, "on the last release", true)
	d.expect(t, "on the last release again", false)

	f.move(f.next, slices.Concat(f.Role("scheduler"), f.Role("cache"), f.Role("gateway"), []*harness.Node{kept})...)
	f.stop(lagging)
	present := d.expect(t, "on this release", true)
	gate := harness.NewGate(t)
	across := d.w.Detach(d.w.WriteRecipe("across.json", harness.Recipe{
		Outputs: harness.Names{"plain": "./dice.json^plain", "held": "held^out"},
		Steps:   harness.Steps{"held": harness.Shell(gate.Then("touch out"), nil)},
	}))
	gate.AwaitArrival()
	f.expectUnraised("the one old builder is only rebooting")
	f.start(lagging, f.next)
	f.awaitRise()
	expectPresent := func(when string) {
		t.Helper()
		if got := d.expect(t, when, false); !slices.Equal(got, present) {
			t.Errorf("%s: the results are not those of this release", when)
		}
	}
	f.move(f.old, lagging)
	expectPresent("beside an old builder")

	kept.Kill(t)
	harness.Await(t, "the old builder to take over", func() bool {
		return f.admin.Status().Node(lagging.Name).Executions > 0
	})
	gate.Open()
	if slices.Contains(old, d.w.Wait(across).Outputs["plain"].Digest) {
		t.Error("a build from before the new protocol has taken an old entry after it")
	}
	d.expect(t, "with only an old builder", true)
	d.expect(t, "with only an old builder again", false)

	f.start(kept, f.next)
	expectPresent("once the new builder is back")
	f.stop(kept)
	f.AwaitDown(t, kept)
	f.move(f.next, f.Role("scheduler")...)
	d.expect(t, "after a second fall back", true)
}
