package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// The leader keeps only two builds, so followers own the others. Each build comes to the step "late" only after another
// build has run it, so it never waits for that one.
func TestAFollowersBuildHasItsEventsAndTimings(t *testing.T) {
	c, w := onOwn(t, "--caches=1", "--builders=1", "--slots=8")
	const builds = 4
	leader := c.Leader(t)
	late := shell("cp in out", inputs{"in": "first^out"})
	var running []*harness.Process
	var gates []*harness.Gate
	for i := range builds {
		gate, events := harness.NewGate(t), fmt.Sprint("events", i)
		file := w.WriteRecipe(fmt.Sprint(i, ".json"), recipe{Outputs: names{"out": "late^out"}, Steps: steps{
			"first": shell(gate.Then("echo same >out"), nil), "late": late,
		}})
		running, gates = append(running, w.Start("build", file, "--events", events, "--json")), append(gates, gate)
		harness.Await(t, "the first event", func() bool { return eventsIn(t, w, events) == "step_started first" })
	}
	for i, build := range running {
		gates[i].Open()
		id := harness.Decode[harness.Build](t, build.Wait().Expect(t, 0)).ID
		equal(t, "the events", eventsIn(t, w, fmt.Sprint("events", i)),
			"step_started first, step_ended first ran, step_started late, step_ended late ran, build_ended succeeded")
		timeline := w.Quarry("timeline", id).Expect(t, 0).Stdout
		log, _ := os.ReadFile(leader.Log)
		undisturbed := !strings.Contains(string(log), "moving builds") && !strings.Contains(string(log), "no longer leading")
		if !strings.Contains(timeline, "first") || undisturbed && strings.Contains(timeline, "~") {
			t.Errorf("build %d has the timeline\n%s", i, timeline)
		}
	}
}
