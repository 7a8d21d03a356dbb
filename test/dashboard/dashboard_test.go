package dashboard_test

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quarrylabs/quarry/test/harness"
)

const markup = `"'></script><b class=planted>&amp;{{.}}</b><script>planted=1</script>#?%`

func TestABuildFromQueueToFailure(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=1").Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	const name, shown = markup + "\u202e\x1b", markup + `\u202e\x1b`
	step := harness.Shell(`printf '\033[31m%s\033[0m\n' "$TEXT"; `+gate.Then("echo the last line; exit 3"), nil)
	step.Env = harness.Names{"TEXT": markup}
	id := w.Detach("--user", name, w.WriteRecipe("build.json", harness.Recipe{Steps: harness.Steps{name: step}, Outputs: harness.Names{"out": name + "^out"}}))
	gate.AwaitArrival()

	b.do(chromedp.Navigate(root + "queue"))
	b.await("#queue", shown)
	w.Detach("--user=bob", w.WriteRecipe("next.json", harness.Only(harness.Shell("touch out", nil))))
	b.await("#queue", "bob")
	b.look("queue")
	b.await("#totals", "1steps waiting", "1 of 1")
	b.click("#queue tr:last-child a")
	b.await("#builds", id, shown)
	b.click("#builds a")
	b.await("#summary", shown, "1 running")
	b.await("#waits", shown)
	b.await("#steps", shown, "builder-1")

	b.click("#steps a")
	b.await("#log", markup+"\n")
	b.await("#following", "following")
	gate.Open()
	b.await("#log", "the last line")
	b.await("#following", "ended")

	b.do(chromedp.Navigate(root + "builds/" + id))
	b.await("#summary", "a step failed", shown, markup+"\nthe last line")
	b.click("#failure a")
	b.await("#log", markup, "the last line")
	b.do(chromedp.Navigate(root + "builds/" + url.PathEscape(markup)))
	b.await("h1", "cannot be shown")
}

func TestATimelineFollowsItsBuild(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", harness.Recipe{
		Steps: harness.Steps{
			"compile": harness.Shell(gate.Then("touch out"), nil),
			"link":    harness.Shell("echo linked; od -N16 /dev/urandom >out", harness.Inputs{"in": "compile^out"}),
		},
		Outputs: harness.Names{markup[:2] + "<b class=planted>": "link^out"},
	}))
	b.do(chromedp.Navigate(root + "builds/" + id))
	b.await("#caption", "1 step.")
	gate.Open()
	b.await("#summary", "succeeded", "2 ran")
	b.await("#listing", "Critical path", "compile", "link")
	b.await("#outputs", "<b class=planted>")
	const firstRow = `(c => c.getContext('2d').getImageData(0, 24, c.width, 1).data.filter((v, i) => i % 4 == 3 && v).length)(document.querySelector('canvas'))`
	if painted := evaluate[int](b, firstRow); painted < 50 {
		t.Errorf("the first step's row has %d pixels", painted)
	}

	// A warning that comes or goes above the chart, as of the machine's disk, must not move it under the mouse.
	evaluate[bool](b, "Object.assign(document.querySelector('#chart').style, {position: 'fixed', inset: '100px 20px auto', zIndex: 9}), true")
	top := evaluate[float64](b, "document.querySelector('canvas').getBoundingClientRect().top")
	b.do(chromedp.DragAndDropXY(300, top+44, 900, top+60))
	if evaluate[bool](b, "document.querySelector('#unzoom').disabled") {
		t.Error("a drag did not zoom")
	}
	b.do(chromedp.MouseClickXY(600, top+30))
	b.await("#log", "linked")
}

func TestNodesThatFailAreShown(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--builders=2")
	root := serve(t, c.Workspace(t))
	b.do(chromedp.Navigate(root + "builders"))
	b.await("#builders", "builder-1", "builder-2", "default")
	c.Role("builder")[1].Kill(t)
	b.await("#builders tr:nth-child(2)", "builder-2", "down")
	b.await("#alerts", "down or take no work: 1 of 2")
	b.look("builders")

	b.do(chromedp.Navigate(root + "caches"))
	b.await("#nodes", "Every node holds", "leader")
	c.Role("cache")[0].Kill(t)
	b.await("#nodes", "fewer copies")
	stopped := c.Role("scheduler")[:2]
	for _, scheduler := range stopped {
		scheduler.Kill(t)
	}
	b.await("#nodes", "None leads")
	b.await("#alerts", "No scheduler leads", "cache-1 is down")
	b.look("caches")
	b.do(chromedp.Navigate(root))
	b.await("#error", "leader")
	for _, scheduler := range stopped {
		scheduler.Restart(t)
	}
	b.await("#builds", "No builds yet")
}

func TestOnlyThePrintedAddressAnswers(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	root, err := url.Parse(serve(t, w))
	harness.Check(t, err)
	secret := strings.Trim(root.Path, "/")
	for _, c := range []struct {
		method, host, path string
		want               int
	}{
		{http.MethodGet, root.Host, root.Path, http.StatusOK},
		{http.MethodGet, "localhost:1", "/" + secret, http.StatusOK},
		{http.MethodGet, root.Host, "/", http.StatusForbidden},
		{http.MethodGet, root.Host, "/" + secret[1:] + "/", http.StatusForbidden},
		{http.MethodGet, root.Host, "/assets/style.css", http.StatusForbidden},
		{http.MethodGet, "localhost.example", root.Path, http.StatusForbidden},
		{http.MethodPost, root.Host, root.Path, http.StatusMethodNotAllowed},
		{http.MethodGet, root.Host, root.Path + "builds/unknown", http.StatusNotFound},
		{http.MethodGet, root.Host, root.Path + "builds/%ff/timeline", http.StatusNotFound},
		{http.MethodGet, root.Host, root.Path + "builds/unknown/log?step=a", http.StatusNotFound},
		{http.MethodGet, root.Host, root.Path + "builds/unknown/step?step=a", http.StatusNotFound},
		{http.MethodGet, root.Host, root.Path + "builds/unknown/listing?find=%ff", http.StatusNotFound},
	} {
		request, err := http.NewRequest(c.method, "http://"+root.Host+c.path, nil)
		harness.Check(t, err)
		request.Host = c.host // only the header: the request goes to the dashboard
		response, err := http.DefaultClient.Do(request)
		harness.Check(t, err)
		body, err := io.ReadAll(response.Body)
		harness.Check(t, err)
		harness.Check(t, response.Body.Close())
		guarded := strings.Contains(response.Header.Get("Content-Security-Policy"), "default-src 'none'")
		if response.StatusCode != c.want || !guarded || c.want == http.StatusForbidden && strings.Contains(string(body), secret) {
			t.Errorf("%+v: got %s with %v\n%.500s", c, response.Status, response.Header, body)
		}
	}
	w.Quarry("dashboard", "--listen=:0").Expect(t, 2, "loopback")
	w.Quarry("dashboard", "--listen="+root.Host).Expect(t, 2, "in use")
	w.With("").Quarry("dashboard").Expect(t, 2, "QUARRY_CONFIG")
}
