package scheduler

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAFailureWithoutTimingsIsLastOnlyIfNoOtherStepCanBe(t *testing.T) {
	start := time.Unix(1000, 0)
	record := &wire.Build{Accepted: start.UnixMicro(), Finished: start.Add(6 * time.Second).UnixMicro()}
	for took, want := range map[time.Duration]string{5950 * time.Millisecond: "good", 2 * time.Second: "bad"} {
		entry := &step.Entry{ID: step.ID{2}, Index: 1, Started: start, Recorded: start.Add(took)}
		lines := []query.Line{{Name: "bad", ID: step.ID{1}, How: query.Failed}, {Name: "good", ID: entry.ID, Entry: entry}}
		if got := string(lastToEnd(complete(nil, lines, timeline.NewRecording(start), record)).GetName()); got != want {
			t.Errorf("if the good step ends after %v of 6 s, the last is %q", took, got)
		}
	}
}
