package audit

import (
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

func blamesHandBacks(f record.Failure) bool {
	return f.Name == "limit_exceeded" && strings.Contains(f.Message, "builders in turn left")
}

// mostHandBacks is how often the step that a build's failure names can have been handed back: once for each time
// that builders were told to leave, after it could start.
func (h *history) mostHandBacks(b *build, clocks Clocks) (count int) {
	from := b.couldStart(b.result.Failure.Step, clocks)
	for _, e := range h.events {
		if e.Op == record.OpFault && e.End.After(from) && e.Start.Before(b.end.End) {
			count += strings.Count(strings.Join(e.Args, " "), record.Notice)
		}
	}
	return count
}

// couldStart is when the last input of a step was recorded, or else when the build was submitted.
func (b *build) couldStart(name string, clocks Clocks) time.Time {
	from, needs := b.submitted, b.job.Needs(name)
	for _, step := range b.steps() {
		recorded, err := clocks.correct(step.Recorded, span{b.submitted, b.end.End}) // fails for an older entry
		if recorded = recorded.Add(-clocks.Skew); err == nil && slices.Contains(needs, step.Name) && recorded.After(from) {
			from = recorded
		}
	}
	return from
}
