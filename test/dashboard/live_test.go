package dashboard_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// ticking prints a line every 50 ms until its build is cancelled.
func ticking(name string) harness.Step {
	return harness.Shell("for i in $(seq 12000); do echo "+name+" line $i; sleep 0.05; done", nil)
}

func TestManyLiveLogsFreezeNoTab(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root := serve(t, w)
	const logs = 8 // a browser opens six connections to one host
	recipe := harness.Recipe{Steps: harness.Steps{}, Outputs: harness.Names{}}
	for i := range logs {
		name := fmt.Sprint("step", i)
		recipe.Steps[name], recipe.Outputs[name] = ticking(name), name+"^out"
	}
	id := w.Detach(w.WriteRecipe("build.json", recipe))
	b.open(root + "builds/" + id)
	var tabs []browser
	for name := range recipe.Steps {
		tab := b.newTab()
		tab.open(stepPage(root, id, name))
		tab.await("#log", name+" line 1\n")
		tabs = append(tabs, tab)
	}
	for _, tab := range tabs {
		tab.awaitChange("#log")
	}
	w.Cancel(id)
	b.await("#summary", "cancelled")
	for _, tab := range tabs {
		tab.await("#state", "stopped")
	}
}

func TestARefreshKeepsScrollSelectionAndFocus(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root, user := serve(t, w), "--user="+w.Salt
	id := w.Detach(user, w.WriteRecipe("build.json", harness.Only(ticking("only"))))
	defer w.Cancel(id)
	// hold scrolls a card sideways, and selects and focuses a link in it.
	const hold = `(card => { window.card = card; card.scrollLeft = 40; window.link = card.querySelector('a');
		link.focus({preventScroll: true}); getSelection().selectAllChildren(link); return card.scrollLeft == 40; })(document.querySelector(%q))`
	const held = "card.isConnected && card.scrollLeft == 40 && document.activeElement == link && getSelection().toString() == link.textContent"
	for _, width := range []int64{400, 640} {
		b.resize(width)
		b.open(root + "?user=" + w.Salt)
		b.await("#builds", id)
		// The table folds to fit, so it is widened to have a scroll position.
		b.expect("document.styleSheets[0].insertRule('#builds table { min-width: 900px }'), true")
		b.expect(fmt.Sprintf(hold, "#builds"))
		b.await("#builds", w.Build(user, w.WriteRecipe("next.json", harness.Only(harness.Shell(fmt.Sprint("echo ", width, " >out"), nil)))).ID)
		b.expect(held)

		b.open(root + "builds/" + id)
		b.await("#steps", "only (running)")
		b.expect(fmt.Sprintf(hold, "#steps"))
		b.awaitChange("#steps")
		b.awaitChange("#waits")
		b.expect(held)
	}

	b.open(stepPage(root, id, "only"))
	b.await("#log", "only line 80\n")
	b.expect(`(text => { scrollTo(0, 120); getSelection().setBaseAndExtent(text, 0, text, 11); return scrollY == 120; })(document.querySelector('#log span').firstChild)`)
	b.awaitChange("#log")
	b.awaitChange("#log")
	b.expect("scrollY == 120 && getSelection().toString() == 'only line 1'")
	b.expect("getSelection().empty(), scrollTo(0, 1e9), window.end = scrollY, true")
	b.awaitTrue("scrollY > end")
}

func TestAWaitSaysWhoHoldsTheSlots(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=8").Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	hog := harness.Recipe{Steps: harness.Steps{}, Outputs: harness.Names{}}
	for i := range 8 {
		name := fmt.Sprint(i)
		hog.Steps[name], hog.Outputs[name] = harness.Shell(gate.Then("echo "+name+" >out"), nil), name+"^out"
	}
	w.Detach("--user=bob", w.WriteRecipe("hog.json", hog))
	harness.Await(t, "bob to hold every slot", func() bool { return len(gate.Waiting()) == 8 })
	const path = "src/a/rather/long/path/to/the/source/of/the/step/that/has/to/wait/main.cc.o"
	// At a lower priority, it has none of bob's steps stopped, however long the browser takes.
	id := w.Detach("--user=ada", "--priority=batch", w.WriteRecipe("small.json", harness.Recipe{
		Steps: harness.Steps{path: harness.Shell("touch out", nil)}, Outputs: harness.Names{"out": path + "^out"},
	}))

	b.open(root)
	b.await("#build-"+id, "ada", "waiting")
	b.look("builds")
	b.click("#builds a")
	b.await("#summary h1", "waiting")
	b.await("#waits", path, "all 8 slots are busy; bob holds 8")
	for _, width := range []int64{400, 640} {
		b.resize(width)
		b.awaitTrue("(box => box.width > 250 && box.right <= innerWidth)(document.querySelector('#waits .wrap').getBoundingClientRect())")
	}
	b.look("waiting")
	b.click("#waits a")
	b.await("#state", "waiting")
	gate.Open()
	b.await("#state", "succeeded")
}

// forward relays a port of its own to the address, as "ssh -L" does, until cut is called.
func forward(t *testing.T, address string) (port int, cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Check(t, err)
	ctx, cut := context.WithCancel(t.Context())
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	relay := func(to, from net.Conn) {
		context.AfterFunc(ctx, func() { _ = to.Close() })
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go relay(near, far)
			go relay(far, near)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port, cut
}

func TestThroughAForwardedPort(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Shared(t).Workspace(t)
	root, err := url.Parse(serve(t, w))
	harness.Check(t, err)
	port, cut := forward(t, root.Host)
	id := w.Detach("--user="+w.Salt, w.WriteRecipe("build.json", harness.Only(ticking("only"))))
	defer w.Cancel(id)

	b.open(fmt.Sprintf("http://localhost:%d%s", port, strings.TrimSuffix(root.Path, "/")))
	b.await("#builds", id)
	b.click("#build-" + id + " a")
	b.await("#steps", "only")
	b.click("#steps a")
	b.await("#log", "only line 1\n")
	b.awaitChange("#log")
	b.expect(fmt.Sprintf("[location.href, ...[...document.links].map(a => a.href), ...performance.getEntriesByType('resource').map(r => r.name)]"+
		".every(url => url.startsWith('http://localhost:%d/'))", port))
	cut()
	b.await("#stale", "out of date", "'quarry dashboard' does not answer")
	b.expect("!document.querySelector('#health').checkVisibility({visibilityProperty: true})")
	b.look("stale")
}
