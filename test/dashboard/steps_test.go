package dashboard_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quarrylabs/quarry/test/harness"
)

func stepPage(root, build, step string) string {
	return root + "builds/" + build + "/step?step=" + url.QueryEscape(step)
}

func TestAStepShowsItsResult(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root, gate, never := serve(t, w), harness.NewGate(t), harness.NewGate(t)
	const awkward = `it's $(odd)`
	file := w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{
			"lib/good.o": harness.Shell("echo compiled; touch out", nil),
			awkward:      harness.Shell("echo began; "+gate.Then("exit 7"), harness.Inputs{"in": "lib/good.o^out"}),
			"slow":       harness.Shell(never.Command(), nil),
			"link":       harness.Shell("touch out", harness.Inputs{"a": awkward + "^out", "b": "slow^out"}),
		},
		Outputs: harness.Names{"out": "link^out", "good": "lib/good.o^out"},
	})
	id := w.Detach(file + "^out")
	// The line on the page must work as it stands, in a shell.
	passOn := func(want string) {
		t.Helper()
		line := fmt.Sprintf("quarry() { QUARRY_CONFIG='%s' '%s' \"$@\"; }; %s", w.Config, harness.Program(t), b.text("#command"))
		if got := w.Shell(line); got != want {
			t.Errorf("%s printed %q", line, got)
		}
	}
	gate.AwaitArrival()
	b.open(stepPage(root, id, "lib/good.o"))
	b.await("main", "succeeded", "exited with code 0", "builder-", "quarry logs "+id+" lib/good.o")
	passOn("compiled\n")
	missing := b.newTab()
	missing.open(stepPage(root, id, "no such step"))
	missing.await("#state", "not reached")

	b.open(stepPage(root, id, awkward))
	if state := b.text("#state"); state != "running" {
		t.Errorf("a running step's page opens as %q", state)
	}
	b.await("#builder", "builder-")
	builder := b.text("#builder")
	gate.Open()
	b.await("#state", "failed")
	b.await("#result", "a step failed", "exited with code 7", strings.TrimSpace(builder))
	passOn("began\n")
	b.look("step")
	missing.await("#error", `has no step "no such step"`)

	b.open(stepPage(root, id, "slow"))
	b.await("#state", "stopped")
	b.open(stepPage(root, w.Build(file+"^good").ID, "lib/good.o"))
	b.await("main", "cached", "builder-", "compiled")
}

// compile prints so many coloured warnings after one error, and fails with another.
func compile(warnings int) harness.Recipe {
	return harness.Only(harness.Shell(fmt.Sprintf(`echo 'cc -Werror -c error.c'
		printf '\033[01m\033[Ka.c:1:5:\033[m\033[K \033[01;31m\033[Kerror: \033[m\033[Kthe first one\r\n'
		seq %d | sed 's/.*/\x1b[01ma.c:&:1: \x1b[01;35mwarning:\x1b[m unused é [\x1b]8;;https:\/\/example.com\x07-Wunused\x1b]8;;\x07]/'
		echo 'a.c:9:1: error: the last one'; exit 1`, warnings), nil))
}

func TestALongColouredLog(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root := serve(t, w)
	for warnings, overLimit := range map[int]bool{15_000: false, 60_000: true} {
		id := w.BuildFails("step_failed", w.WriteRecipe("build.json", compile(warnings))).ID
		b.open(root + "builds/" + id)
		b.await("#failure > pre", "a.c:1:5: error: the first one\na.c:1:1: warning")
		b.await("#steps", "only (failed)")
		b.look("failure")
		b.click("#failure a")
		b.await("#following", "ended")
		b.await("#first-error", "line 2", "the first one")
		b.expect("scrollY == 0")
		b.expect(fmt.Sprint("document.querySelector('#long').hidden != ", overLimit))
		b.look("log")
		shown := b.text("#log")
		if !strings.HasPrefix(shown, "cc -Werror -c error.c\na.c:1:5: error: the first one\n") || !strings.HasSuffix(shown, "the last one\n") {
			t.Errorf("the log has lost an end: %.200q", shown)
		}
		if all := strings.Count(shown, "warning: unused é [-Wunused]\n") == warnings; all == overLimit || strings.Contains(shown, "bytes left out") != overLimit {
			t.Errorf("of %d warnings, all are shown: %v", warnings, all)
		}
		// Only the cut in the middle may leave a piece of a sequence.
		if escapes := strings.Count(shown, `\x1b`); escapes > 0 && !overLimit || escapes > 2 || strings.Contains(shown, "\x1b") {
			t.Errorf("the log shows %d escapes", escapes)
		}
		b.click("#source")
		b.awaitTrue("document.contentType == 'text/plain' && document.readyState == 'complete'")
		if plain := b.text("body"); plain != shown {
			t.Errorf("the plain text has %d bytes, and the page %d", len(plain), len(shown))
		}
	}
}

func TestSearchFindsCachedStepsAndTellsLongPathsApart(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root := serve(t, w)
	recipe := harness.Recipe{Steps: harness.Steps{}, Outputs: harness.Names{}}
	var paths []string
	for _, flavour := range []string{"shared", "static", "tested"} {
		path := "third_party/abseil-cpp/absl/synchronization/CMakeFiles/" + flavour + ".dir/internal/platform/linux/x86_64/PerThreadSemaphoreWaiter.cc.o"
		paths, recipe.Steps[path], recipe.Outputs[flavour] = append(paths, path), harness.Shell("echo "+flavour+" | tee out", nil), path+"^out"
	}
	file := w.WriteRecipe("build.json", recipe)
	w.Build(file + "^shared")
	b.open(root + "builds/" + w.Build(file).ID)
	b.await("#caption", "2 steps")
	b.look("paths")

	b.do(chromedp.SendKeys(chromedp.CSS("#find"), "perthreadSEMAPHORE"))
	b.await("#steps", paths[0]+" (cached)", paths[1], paths[2])
	b.await("#caption", "2 steps")
	for _, width := range []int64{400, 640, 1280} {
		b.resize(width)
		b.expect("[...document.querySelectorAll('#steps .name')].every(cell => cell.scrollWidth <= cell.clientWidth && cell.offsetWidth < innerWidth)")
	}
	b.look("search")
	b.click("#steps a[href*='shared.dir']")
	b.await("main", paths[0], "cached")
	b.await("#log", "shared")
}

func TestAConflictLeadsToItsBuildAndBack(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=2").Workspace(t)
	root := serve(t, w)
	var id string
	for _, name := range []string{"earlier", markup} {
		step := harness.Shell("od -N16 /dev/urandom >out", nil)
		step.Env = harness.Names{"NAME": name}
		file := w.WriteRecipe("build.json", harness.Recipe{Steps: harness.Steps{name: step}, Outputs: harness.Names{"out": name + "^out"}})
		w.Build(file)
		id = w.BuildFails("nondeterministic", "--check", file).ID
	}
	type conflict struct {
		Step, Build string
		Time        time.Time
		Recorded    string `json:"recorded_builder"`
		Rejected    string `json:"rejected_builder"`
	}
	conflicts := harness.DecodeLines[conflict](t, w.JSON(0, "conflicts"))
	at := slices.IndexFunc(conflicts, func(c conflict) bool { return c.Step == markup && c.Build == id && !c.Time.IsZero() })
	if at < 0 {
		t.Fatalf("the conflicts are %+v", conflicts)
	}
	c := conflicts[at]

	b.open(root + "conflicts")
	b.await("#conflicts .card", markup, id, "recordedon "+c.Recorded, "rejectedon "+c.Rejected+", "+c.Time.Local().Format("Jan 2, 15:04:05"))
	b.await("#conflicts .card:last-child", "earlier")
	b.look("conflicts")
	b.click("#conflicts a.build")
	b.await("#summary", id, "a rerun differs")
	b.click("#failure a[href*='conflicts']")
	b.await("#conflicts", markup)
	b.expect("document.querySelectorAll('#conflicts .card').length == 1")
	b.click("#conflicts a")
	b.await("#result", "a rerun differs", c.Rejected, "The conflict")
}

func TestTheFirstErrorAppearsOnceASilentCacheAnswers(t *testing.T) {
	t.Parallel()
	b, cluster := startBrowser(t), harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	root := serve(t, w)
	id := w.BuildFails("step_failed", w.WriteRecipe("build.json", compile(15_000))).ID
	cache := cluster.Role("cache")[0]
	cache.Signal(t, syscall.SIGSTOP)
	b.open(root + "builds/" + id)
	b.await("#failure > pre", "the last one")
	cache.Signal(t, syscall.SIGCONT)
	b.await("#failure > pre", "a.c:1:5: error: the first one")
}

func TestAStepThatPassedAtALaterAttemptIsShownAsFlaky(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	step := harness.Shell(strings.Replace(gate.Command(), "true", "echo $? >out", 1)+"; grep -q 137 out", nil)
	step.Attempts = 2
	id := w.Detach(w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{"test": step}, Outputs: harness.Names{"out": "test^out"},
	}))
	first := gate.AwaitArrival()
	harness.Check(t, harness.ReleaseOtherwise(first))
	harness.AwaitDeath(t, first)
	gate.Open()
	w.Wait(id)
	b.open(stepPage(root, id, "test"))
	b.await("main", "succeeded", "flaky: it first passed at attempt 2")
}
