package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestARestoreTakesOnlyContentThatGoesWithItsBackup(t *testing.T) {
	c, w := onOwn(t, small()...)
	w.Quarry("cluster", "backup", "right.backup").Expect(t, 0)
	c.Process().Terminate()
	w.With(harness.Up(t, small()...).Config()).Quarry("cluster", "backup", "wrong.backup").Expect(t, 0)
	w.Shell("mkdir -p first/data; mv '" + c.Role("cache")[0].Dir + "' first/data/cache-1")
	w.Quarry("cluster", "init", "--dir=second", "--schedulers", freeAddresses(t, 1), "--caches", freeAddresses(t, 1)).
		Expect(t, 0)
	const file, data = "second/config/cache-1.json", "--data=first/data/cache-1"

	w.Quarry("cluster", "restore", "wrong.backup", file, data).Expect(t, 2, "is not of the cluster that made")
	w.Quarry("cluster", "restore", "right.backup", file, data+"1").Expect(t, 2, "no such file")

	harness.UpIn(t, w.Path("first"), small("--restore", w.Path("right.backup"))...).Process().Terminate()
	w.Shell("rm -r first/data/cache-1/old-cluster-*")
	w.Quarry("cluster", "restore", "wrong.backup", file, data).Expect(t, 2, "is not of the cluster that made")
	w.Quarry("cluster", "restore", "right.backup", file, data).Expect(t, 0)
}
