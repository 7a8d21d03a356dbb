package audit

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func TestOnlyItsOwnStarvingExcusesAProbeThatTimedOut(t *testing.T) {
	for kind := range workload.ProbeKinds {
		job := workload.Job{Shape: workload.Probing, Revision: kind}
		beside := func(fault string) events {
			build := during(5, 9, built("one", job, ""))
			build.Files, _ = job.Expected(nil)
			return events{build, during(6, 8, record.Event{Op: record.OpFault, Args: []string{fault}})}
		}
		timedOut := edit(0, func(e *record.Event) {
			e.Files["out"] = workload.Describe(workload.KindFile, strings.Replace(e.Files["out"].Text, "yes", "no", 1))
		})
		const blamed = "wrote out as"
		for _, fault := range []string{"pause", "stall", "stutter", "choke", "trickle", "freeze"} {
			expectCaught(t, Clocks{}, func() events { return beside(fault) }, forgery{blamed, timedOut})
		}
		expectCaught(t, Clocks{}, func() events { return timedOut(beside(record.Starving)) },
			forgery{blamed, edit(1, func(e *record.Event) { *e = during(1, 4, *e) })},
			forgery{blamed, edit(1, func(e *record.Event) { *e = during(10, 14, *e) })},
		)
	}
}
