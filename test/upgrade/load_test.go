package upgrade_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

// writeProject writes a recipe whose output is the file "in" twice. A workspace generator leads to a step that has a
// report and a log, each with that file's text.
func writeProject(w *harness.Workspace) string {
	double := harness.Shell("cat a a >out; tee report <a", harness.Inputs{"a": "./a"})
	double.Reports = harness.Names{"report": "report"}
	w.WriteRecipe("inner.json", harness.Only(double))
	return w.WriteRecipe("build.json", harness.Recipe{Outputs: harness.Names{"out": "b^r^out"}, Steps: harness.Steps{
		"a": harness.Shell("sleep 0.3; cp in out", harness.Inputs{"in": "./in"}),
		"b": {
			Run: []string{"cp", "text", "r.json"}, Inputs: harness.Inputs{"a": "a^out", "text": "./inner.json"},
			Workspace: &harness.StepWorkspace{}, Recipes: harness.Names{"r": "r.json"},
		},
	}})
}

// load keeps a client of each release building, and one of the gateway, and checks what they get, until it is stopped.
func (f *farm) load() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	for _, protocol := range []int{f.old, f.next} {
		w := f.client(protocol)
		file := writeProject(w)
		clients.Go(func() {
			var times []time.Duration
			for len(times) == 0 || ctx.Err() == nil {
				text, began := fmt.Sprint(protocol, len(times)), time.Now()
				w.Write("in", text)
				if w.Build(file, "--reports=r").Outputs["out"].Digest != harness.Digest(text+text) ||
					w.Read("r/only/report") != text {
					f.t.Errorf("the build of %q is wrong", text)
				}
				times = append(times, time.Since(began))
			}
			slices.Sort(times)
			f.t.Logf("%d builds: the median took %v, the longest %v", len(times), times[len(times)/2], slices.Max(times))
		})
	}
	gateway := f.dialGateway()
	clients.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			text := fmt.Sprint(i / 2) // so every other one is a hit
			if got := gateway.execute("sleep 0.3; printf " + text + " >out"); got != harness.Digest(text) {
				f.t.Errorf("the action for %q gave %s", text, got)
			}
		}
	})
	return func() { cancel(); clients.Wait() }
}

// A pinned build has the answers that it gave at its end.
type pinned struct{ name, id, answers string }

func (f *farm) pin(name string, protocol int) pinned {
	w := f.client(protocol)
	name = strings.ReplaceAll(name, " ", "-")
	w.Write("in", name)
	id := w.Build(writeProject(w)).ID
	w.Quarry("pin", name, id).Expect(f.t, 0)
	return pinned{name, id, f.answers(id, protocol)}
}

func (f *farm) answers(id string, protocol int) string {
	w := f.client(protocol)
	all := []string{w.Cat(w.Wait(id, "--reports=r").Outputs["out"]), w.Read("r/only/report")}
	all = append(all, w.Quarry("logs", id, "only").Expect(f.t, 0).Stdout)
	for _, line := range w.Steps(id) {
		all = append(all, fmt.Sprintln(line.Name, line.ID, line.How, line.Builder, line.Outputs, line.Reports, line.Log))
		for _, output := range line.Outputs {
			w.Cat(output)
		}
	}
	slices.Sort(all)
	return strings.Join(all, "\n")
}

func (f *farm) expectWhole(pins []pinned) {
	f.t.Helper()
	type line struct {
		Name string
		Lost bool
	}
	listed := harness.DecodeLines[line](f.t, f.admin.JSON(0, "pins"))
	for _, pin := range pins {
		if !slices.Contains(listed, line{Name: pin.name}) {
			f.t.Errorf("the pin %s is not whole: %+v", pin.name, listed)
		}
		for _, protocol := range []int{f.old, f.next} {
			w := f.client(protocol)
			w.Shell("openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out key.pem")
			w.Quarry("attest", pin.id, "--key=key.pem").Expect(f.t, 0)
			if got := f.answers(pin.id, protocol); got != pin.answers {
				f.t.Errorf("the pin %s gave\n%s\nand now gives\n%s", pin.name, pin.answers, got)
			}
		}
	}
}
