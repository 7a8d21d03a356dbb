package dashboard_test

import (
	"fmt"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestUsageShowsAFarmThatHasDrained(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=1").Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	flaky := harness.Shell(strings.Replace(gate.Command(), "|| true", "; test $? = 137", 1)+" && touch out", nil)
	flaky.Attempts = 2
	file := w.WriteRecipe("build.json", harness.Only(flaky))
	id := w.Detach(file, "--user=ada")
	first := gate.AwaitArrival()
	failing := w.Detach(w.WriteRecipe("failing.json", harness.Recipe{
		Steps: harness.Steps{"broken": harness.Shell("exit 1", nil)}, Outputs: harness.Names{"out": "broken^out"},
	}))
	b.open(root + "usage")
	const drawn = "[...document.querySelectorAll('%s')].some(column => column.getAttribute('height') > 0)"
	b.awaitTrue(fmt.Sprintf(drawn, "#waiting .staging"))
	harness.Check(t, harness.ReleaseOtherwise(first))
	harness.AwaitDeath(t, first)
	gate.Open()
	w.Quarry("wait", id).Expect(t, 0)
	w.Quarry("wait", failing).Expect(t, 1)
	w.Build(file)

	b.await("#hits", "50.0%", "1 of 2 steps")
	b.expect(fmt.Sprintf(drawn, "#busy .running") + " && " + fmt.Sprintf(drawn, "#waiting .staging"))
	b.await("#users", "ada")
	b.await("#slowest tr:nth-child(2)", "only")
	b.await("#flaky", "only")
	b.await("#failing", "broken")
	b.look("usage")
	b.click("#failing a")
	b.await("h1", "broken", "failed")
}

func TestAStepSaysWhyItRanUnderItsOwnNameAlsoByAnOldLink(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root := serve(t, w)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("cp main.c out", harness.Inputs{"main.c": "./main.c"})))
	w.Write("main.c", "one")
	earlier := w.Build(file).ID
	w.Write("main.c", "two")
	id := w.Build(file).ID

	address, err := url.Parse(root)
	harness.Check(t, err)
	b.open("http://" + address.Host + "/OLDSECRET/builds/" + id + "/step?step=only&name=forged")
	signIn := func(text string) {
		evaluate[bool](b, fmt.Sprintf("window.replaced = true, document.querySelector('input').value = %q, true", text))
		b.click("button")
		b.awaitTrue("!window.replaced && document.readyState == 'complete'")
	}
	signIn("http://" + address.Host + "/OLDSECRET/")
	b.await("#error", "Paste the address")
	signIn(root + " ")
	b.await("#run", "cp main.c out")
	b.await("#why", earlier, "main.c changed")
	b.expect("document.title == 'only · Quarry' && !document.body.textContent.includes('forged')")
	b.look("why")
	b.click("#why a")
	b.await(".heading", earlier)

	b.open(root)
	b.resize(400)
	b.awaitTrue("innerWidth == 400")
	b.expect(`[...document.querySelectorAll('#builds td:not(.wide)')].map(cell => cell.getBoundingClientRect())
		.filter(box => box.width > 0 && box.right <= 400).length == 12`)
	b.look("builds")
}

func TestARunningBuildShowsItsFailuresAndOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := harness.Up(t, "--caches=1", "--builders=1", "--slots=4")
	w := c.Workspace(t)
	root, gate := serve(t, w), harness.NewGate(t)
	steps := harness.Steps{
		"held": harness.Shell(gate.Then("touch out"), nil),
		"bad1": harness.Shell("exit 1", nil), "bad2": harness.Shell("exit 2", nil),
	}
	for i := range 105 {
		steps[fmt.Sprintf("good%03d", i)] = harness.Shell(fmt.Sprint("echo ", i, " >out"), nil)
	}
	outputs := harness.Names{}
	for name := range steps {
		outputs[name] = name + "^out"
	}
	id := w.Detach(w.WriteRecipe("build.json", harness.Recipe{Steps: steps, Outputs: outputs}), "--keep-going")
	b.open(root + "builds/" + id)
	b.await("#failed", "2 failures so far")
	b.await("#summary", "bad1", "bad2", "105 ran", "The step and its log")
	b.expect(fmt.Sprintf("document.title.startsWith(%q)", id[:8]))

	evaluate[bool](b, "Object.assign(document.getElementById('find'), {value: ' good '}).dispatchEvent(new Event('input'))")
	b.await("#listing", "And 5 more")
	leader := c.Leader(t)
	leader.Kill(t)
	w.Quarry("why", id).Expect(t, 0)
	b.open(evaluate[string](b, "location.href"))
	b.awaitTrue("document.querySelector('#lost') !== null")
	b.await("#listing", "And 5 more")
	if listing := b.text("#listing"); strings.Contains(listing, "did not wait") {
		t.Errorf("steps of the last leader's time have vanished: %.500s", listing)
	}
	b.click("#next")
	b.awaitTrue("document.querySelectorAll('#steps tbody tr').length == 5")

	builder := c.Role("builder")[0]
	builder.Signal(t, syscall.SIGSTOP)
	b.await("#waits", builder.Name+" is silent")
	builder.Signal(t, syscall.SIGCONT)
	b.await("#failed", "2 failures so far")
	w.Quarry("cancel", id).Expect(t, 0)
	b.await("h1", "cancelled")
	b.expect("document.querySelector('#failed').textContent == '2 failures'")

	elsewhere := harness.Shell("touch out", nil)
	elsewhere.Platform = "arm"
	w.Detach(w.WriteRecipe("arm.json", harness.Only(elsewhere)))
	b.open(root + "queue")
	b.await("#alerts", `no builder of platform "arm"`)

	survivor := c.Leader(t)
	for _, scheduler := range c.Role("scheduler") {
		if scheduler.Name != leader.Name && scheduler.Name != survivor.Name {
			scheduler.Kill(t)
		}
	}
	harness.Await(t, "the red banner", func() bool {
		alerts := b.text("#alerts")
		red := strings.Contains(alerts, "No scheduler")
		if !red && strings.Count(alerts, "is down") == 2 {
			t.Fatalf("most schedulers are down, and the banner says only: %s", alerts)
		}
		return red
	})
}
