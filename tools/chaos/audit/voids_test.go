package audit

import (
	"testing"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func TestAHoldUpExcusesOneRunOfItsOwnStepOnAStarvedBuilder(t *testing.T) {
	job := workload.Job{Shape: workload.Timed, Revision: 2, Seconds: 20}
	expectCaught(t, Clocks{}, func() events {
		return events{
			during(0, 60, record.Event{Op: record.OpCount, Runs: 3, Slots: 4}),
			during(1, 31, record.Event{Op: record.OpFault, Subject: "all", Args: []string{record.Choking, "a", "b"}}),
			during(22, 22, record.Event{Op: record.OpVoid, Site: "a", Subject: "sha256:0"}),
			ran(job, 0, "a", 2, 22), ran(job, 0, "a", 23, 43), ran(job, 1, "b", 2, 22),
			during(2, 44, built("one", job, "")),
			during(61, 62, listed(`{"name": "0", "id": "sha256:0"} {"name": "1", "id": "sha256:1"}`)),
		}
	},
		forgery{"have a reason", edit(0, func(e *record.Event) { e.Runs++ })},
		forgery{"have a reason", edit(0, func(e *record.Event) { e.Runs-- })}, // the void run was recorded
		forgery{"ran 2 times", edit(1, func(e *record.Event) { e.Args[0] = "restart" })},
		forgery{"ran 2 times", edit(1, func(e *record.Event) { *e = during(0.5, 1.5, *e) })},
		forgery{"ran 2 times", edit(1, func(e *record.Event) { *e = during(30, 50, *e) })},
		forgery{"ran 2 times", edit(2, func(e *record.Event) { e.Site = "c" })},
		forgery{"ran 2 times", edit(2, func(e *record.Event) { e.Subject = "sha256:1" })},
		forgery{"ran 3 times", adding(ran(job, 0, "b", 24, 44))},
	)
}

func TestAChokedBuilderExcusesNoLimitThatPassed(t *testing.T) {
	job := workload.Job{Shape: workload.Timed, Revision: 1, Limited: true}
	expectCaught(t, Clocks{}, func() events {
		late := during(2, 20, built("one", job, ""))
		late.Files = map[string]workload.File{"0": workload.Describe(workload.KindFile, "late\n"+job.Name())}
		return events{during(1, 31, record.Event{Op: record.OpFault, Args: []string{record.Starving}}), late}
	},
		forgery{"wrote 0 as", edit(0, func(e *record.Event) { e.Args[0] = record.Choking })},
		forgery{"wrote 0 as", edit(1, func(e *record.Event) { e.Job.Limited = false })},
	)
}
