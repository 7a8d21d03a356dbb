package dashboard_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestEveryPageWarns(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := c.Workspace(t)
	root := serve(t, w)
	id := w.Build(w.WriteRecipe("build.json", harness.Only(harness.Shell("touch out", nil)))).ID
	var tabs []browser
	for _, page := range []string{"", "queue", "builders", "caches", "conflicts", "builds/" + id, "builds/" + id + "/step?step=only"} {
		tab := b.newTab()
		tab.open(root + page)
		tabs = append(tabs, tab)
	}
	allWarn := func(warning string) {
		t.Helper()
		for _, tab := range tabs {
			tab.await("#alerts", warning)
			tab.expect("!document.body.textContent.includes('Healthy')")
		}
	}
	// A machine that runs tests may well be low on disk.
	allWell := func() {
		t.Helper()
		for _, tab := range tabs {
			tab.awaitTrue("!document.querySelector('.severe:not([hidden]), [data-failed]') && /Healthy|low on disk/.test(document.body.textContent)")
		}
	}
	allWell()

	leader := c.Leader(t)
	leader.Signal(t, syscall.SIGSTOP)
	allWarn("No scheduler answers")
	tabs[0].await("#stale", "out of date")
	tabs[0].look("no-leader")
	conflicts := tabs[4]
	conflicts.open(root + "conflicts")
	conflicts.await("#error", "no scheduler answers")
	leader.Signal(t, syscall.SIGCONT)
	allWell()
	conflicts.await("#conflicts", "No result has been rejected")

	c.Role("builder")[0].Kill(t)
	allWarn("No builder takes work")
	tabs[0].look("no-builder")
}

func TestATimelineAgreesWithTheCommand(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--caches=1", "--builders=1")
	w := c.Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{
			"first":  harness.Shell("touch out", nil),
			"second": harness.Shell("echo before; "+gate.Then("echo after; touch out"), harness.Inputs{"in": "first^out"}),
			"third":  harness.Shell("head -c 4000000 /dev/urandom >out", harness.Inputs{"in": "second^out"}),
		},
		Outputs: harness.Names{"out": "third^out"},
	}))
	b.open(stepPage(root, id, "second"))
	b.await("#log", "before")
	leader := c.Leader(t)
	leader.Kill(t)
	b.await("#alerts", leader.Name+" is down")
	gate.Open()
	b.await("#state", "succeeded")
	b.await("#following", "ended")
	if log := b.text("#log"); log != "before\nafter\n" {
		t.Errorf("through a change of leader, the log became %q", log)
	}
	w.Wait(id)
	whole := w.Build(w.WriteRecipe("next.json", harness.Only(harness.Shell("echo 2 >out", nil)))).ID

	for id, lost := range map[string]bool{id: true, whole: false} {
		printed := strings.Split(strings.TrimSpace(w.Quarry("timeline", id).Expect(t, 0).Stdout), "\n")[1:]
		b.open(root + "builds/" + id)
		b.await("#listing", "Critical path")
		if b.expect(fmt.Sprint("(document.querySelector('#lost') != null) == ", lost)); lost {
			b.await("#lost", "timings were lost", printed[0])
			b.await("#steps", "~ first")
			b.look("lost")
			printed = printed[1:]
		}
		// The page has the step and its builder first, and the command last.
		shown := evaluate[[]string](b, `[...document.querySelectorAll('#steps tr')].map(row => {
			const [step, builder, ...phases] = [...row.cells].map(cell => cell.textContent);
			return [...phases, builder, step].join(' ');
		})`)
		if !slices.EqualFunc(shown, printed, func(a, b string) bool { return slices.Equal(strings.Fields(a), strings.Fields(b)) }) {
			t.Errorf("the page shows %q, and the command %q", shown, printed)
		}
	}
}

func TestCachesWithABucket(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	server := buckettest.Start(t)
	c := harness.Up(t, "--schedulers=1", "--builders=1", "--bucket", server.Settings("farm").URL, "--bucket-credentials", server.CredentialsFile)
	b.open(serve(t, c.Workspace(t)) + "caches")
	b.await("#nodes", "in a bucket", "cache-3")
	c.Role("cache")[0].Kill(t)
	b.await("#alerts", "cache-1 is down")
	b.await("#nodes", "down")
	// The gateways' disks say nothing of the bucket, and no copy is lost with a gateway.
	b.expect("!/Disk|Free|fewer copies/.test(document.querySelector('#nodes').textContent)")
	server.Kill()
	b.await("#alerts", "Too few cache nodes", "cache-2: it cannot use its bucket")
	b.await("#nodes", "cannot use its bucket")
	b.look("bucket")
}
