package audit

import (
	"testing"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func keyed(from, to float64, id string, job workload.Job, failure string) record.Event {
	e := during(from, to, built(id, job, failure))
	e.Job.Key = "key"
	return e
}

func TestOnlyARetryOfAFailedBuildMovesAKey(t *testing.T) {
	plain, again := workload.Job{}, workload.Job{Again: true}
	expectCaught(t, Clocks{}, func() events {
		return events{
			keyed(0, 1, "one", plain, "step_failed"),
			keyed(2, 4, "three", again, ""), keyed(2, 5, "two", again, "step_failed"), // which was the first of the two
			keyed(6, 7, "three", plain, ""),
		}
	},
		forgery{"now gives another", edit(2, func(e *record.Event) { e.Job.Again = false })},
		forgery{"now gives another", adding(keyed(8, 9, "four", plain, ""), keyed(10, 11, "four", again, ""))},
		forgery{"was not replaced", adding(keyed(2, 3, "one", again, "step_failed"))},
		forgery{"three went back", adding(keyed(8, 9, "one", plain, "step_failed"))},
		forgery{"three was replaced before", adding(keyed(8, 9, "four", again, "step_failed"))},
		forgery{"three was replaced before", edit(2, func(e *record.Event) { *e = keyed(2, 5, "two", again, "") })},
	)
}

func TestARunningBuildKeepsItsKey(t *testing.T) {
	endless := workload.Job{Endless: true, Again: true}
	expectCaught(t, Clocks{}, func() events {
		return events{
			keyed(0, 1, "one", endless, "cancelled"), during(2, 9, record.Event{Op: record.OpCancel, Subject: "one"}),
			keyed(3, 4, "two", endless, "cancelled"),
		}
	}, forgery{"one was replaced before", edit(1, func(e *record.Event) { *e = during(5, 9, *e) })})
}
