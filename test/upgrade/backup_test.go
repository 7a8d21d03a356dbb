package upgrade_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestTheLastReleasesClientBacksUpAnUpgradedCluster(t *testing.T) {
	t.Parallel()
	const mirror = "https://mirror.example/"
	old := harness.ProgramAt(t, harness.LastRelease)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--fetch-from="+mirror).Workspace(t)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("date +%s%N; touch out", nil)))
	w.Build(file)
	w.Build(file, "--check") // which leaves another log
	failing := w.WriteRecipe("fails.json", harness.Only(harness.Shell("false", nil)))
	w.BuildFails("step_failed", failing, "--key", "k")
	second := w.BuildFails("step_failed", failing, "--key", "k", "--again").ID
	w.StartProgram([]string{"QUARRY_CONFIG=" + w.Config}, old, "cluster", "backup", "ledger").Wait().Expect(t, 0)
	restored := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0", "--restore", w.Path("ledger"))
	if id := w.With(restored.Config()).Detach(failing, "--key", "k"); id != second {
		t.Errorf("the restored key names %s, and not its last build, %s", id, second)
	}
	if status := w.With(restored.Config()).JSON(0, "status").Stdout; !strings.Contains(status, mirror) {
		t.Errorf("the restored cluster does not allow the mirror: %s", status)
	}
}
