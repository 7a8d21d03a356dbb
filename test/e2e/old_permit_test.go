package e2e_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAPermitFromAnOldImageFoundsNothing(t *testing.T) {
	t.Parallel()
	w := harness.NewWorkspace(t)
	w.Quarry("cluster", "init", "--dir=farm", "--builders=0",
		"--schedulers", unusedAddress(t), "--caches", unusedAddress(t)).Expect(t, 0)
	written := time.Now().AddDate(0, 0, -8)
	harness.Check(t, os.Chtimes(w.Path("farm/permit.json"), written, written))
	w.Start("node", "farm/config/scheduler-1.json")
	w.Start("node", "farm/config/cache-1.json")
	admin := w.With(w.Path("farm/client.json"))
	harness.Await(t, "the nodes to be ready for a permit", func() bool {
		status := admin.Quarry("status", "--json").Stdout
		return strings.Contains(status, "if the cluster is new") || strings.Contains(status, `"leader":"scheduler-1"`)
	})
	contains(t, "the warning", admin.Quarry("status").Stderr, "over a week old")
	admin.Quarry("cluster", "overrule", "--force").Expect(t, 0)
	awaitSynced(t, admin, "scheduler-1")
}
