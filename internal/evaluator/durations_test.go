package evaluator_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator"
)

func TestDurationsOutlastAnEdit(t *testing.T) {
	const width, edited, took = 4, "obj/2", time.Hour
	f := newFarm(t, 1, hasher)
	f.build(wide(width, ""))
	for _, entry := range f.trace {
		entry.Recorded = entry.Started.Add(took)
	}
	f.memo = evaluator.NewMemo(1 << 30) // as on a new leader, which learns from the trace
	f.build(wide(width, ""))

	f.submit(wide(width, "edit"))
	for len(f.running) == 0 && f.move() {
	}
	if len(f.running) != 1 || f.running[0].Name != edited {
		t.Fatalf("%d steps are wanted, want only %s", len(f.running), edited)
	}
	if got := f.running[0].Remaining.Round(time.Second); got != 2*took {
		t.Errorf("%s is %v from the end, want its own time and the link's, %v", edited, got, 2*took)
	}
}
