package dashboard_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestTheNextLeaderShowsWhoUsedTheFarmAndThatItWasShort(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=3", "--caches=1", "--builders=1", "--slots=1")
	w, gate := c.Workspace(t), harness.NewGate(t)
	root := serve(t, w)
	coin := w.WriteRecipe(
		"coin.json",
		harness.Only(harness.Shell(gate.Choice()+" && head -c 2000000 /dev/urandom >out", nil)),
	)
	failing := w.Detach(coin, "--user=ada", "--label", "team="+markup)
	held := gate.AwaitArrival()
	waiting := w.Detach(w.WriteRecipe("other.json", harness.Only(harness.Shell("touch out", nil))))
	b.open(root + "usage")
	b.await("#platforms .warn", " s")
	harness.Check(t, harness.ReleaseOtherwise(held))
	w.WaitFails("step_failed", failing)
	w.Wait(waiting)
	passing := w.Detach(coin, "--user=ada")
	gate.Open()
	w.Wait(passing)
	c.Leader(t).Kill(t)

	b.open(root + "usage?minutes=10080")
	b.await("#flaky", "only", "%")
	b.await("#platforms .warn", " s")
	b.await("#users tr:nth-child(2)", "ada", "2 MB")
	b.await("#labels", "team="+markup)
	b.await("#windows [aria-current]", "A week")
	b.await("#busy", "2 slots", "all slots")
	b.click("#platforms a")
	b.await("main", "The charts are of default alone")
	b.expect("[...document.querySelectorAll('#waiting rect.staging')].some(column => column.getAttribute('height') > 0)")
	b.look("usage-of-a-week")
	b.click("#labels a")
	b.await("#builds", failing)
	b.expect("document.querySelectorAll('#builds tr').length == 2")
}

func TestABuildIsFoundByItsCommitAndComparedWithTheOneBefore(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "git")
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root := serve(t, w)
	version := func(name, script string) (id, commit string) {
		commit = strings.TrimSpace(w.Shell(
			"git init -q; git -c user.name=a -c user.email=a@b commit -qm m --allow-empty; git rev-parse HEAD"))
		return w.Build(w.WriteRecipe("build.json", harness.Recipe{
			Steps: harness.Steps{
				name:   harness.Shell("echo "+name+" >out", nil),
				"link": harness.Shell(script, harness.Inputs{"in": name + "^out"}),
			},
			Outputs: harness.Names{"app": "link^out"},
		}) + "^app").ID, commit
	}
	first, _ := version("old", "cp in out")
	w.Build(w.WriteRecipe("other.json", harness.Only(harness.Shell("touch out", nil))))
	second, commit := version("new", "sleep 1; cp in out")
	for query, rows := range map[string]string{"target=app": "3", "recipe=other.json": "2", "label=a=b": "2"} {
		b.open(root + "?" + query)
		b.expect("document.querySelectorAll('#builds tr').length == " + rows)
	}
	b.open(root + "?commit=main")
	b.await("#builds", "not a commit")
	b.open(root + "?commit=" + commit[:8])
	b.await("#builds tr:nth-child(2):last-child", second, "build.json^app", commit[:10])
	b.look("builds-by-commit")
	b.click("#builds a")
	b.await("#source", commit[:10], "Compare")
	b.click("#compare")
	b.await("#pair", first, second)
	b.await("#legs", "link")
	b.await("#changes", "changed", "only in the first", "only in the second")
	b.look("compare")
	b.click("#changes a")
	b.await("main", "differs from its run in build "+first, "sleep 1")
	b.open(root + "compare?first=unknown&second=" + second)
	b.await("#problem", "no build")
}
