package upgrade_test

import (
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/test/harness"
)

var appliedKey = string(disk.MetaKey("applied"))

// stateOf returns the rows of a stopped scheduler that follow from the facts alone.
func stateOf(t *testing.T, node *harness.Node) map[string]string {
	d, err := disk.Lock(vfs.Default, node.Dir)
	harness.Check(t, err)
	defer d.Close()
	harness.Check(t, d.Open())
	rows := map[string]string{}
	shared := []string{appliedKey, string(disk.MetaKey("calendar")), string(disk.MetaKey("protocol"))}
	harness.Check(t, d.Scan([]byte{0}, []byte{0xff}, func(key, value []byte) error {
		if key[0] != disk.PrefixLog && key[0] != disk.PrefixMeta || slices.Contains(shared, string(key)) {
			rows[string(key)] = string(value)
		}
		return nil
	}))
	return rows
}

// meetEveryRule has a client cause each kind of fact that it can, with each of its outcomes.
func (f *farm) meetEveryRule(name string, protocol int) {
	f.pin(name, protocol)
	w := f.client(protocol)
	w.Write("in", name)
	w.Build(writeProject(w), "--check", "--label=a=b")
	random := harness.Shell("echo "+name+"; "+dice+"; tee report <out", nil)
	random.Reports = harness.Names{"report": "report"}
	file := w.WriteRecipe("random.json", harness.Only(random))
	entry := w.Steps(w.Build(file).ID)[0].ID
	w.Quarry("pin", name+"-evidence", w.BuildFails("nondeterministic", file, "--check").ID).Expect(f.t, 0)
	w.Quarry("cluster", "quarantine", entry).Expect(f.t, 0)
	w.Build(file)
	random.Reproducible = new(false)
	w.Build(w.WriteRecipe(file, harness.Only(random)))
	w.BuildFails("step_failed", w.WriteRecipe(file, harness.Only(harness.Shell("false", nil))))
	held := w.Detach(w.WriteRecipe(file, harness.Only(harness.Shell(harness.NewGate(f.t).Command(), nil))))
	w.Quarry("pin", name+"-held", held).Expect(f.t, 0)
	w.Cancel(held)
	w.Quarry("unpin", name).Expect(f.t, 0)
}

// A changed rule needs no new field, so nothing else shows that it lacks its gate.
func TestSchedulersOfTwoReleasesComeToTheSameState(t *testing.T) {
	t.Parallel()
	f := found(t, fromLastRelease(t), "--schedulers=3", "--caches=1", "--builders=1", "--slots=2")
	f.launchAll()
	schedulers := f.Role("scheduler")
	old, next := schedulers[0], schedulers[1]
	f.meetEveryRule("before", f.old)
	f.move(f.next, next, schedulers[2], f.Role("builder")[0])
	for _, leader := range []*harness.Node{old, next} {
		for other := f.Leader(t); (other == old) != (leader == old); other = f.Leader(t) {
			other.Kill(t)
			harness.Await(t, "another leader", func() bool { return f.Leader(t) != other })
			other.Restart(t)
			f.AwaitSynced(t)
		}
		f.meetEveryRule(leader.Name, f.next)
	}

	var theirs, ours map[string]string
	harness.Await(t, "both to stop at the same fact", func() bool {
		time.Sleep(time.Second)
		old.Signal(t, syscall.SIGTERM)
		f.stop(next)
		harness.AwaitDeath(t, old.PID)
		theirs, ours = stateOf(t, old), stateOf(t, next)
		old.Restart(t)
		next.Restart(t)
		f.AwaitSynced(t)
		return theirs[appliedKey] == ours[appliedKey]
	})
	all := maps.Clone(theirs)
	maps.Copy(all, ours)
	for key := range all {
		if theirs[key] != ours[key] {
			t.Errorf("the row %q is %q in the last release, and %q in this one", key, theirs[key], ours[key])
		}
	}
	if len(theirs) != len(ours) || len(ours) < 50 {
		t.Errorf("the states have %d and %d rows", len(theirs), len(ours))
	}
}
