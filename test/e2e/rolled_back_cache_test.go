package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestNoEntryLapsesBesideASilentNodeAndADiskThatWasRolledBack(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes")
	}
	t.Parallel()
	cluster := harness.Up(t, "--schedulers=1", "--caches=3", "--builders=1")
	w, stamp := cluster.Workspace(t), shell("date +%s%N >out", nil)
	stamp.Reproducible = new(false)
	file := w.WriteRecipe("build.json", harness.Only(stamp))
	cluster.AwaitSynced(t)
	caches, scheduler := cluster.Role("cache"), cluster.Role("scheduler")[0]
	rolledBack, silent, absent := caches[0], caches[1], caches[2]
	restartAfter := func(script string) {
		rolledBack.Kill(t)
		w.Shell("cd '" + rolledBack.Dir + "'; " + script)
		rolledBack.Restart(t)
	}
	restartAfter("cp -a blobs-v3 ../image")
	cluster.AwaitSynced(t)
	absent.Kill(t)
	first := w.Build(file)

	silent.Kill(t)
	scheduler.Kill(t)
	restartAfter("rm -r blobs-v3; mv ../image blobs-v3")
	absent.Restart(t)
	scheduler.Restart(t)
	if beside := harness.Decode[harness.Build](t, w.JSON(1, "build", file)); beside.Failure.Name != "cache_unavailable" {
		t.Errorf("beside the silent node, the build failed with %+v", beside.Failure)
	}
	silent.Restart(t)
	if last := w.Build(file); last.Outputs["out"] != first.Outputs["out"] {
		t.Errorf("it gave %+v, and now gives %+v", first.Outputs, last.Outputs)
	}
}
