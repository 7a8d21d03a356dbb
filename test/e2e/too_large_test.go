package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// pastSmallDisk writes more than a smallDisk holds.
const pastSmallDisk = "head -c 330M /dev/urandom"

func TestAnInputLargerThanTheBuildersDiskExceedsALimit(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, small()...)
	w := cluster.Workspace(t)
	restartUnshared(t, cluster, `mount -t tmpfs -o size=32m small "$0"`, cluster.Role("builder")[0].Dir)
	cluster.AwaitSynced(t)
	w.Shell("head -c 40M /dev/urandom >large")
	reader := shell("cksum large >out", inputs{"large": "./large"})
	w.BuildFails("limit_exceeded", w.WriteRecipe("build.json", only(reader)))
}

func TestAReportLargerThanTheCacheDoesNotRepeatItsStep(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, small()...)
	w := cluster.Workspace(t)
	moveToSmallDisk(t, cluster, cluster.Role("cache")[0], false)
	cluster.AwaitSynced(t)
	gate := harness.NewGate(t)
	test := shell(gate.Then(pastSmallDisk+" >report; exit 1"), nil)
	test.Reports = names{"report": "report"}
	id := w.Detach(w.WriteRecipe("build.json", only(test)))
	gate.Open()
	gate.AwaitEmpty()
	waiting := w.Start("wait", id)
	harness.Await(t, "the build to end", func() bool {
		if len(gate.Waiting()) > 0 {
			t.Fatal("the failed step runs again")
		}
		return waiting.Exited()
	})
	w.WaitFails("step_failed", id)
}

func TestAWorkspaceGeneratorBearsTheLongestPath(t *testing.T) {
	takeTurn(t)
	w := harness.Shared(t).Workspace(t)
	dir := strings.Repeat(strings.Repeat("d", 203)+"/", 15)
	w.Write("text", listingRecipe)
	w.Write("src/a", w.Salt)
	w.Build(w.WriteRecipe("build.json", observedGenerator("mkdir -p "+dir+"; touch "+dir+"file")))
}

func TestAnInputLargerThanOneBuildersDiskGoesToAnother(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=2", "--slots=1")
	restartUnshared(t, cluster, `mount -t tmpfs -o size=32m small "$0"`, cluster.Role("builder")[0].Dir)
	roomy := cluster.Role("builder")[1] // which must have the same image
	roomy.Kill(t)
	cluster.AwaitDown(t, roomy)
	w.Shell(fmt.Sprintf(`sed -i '1s/{/{"unguarded": true,/' %q`, cluster.Dir+"/config/"+roomy.Name+".json"))
	roomy.Argv = append([]string{"unshare", "-Urm"}, roomy.Argv...)
	roomy.Restart(t)
	cluster.AwaitSynced(t)
	w.Shell("head -c 40M /dev/urandom >large")
	var ids []string
	for i := range 4 { // more than the other builder has slots for
		reader := shell(fmt.Sprint("sleep 1; cksum large >out # ", i), inputs{"large": "./large"})
		ids = append(ids, w.Detach(w.WriteRecipe("build.json", only(reader))))
	}
	for _, id := range ids {
		w.Wait(id)
	}
}

func TestAnOutputLargerThanTheCacheDoesNotRepeatItsStep(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	moveToSmallDisk(t, cluster, cluster.Role("cache")[0], false)
	cluster.AwaitSynced(t)
	w.BuildFails("cache_unavailable", w.WriteRecipe("build.json", only(shell(pastSmallDisk+" >out", nil))))
	if runs := w.Status().Executions; runs != 1 {
		t.Errorf("the step ran %d times", runs)
	}
}
