package dashboard_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

type answer struct {
	StatusCode int
	Header     http.Header
}

// follow fetches what a link of the page leads to.
func (b browser) follow(selector string) (answer, string) {
	b.t.Helper()
	address := evaluate[string](b, fmt.Sprintf("document.querySelector(%q).href", selector))
	request, err := http.NewRequestWithContext(b.t.Context(), http.MethodGet, address, nil)
	harness.Check(b.t, err)
	response, err := http.DefaultClient.Do(request)
	harness.Check(b.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.Check(b.t, err)
	return answer{response.StatusCode, response.Header}, string(body)
}

func TestATestsPageHasItsCasesItsAttemptsAndItsFiles(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--schedulers=3", "--caches=1", "--builders=1")
	w, gate := c.Workspace(t), harness.NewGate(t)
	root := serve(t, asViewer(t, w))
	const page = "<script>window.planted = 1</script>"
	w.Write(
		"junit.xml",
		"\ufeff"+`<testsuite><testcase name="adds" time="0.5"/><testcase name="sleeps"><skipped/></testcase>
		<testcase classname="sums" name="&lt;b class=planted>">
		<failure message="4 is not 5"><![CDATA[at <line> 7]]></failure></testcase>
		</testsuite>`,
	)
	w.Write("page.html", page)
	script := "mkdir -p r/deep out; cp junit.xml r/deep; cp page.html out; head -c 9000000 /dev/zero >big.xml; " +
		"ln -s ../elsewhere out/shortcut; " +
		"if " + gate.Choice() + "; then echo it passed; else echo the database refused; exit 3; fi"
	test := harness.Shell(script, harness.Inputs{"junit.xml": "./junit.xml", "page.html": "./page.html"})
	test.Attempts, test.Reports = 2, harness.Names{"all": "r", "big.xml": "big.xml"}
	id := w.Detach(w.WriteRecipe("build.json", harness.Only(test)))
	first := gate.AwaitArrival()
	harness.Check(t, harness.ReleaseOtherwise(first))
	harness.AwaitDeath(t, first)
	gate.Open()
	w.Wait(id)
	w.Quarry("logs", id, "only").Expect(t, 0, "attempt 2", "--attempt")
	w.Quarry("logs", id, "only", "--attempt=3").Expect(t, 2, "no attempt 3")
	hung := w.Detach(
		w.WriteRecipe("hung.json", harness.Only(harness.Shell("echo waiting for a lock; "+gate.Command(), nil))),
	)
	gate.AwaitArrival()
	w.Cancel(hung)
	if log := w.Quarry("logs", hung, "only").Expect(t, 0, "ended before").Stdout; log != "waiting for a lock\n" {
		t.Errorf("the stopped step's log is %q", log)
	}
	c.Leader(t).Kill(t) // that log waited for its timings, which were stored after the first build's

	b.open(root + "builds/" + hung + "/step?step=only")
	b.await("#log", "waiting for a lock")
	b.open(root + "builds/" + id + "/step?step=only")
	b.await("#reports", "1 failed, 1 skipped, 1 passed", "too large")
	b.await("#cases tr:first-child", "sums <b class=planted>", "4 is not 5\nat <line> 7")
	b.await("#attempts", "Attempt 1, on builder-1", "code 3")
	b.look("reports")
	if _, log := b.follow("#attempts a"); !strings.HasSuffix(log, "the database refused\n") {
		t.Errorf("the failed attempt's log is %q", log)
	}
	if response, _ := b.follow("#reports a[href*='text?']"); response.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("a large report got %d", response.StatusCode)
	}
	if _, data := b.follow("#reports a[href*='file?']"); len(data) != 9000000 {
		t.Errorf("its download has %d bytes", len(data))
	}
	b.click("#outputs a")
	b.await("#members", "page.html")
	b.expect("document.querySelectorAll('#members a').length == 2") // a link has no bytes in the cache
	b.expect("document.querySelector('#members').textContent.includes('to ../elsewhere')")
	for link, kind := range map[string]string{"text": "text/plain; charset=utf-8", "file": "application/octet-stream"} {
		response, body := b.follow("#members a[href*='" + link + "?']")
		if h := response.Header; body != page || h.Get("Content-Type") != kind ||
			h.Get("X-Content-Type-Options") != "nosniff" ||
			!strings.HasSuffix(h.Get("Content-Security-Policy"), "sandbox") {
			t.Errorf("as %s it came with %v: %q", link, h, body)
		}
	}
	b.click("#members a")
	b.await("body", page)
}

func TestABuildsPageListsEveryFailure(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w, gate := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=4").Workspace(t), harness.NewGate(t)
	root := serve(t, w)
	recipe := harness.Only(harness.Shell(gate.Then("touch out"), nil))
	for i := range 30 {
		name := fmt.Sprint("test-", i)
		recipe.Steps[name], recipe.Outputs[name] = harness.Shell("echo "+name+" broke; false", nil), name+"^out"
	}
	id := w.Detach(w.WriteRecipe("build.json", recipe), "--keep-going")
	const listed = "document.querySelectorAll('#summary .notice, #other-failures tr').length == 30"
	b.open(root + "builds/" + id)
	b.await("#summary", "30 failures so far", "30 failed")
	b.expect(listed)
	gate.Open()
	b.await("#source", "Compare")
	b.expect(listed)
	b.look("all-failures")
	name := b.text("#other-failures a")
	b.click("#other-failures a")
	b.await("#log", name+" broke")
}
