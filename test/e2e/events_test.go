package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// eventsIn returns the lines of a file so far, in short.
func eventsIn(t *testing.T, w *harness.Workspace, file string) string {
	t.Helper()
	data, _ := os.ReadFile(w.Path(file))
	whole := string(data)[:strings.LastIndexByte(string(data), '\n')+1]
	var all []string
	for _, e := range harness.DecodeLines[struct{ Event, Name, How, State string }](t, harness.Result{Stdout: whole}) {
		all = append(all, strings.Join(strings.Fields(fmt.Sprintln(e.Event, e.Name, e.How, e.State)), " "))
	}
	return strings.Join(all, ", ")
}

func TestEventsComeAtOnceAndOnceThroughAFailover(t *testing.T) {
	c, w := onOwn(t, "--caches=1", "--builders=1")
	gate := harness.NewGate(t)
	file := w.WriteRecipe("build.json", recipe{Outputs: names{"out": "c^out"}, Steps: steps{
		"a": shell("echo a >out", nil), "b": shell(gate.Then("echo b >out"), inputs{"in": "a^out"}),
		"c": shell("echo c >out", inputs{"in": "b^out"}),
	}})
	build := w.Start("build", file, "--events", "events", "--json")
	const first = "step_started a, step_ended a ran, step_started b"
	harness.Await(t, "the first events", func() bool { return eventsIn(t, w, "events") == first })
	c.Leader(t).Kill(t)
	gate.Open()
	id := harness.Decode[harness.Build](t, build.Wait().Expect(t, 0)).ID
	const all = first + ", step_ended b ran, step_started c, step_ended c ran, build_ended succeeded"
	equal(t, "the events", eventsIn(t, w, "events"), all)
	w.Wait(id, "--events", "events")
	equal(t, "the events of a later wait", eventsIn(t, w, "events"), all)
	w.Build(file, "--events", "events")
	equal(t, "the events of hits", eventsIn(t, w, "events"), "build_ended succeeded")
	w.Quarry("build", file, "--events", "/dev/full").Expect(t, 1, "no space")
	w.Quarry("build", file, "--events", file).Expect(t, 2, "would replace")
	w.Quarry("build", file, "--events", "nowhere/events").Expect(t, 2)
}

func TestAStepThatAnotherBuildHasJustRunIsToldOfAtOnce(t *testing.T) {
	w := onShared(t)
	before, after := harness.NewGate(t), harness.NewGate(t)
	same := "echo " + w.Salt + " >out"
	shared := shell("cat in >out", inputs{"in": "first^out"})
	file := w.WriteRecipe("build.json", recipe{Outputs: names{"out": "last^out"}, Steps: steps{
		"first": shell(before.Then(same), nil), "shared": shared,
		"last": shell(after.Then("cat in >out"), inputs{"in": "shared^out"}),
	}})
	build := w.Start("build", file, "--events", "events")
	harness.Await(t, "the first event", func() bool { return eventsIn(t, w, "events") == "step_started first" })
	w.Build(w.WriteRecipe("other.json", recipe{
		Outputs: names{"out": "shared^out"}, Steps: steps{"first": shell(same, nil), "shared": shared},
	}))
	before.Open()
	const ended = "step_ended shared ran"
	harness.Await(t, "its end", func() bool { return strings.Contains(eventsIn(t, w, "events"), ended) })
	after.Open()
	build.Wait().Expect(t, 0)
	equal(t, "its ends", strings.Count(eventsIn(t, w, "events"), ended), 1)
}

func TestAFailureIsNamedAtOnceAndASignalCancels(t *testing.T) {
	w := onShared(t)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT} {
		gate := harness.NewGate(t)
		file := w.WriteRecipe("build.json", suite(steps{"bad": testStep("exit 3"), "slow": testStep(gate.Command())}))
		build := w.Start("build", file, "--keep-going", "--cancel-on-exit", "--label", "job="+w.Salt)
		harness.Await(t, "the failure's name", func() bool { return strings.Contains(build.Stderr(), "Step bad ") })
		id := harness.DecodeLines[struct{ ID string }](t, w.JSON(0, "builds", "--label", "job="+w.Salt))[0].ID
		events := signal.String()
		wait := w.Start("wait", id, "--events", events)
		harness.Await(t, "the events", func() bool { return strings.Contains(eventsIn(t, w, events), "step_started slow") })
		gate.AwaitArrival()
		build.Signal(signal)
		build.Wait().Expect(t, 130, "is cancelled")
		wait.Wait().Expect(t, 1, "Step bad ", "cancelled")
		gate.AwaitEmpty()
		contains(t, "the events", eventsIn(t, w, events), "step_ended bad failed")
		contains(t, "the events", eventsIn(t, w, events), "step_ended slow stopped, build_ended failed")
	}
}

func TestLabels(t *testing.T) {
	w := onShared(t)
	file, job := w.WriteRecipe("build.json", only(shell(": >out", nil))), "--label=job="+w.Salt
	first := w.Build(file, job, "--label", "title=a, b=ü", "--key", w.Salt)
	w.Build(file, job, "--label", "title=other")
	equal(t, "a repeated key's build", w.Build(file, "--label", "try=2", "--key", w.Salt).ID, first.ID)
	type summary struct {
		ID     string
		Labels map[string]string
	}
	equal(t, "the job's builds", len(harness.DecodeLines[summary](t, w.JSON(0, "builds", job))), 2)
	found := harness.Decode[summary](t, w.JSON(0, "builds", job, "--label", "title=a, b=ü"))
	if found.ID != first.ID || found.Labels["title"] != "a, b=ü" {
		t.Errorf("got %+v", found)
	}
	for _, bad := range []string{"plain", "=x", "job=again", "a=\xff"} {
		w.Quarry("build", file, job, "--label", bad).Expect(t, 2, "label")
	}
}

func TestACancelledJobGetsItsResultAndItsReports(t *testing.T) {
	w, gate := onShared(t), harness.NewGate(t)
	file := w.WriteRecipe("build.json", suite(steps{
		"bad": testStep("printf lost >results/junit.xml; exit 3"), "hangs": testStep(gate.Command()),
	}))
	build := w.Start("build", file, "--keep-going", "--cancel-on-exit", "--json", "--reports", "reports")
	harness.Await(t, "the failure's name", func() bool { return strings.Contains(build.Stderr(), "Step bad ") })
	build.Signal(syscall.SIGTERM)
	result := build.Wait()
	result.Expect(t, 130, "is cancelled")
	equal(t, "the state", harness.Decode[struct{ State string }](t, result).State, "failed")
	equal(t, "the report", w.Read("reports/bad/junit"), "lost")
}

func TestEventsOnStandardOutputLeaveTheJobsLog(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", only(shell(": >out", nil)))
	w.StartProgram([]string{"QUARRY_CONFIG=" + w.Config, "XDG_CACHE_HOME=" + t.TempDir()}, "sh", "-ec",
		`{ echo before; "$0" build "$1" --events /dev/stdout; } >log`, harness.Program(t), file).Wait().Expect(t, 0)
	contains(t, "the log", w.Read("log"), "before\n{\"event\"")
}

func TestAnEarlierFileOfEventsIsEmptiedInPlace(t *testing.T) {
	w := onShared(t)
	before := w.Shell("touch events; chmod 600 events; stat -c '%a %i' events")
	for range 2 {
		w.Build(w.WriteRecipe("build.json", only(shell("touch out", nil))), "--events=events")
	}
	equal(t, "its mode and inode", w.Shell("stat -c '%a %i' events"), before)
	equal(t, "the events", eventsIn(t, w, "events"), "build_ended succeeded")
}
