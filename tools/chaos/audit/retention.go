package audit

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// replayWithin is replay without the questions that found a build or a digest gone when it may have been.
// The promise runs from a build's end, which only the cluster knows, so it is counted from the submission.
func replayWithin(events []record.Event, retention time.Duration) *history {
	h := replay(events)
	if retention == 0 || len(events) == 0 {
		return h
	}
	submitted := map[string]time.Time{} // of each build, and the latest build that needed each digest
	for _, b := range h.builds {
		submitted[b.id] = b.submitted
		for digest := range b.promised() {
			if submitted[digest].Before(b.submitted) {
				submitted[digest] = b.submitted
			}
		}
	}
	last := h.events[len(h.events)-1].End
	h = replay(slices.DeleteFunc(h.events, func(e record.Event) bool {
		since, known := submitted[e.Subject]
		// Beside a silent cache node, cat cannot tell that a blob was collected.
		gone := e.Exit > 0 && (e.Exit != record.ExitUnreachable || e.Op == record.OpCat && e.Start.Sub(since) > retention) &&
			(e.Op != record.OpWait || record.Answer[record.Build](e).State != record.Failed)
		return known && gone && e.End.Sub(since) > retention
	}))
	h.gone = len(events) - len(h.events)
	for _, b := range h.builds {
		b.lapsed = last.Sub(b.submitted) > retention
	}
	return h
}
