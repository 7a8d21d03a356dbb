package upgrade_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/test/harness"
)

// longEnough is more than a leader waits before it raises the protocol.
const longEnough = 13 * time.Second

func (f *farm) hasTheNewFact() bool {
	return strings.Contains(f.admin.Quarry("cluster", "quarantines").Expect(f.t, 0).Stdout, "novel")
}

func (f *farm) expectUnraised(why string) {
	f.t.Helper()
	if time.Sleep(longEnough); f.admin.Status().Protocol != f.old || f.hasTheNewFact() {
		f.t.Fatalf("the cluster has gone on, though %s", why)
	}
}

func TestAClusterIsUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	inBoth(t, upgradeUnderLoad)
}

func upgradeUnderLoad(t *testing.T, r releases) {
	testkit.Need(t, "openssl")
	old, next, novel := r.old, r.next, r.next > version.Protocol
	f := found(t, r, "--schedulers=3", "--caches=3", "--builders=3", "--slots=2", "--gateways=1")
	schedulers, caches, builders, gateways := f.Role("scheduler"), f.Role("cache"), f.Role("builder"), f.Role("gateway")
	f.launchAll()
	pins := []pinned{f.pin("at first", old)}
	w := f.client(next)
	trunk := w.WriteRecipe("build.json", harness.Only(harness.Shell("touch out", nil)))
	before := w.Steps(w.Build(trunk, "--canary").ID)[0]
	stopLoad := f.load()
	defer func() { stopLoad() }()

	t.Log("all but two builders go ahead")
	ahead := slices.Concat(schedulers, caches, gateways, builders[:1])
	f.move(next, ahead...)
	f.expectUnraised("two builders are old")
	if novel {
		w.Quarry("build", trunk, "--key=novel").Expect(t, 2, "upgrade every node first")
	}
	pins = append(pins, f.pin("under new schedulers", next))
	canary := w.Steps(w.Build(trunk, "--canary").ID)[0]
	usual := w.Steps(w.Build(trunk).ID)[0]
	if canary.How != "ran" || canary.Builder != builders[0].Name || usual.ID != before.ID {
		t.Fatalf("the canary's step is %+v, and the usual one %+v", canary, usual)
	}

	t.Log("they step back")
	f.move(old, ahead...)
	f.expectWhole(pins)
	pins = append(pins, f.pin("by a new client", next))

	t.Log("the builders go first, under old schedulers")
	f.move(next, builders...)
	if after := w.Steps(w.Build(trunk).ID)[0]; after.ID != canary.ID || after.How == "ran" {
		t.Fatalf("the canary's result is not used: %+v", after)
	}
	stopLoad()
	stopLoad = f.load()

	t.Log("the others follow, through crashes and a lost disk")
	caches[0].Kill(t)
	f.start(caches[0], next)
	f.move(next, caches[1], gateways[0])
	for i, node := range schedulers {
		if node.Kill(t); i == 1 {
			node.Wipe(t)
		}
		f.start(node, next)
		leader := f.Leader(t)
		leader.Kill(t)
		leader.Restart(t)
		f.AwaitSynced(t)
	}
	caches[2].Kill(t)
	f.expectUnraised("a cache node is down")
	f.start(caches[2], next)
	if f.awaitRise(); novel {
		harness.Await(t, "the new fact", f.hasTheNewFact)
		w.Build(trunk, "--key=novel")
	}
	if after := w.Steps(w.Build(trunk).ID)[0]; after.ID != canary.ID || after.How == "ran" {
		t.Fatalf("the new protocol has voided the canary's result: %+v", after)
	}
	pins = append(pins, f.pin("by an old client", old))

	t.Log("no member can go back now")
	late := f.Leader(t)
	f.stop(late)
	f.launch(late, old).Wait().Expect(t, 1, "too old for the ledger")
	f.start(late, next)
	f.stop(late)
	late.Wipe(t)
	f.launch(late, old).Wait().Expect(t, 1, "too old for the ledger")
	f.start(late, next)
	f.stop(caches[0])
	f.launch(caches[0], old)
	harness.Await(t, "the old cache node to be refused", func() bool {
		return strings.Contains(f.admin.Status().Node(caches[0].Name).Problem, "upgrade it")
	})
	f.move(next, caches[0])

	t.Log("but builders can, without their entries")
	f.move(old, builders...)
	if after := w.Steps(w.Build(trunk).ID)[0]; after.ID == before.ID || after.How != "ran" ||
		f.hasTheNewFact() != novel {
		t.Fatalf("the step is %+v, and the new fact is there: %t", after, f.hasTheNewFact())
	}
	f.expectWhole(append(pins, f.pin("on old builders", next)))
}
