package audit

import (
	"testing"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func timedFor(user string, steps, seconds int) workload.Job {
	return workload.Job{Run: user, User: user, Shape: workload.Timed, Revision: steps, Seconds: seconds}
}

func TestUsersWhoWaitMustHoldTheSameWithinATenth(t *testing.T) {
	ada, bob := timedFor("ada", 40, 1), timedFor("bob", 40, 1)
	// Each has one slot, and bob holds his for a part of each second.
	competing := func(part float64) func(events) events {
		return func(events) events {
			all := events{during(0, 60, record.Event{Op: record.OpCount, Runs: 80, Slots: 2})}
			for _, job := range []workload.Job{ada, bob} {
				accepted := built(job.User, job, "")
				ended := record.Event{Op: record.OpWait, Subject: job.User, Stdout: accepted.Stdout}
				accepted.Stdout = `{"id": "` + job.User + `", "state": "accepted"}`
				all = append(all, during(0, 0, accepted), during(0, 50, ended))
			}
			for i := range 40 {
				from := float64(i)
				all = append(all, ran(ada, i, "a", from, from+1), ran(bob, i, "b", from, from+part))
			}
			return all
		}
	}
	expectCaught(t, Clocks{}, func() events { return competing(0.85)(nil) }, forgery{"a fair share is", competing(0.8)})
}

func TestOnlyAUserWhoHasStarvedStopsAnothersStep(t *testing.T) {
	hog, ada := timedFor("hog", 2, 50), timedFor("ada", 1, 1)
	expectCaught(t, Clocks{}, func() events {
		accepted := built("ada", ada, "")
		ended := record.Event{Op: record.OpWait, Subject: "ada", Stdout: accepted.Stdout}
		accepted.Stdout = `{"id": "ada", "state": "accepted"}`
		return events{
			during(0, 99, record.Event{Op: record.OpCount, Runs: 4, Slots: 2}),
			ran(hog, 1, "b", 0, 33), ran(ada, 0, "b", 34, 35), ran(hog, 1, "b", 35, 85), ran(hog, 0, "a", 0, 50),
			during(0, 90, built("hog", hog, "")), during(3, 3, accepted), during(3, 60, ended),
		}
	},
		forgery{"ran 2 times", func(all events) events {
			all[1], all[2] = during(0, 20, all[1]), during(21, 22, all[2])
			return all
		}},
		forgery{"ran 2 times", edit(1, func(e *record.Event) { *e = during(0, 10, *e) })},
		forgery{"while hog kept most", func(all events) events {
			all[1], all[2] = during(0, 50, all[1]), during(50, 51, all[2])
			return all
		}},
	)
}

func TestAStormRunsEachIdentityOnce(t *testing.T) {
	tree := workload.Job{Shape: workload.Tree}
	expectCaught(t, Clocks{}, func() events {
		return events{
			during(0, 60, record.Event{Op: record.OpCount, Runs: 3, Slots: 2}),
			during(1, 2, built("one", tree, "")), listed(`{"id": "a"} {"id": "b"}`),
			during(1, 2, built("two", tree, "")),
			during(4, 5, record.Event{Op: record.OpSteps, Subject: "two", Stdout: `{"id": "b"} {"id": "c"}`}),
		}
	},
		forgery{"have a reason", edit(0, func(e *record.Event) { e.Runs++ })},
		forgery{"have a reason", edit(0, func(e *record.Event) { e.Runs-- })},
	)
}
