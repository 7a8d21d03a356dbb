package audit

import (
	"testing"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func TestRulesOnTheFarmsPast(t *testing.T) {
	const one = `{"id": "one", "user": "ada", "state": "succeeded"}`
	const two = `{"id": "two", "user": "ada", "state": "accepted"}`
	says := func(at int, stdout string) func(events) events {
		return edit(at, func(e *record.Event) { e.Stdout = stdout })
	}
	final := func(op record.Op, stdout string) record.Event {
		return during(20, 21, record.Event{Op: op, Final: true, Stdout: stdout})
	}
	coin := workload.Job{User: "ada", Shape: workload.Coin}
	expectCaught(t, Clocks{}, func() events {
		return events{
			during(6, 7, record.Event{Op: record.OpBuilds, Stdout: one + two}),
			during(6, 7, record.Event{Op: record.OpUsage, Stdout: `{"user": "ada", "builds": 1, "slot_seconds": 3}`}),
			final(record.OpUsage, `{"user": "ada", "builds": 2, "slot_seconds": 3}`),
			during(6, 7, record.Event{Op: record.OpFlaky}),
			final(record.OpFlaky, `{"name": "coin", "failed": 2, "passed": 1}`),
			during(0, 1, built("one", coin, "")), during(0, 9, built("two", coin, "")),
			listed(`{"name": "coin", "id": "a", "how": "ran", "flaky": true, "started": "1970-01-01T00:16:40Z"}`),
		}
	},
		forgery{"lacks build one", says(0, two)},
		forgery{"lists build one twice", says(0, one+one)},
		forgery{"for a build of ada", says(0, `{"id": "one", "user": "ada", "state": "accepted"}`)},
		forgery{"for a build of ada", says(0, one+`{"id": "two", "user": "ada", "state": "failed"}`)},
		forgery{"for a build of ada", says(0, `{"id": "one", "user": "bob", "state": "succeeded"}`)},
		forgery{"lists 3 builds", says(0, one+two+`{"id": "three", "user": "ada"}`)},
		forgery{"usage fell", says(2, `{"user": "ada", "builds": 2, "slot_seconds": 2}`)},
		forgery{"usage fell", says(2, `{"user": "ada", "builds": 0, "slot_seconds": 3}`)},
		forgery{"counts 1 builds", says(2, `{"user": "ada", "builds": 1, "slot_seconds": 3}`)},
		forgery{"counts 3 builds", says(1, `{"user": "ada", "builds": 3}`)},
		forgery{"a steady step", says(3, `{"name": "link", "failed": 1, "passed": 1}`)},
		forgery{"flaky runs fell", says(3, `{"name": "coin", "failed": 3, "passed": 1}`)},
		forgery{"passed after a failure", says(4, "")},
		forgery{"passed after a failure", says(4, `{"name": "coin", "failed": 2, "passed": 2}`)},
	)
}
