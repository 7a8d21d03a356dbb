package dashboard_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStepsPageLeadsToEachOfManyOutputs(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "dashboard-hides-outputs", "says nothing of the output")
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	step := harness.Shell("touch out $(seq -f file-%g 10 42)", nil)
	for i := 10; i <= 42; i++ {
		name := fmt.Sprint("file-", i)
		step.Outputs[name] = name
	}
	b.open(stepPage(serve(t, w), w.Build(w.WriteRecipe("build.json", harness.Only(step))).ID, "only"))
	b.await("#outputs", "file-10")
	if shown := b.text("#outputs"); !strings.Contains(shown, "file-42") {
		t.Errorf("the page says nothing of the output file-42: %s", shown)
	}
}

func TestSearchFindsAStepByItsFullName(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "search-ignores-routes", "No step matches")
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	id := w.Build(oneOfTwoTests(w, "echo other >out")).ID
	line := harness.DecodeLines[struct{ Name, Route string }](t, w.JSON(0, "steps", id))[0]
	b.open(serve(t, w) + "builds/" + id + "/listing?find=" + url.QueryEscape(line.Route+"^"+line.Name))
	b.await("#listing", "match")
	if shown := b.text("#listing"); strings.Contains(shown, "No step matches") {
		t.Errorf("a search for %+v shows %s", line, shown)
	}
}

func TestUsageShowsAShortageOfMemory(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "usage-misses-short-memory", `short of builders for "no time`)
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=4", "--builder-memory=2GiB").Workspace(t)
	gate, steps := harness.NewGate(t), harness.Steps{}
	for _, name := range []string{"a", "b", "c"} {
		step := harness.Shell(gate.Then("echo "+name+" >out"), nil)
		step.Memory = "1500MiB"
		steps[name] = step
	}
	w.Detach(w.WriteRecipe("build.json", offering(steps)))
	gate.AwaitArrival()
	b.open(serve(t, w) + "usage")
	b.await("#platforms td:nth-child(4)", "3") // builders wanted
	if short := b.text("#platforms td:nth-child(3)"); strings.Contains(short, "no time") {
		t.Errorf("it was short of builders for %q", short)
	}
}

func TestUsageHasTheFailuresFromBeforeAFailover(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "usage-forgets-at-a-failover", "usage lacks the step that failed")
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=3", "--caches=1", "--builders=1", "--slots=2")
	w, gate := c.Workspace(t), harness.NewGate(t)
	root := serve(t, w)
	id := w.Detach("--keep-going", w.WriteRecipe("build.json", offering(harness.Steps{
		"mistyped": harness.Shell("false", nil), "held": harness.Shell(gate.Then("touch out"), nil),
	})))
	gate.AwaitArrival()
	b.open(root + "builds/" + id)
	b.await("#failure", "mistyped")
	c.Leader(t).Kill(t)
	b.open(root + "queue")
	w.Build(w.WriteRecipe("later.json", harness.Only(harness.Shell("touch out", nil))))
	gate.Open()
	w.WaitFails("step_failed", id)
	b.open(root + "usage")
	b.await("#slowest", "held")
	if !strings.Contains(b.text("main"), "mistyped") {
		t.Error("usage lacks the step that failed")
	}
}

func TestAProxysOwnErrorPageIsExplained(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "proxys-page-shows-a-script-error", "properties of null")
	b := startBrowser(t)
	root, err := url.Parse(serve(t, harness.Shared(t).Workspace(t)))
	harness.Check(t, err)
	var broken atomic.Bool
	behind := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: root.Host})
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !broken.Load() {
			behind.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/html")
		w.WriteHeader(http.StatusBadGateway)
		_, _ = io.WriteString(w, "<h1>Bad Gateway</h1>")
	}))
	t.Cleanup(proxy.Close)
	b.open(proxy.URL + root.Path + "queue")
	broken.Store(true)
	b.awaitTrue("!document.getElementById('stale').hidden")
	if shown := b.text("#stale"); strings.Contains(shown, "null") {
		t.Errorf("the page says %q", shown)
	}
}

func TestCompareChoosesAnEarlierBuildOfTheSameProject(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "compare-picks-another-project", "is compared with the other project's")
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	build := func(project, text string) string {
		w.Write(project+"/build.ninja", "rule cc\n  command = cc -c $in -o $out\nbuild "+project+".o: cc main.c\n")
		w.Write(project+"/main.c", "int "+text+";\n")
		return harness.Decode[harness.Build](t, w.JSON(0, "ninja", "-C", project)).ID
	}
	build("a", "one")
	other, last := build("b", "two"), build("a", "three")
	b.open(serve(t, w) + "compare?second=" + last)
	b.await("#pair", last)
	if strings.Contains(b.text("#pair"), other) {
		t.Error("the build is compared with the other project's")
	}
}

func TestWhyKnowsTheHistoryOfAStepThatHasBecomeAnothersTwin(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "twins-share-a-history", "no earlier run")
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	file := w.WriteRecipe("build.json", harness.Recipe{
		Outputs: harness.Names{"a": "./a/build.json^out", "b": "./b/build.json^out"},
	})
	build := func(a, b string) string {
		for name, text := range map[string]string{"a": a, "b": b} {
			w.Write(name+"/main.c", text)
			w.WriteRecipe(name+"/build.json", harness.Only(harness.Shell("cp c out", harness.Inputs{"c": "./main.c"})))
		}
		return w.Build(file).ID
	}
	build("one", "two")
	why := w.Quarry("why", build("same", "same"), "a^only").Expect(t, 0).Stdout
	if !strings.Contains(why, harness.Digest("one")) {
		t.Errorf("why says: %s", why)
	}
}
