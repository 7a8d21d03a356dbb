package audit

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

const oneBlob = `{"how": "ran", "outputs": {"out": {"digest": "sha256:a"}}}`

func TestABuildMustMakeAgainWhatWasFoundDamaged(t *testing.T) {
	job := workload.Job{Shape: workload.Bulk}
	expectCaught(t, Clocks{Retention: time.Minute}, func() events {
		return events{
			during(6, 7, record.Event{Op: record.OpDamage, Subject: "sha256:a"}),
			notFound(8, record.OpCat, "sha256:a"), during(9, 10, built("two", job, "")),
			during(0, 1, built("one", job, "")), listed(oneBlob),
		}
	},
		forgery{"want exit 0", edit(2, func(e *record.Event) { e.Exit = record.ExitFailed })}, // -o failed
		forgery{"cat lost", adding(notFound(11, record.OpCat, "sha256:a"))},
		forgery{"cat lost", edit(0, func(e *record.Event) { e.Spared = true })},
		forgery{"cat lost", edit(0, func(e *record.Event) { e.Subject = "sha256:b" })},
		forgery{"cat lost", edit(0, func(e *record.Event) { *e = during(20, 21, *e) })},
	)
}

func TestOneGoodCopyMustDoForAPin(t *testing.T) {
	expectCaught(t, Clocks{Retention: time.Minute}, func() events {
		return events{
			during(200, 200, record.Event{Op: record.OpPins, Stdout: `{"name": "build"}`}),
			during(0, 1, built("one", workload.Job{Shape: workload.Bulk}, "")), listed(oneBlob),
			during(6, 7, record.Event{Op: record.OpPin, Subject: "one", Args: []string{"build"}}),
			during(70, 71, record.Event{Op: record.OpDamage, Subject: "sha256:a", Spared: true}),
		}
	},
		forgery{"cat lost", adding(notFound(199, record.OpCat, "sha256:a"))},
		forgery{"missing or lost", edit(0, func(e *record.Event) { e.Stdout = `{"name": "build", "lost": true}` })},
	)
}
