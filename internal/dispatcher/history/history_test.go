package history_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/history"
)

func keyOf(step int) history.Key {
	return history.Of("name "+strconv.Itoa(step), "run "+strconv.Itoa(step))
}

func TestATableKeepsTheLatestStepsAndForgetsTheOldest(t *testing.T) {
	const steps, kept = 300_000, 80_000
	var table history.Table
	for step := range steps {
		table.Add(keyOf(step), "b", time.Duration(1+step), 0)
	}
	for step := steps - kept; step < steps; step++ {
		if usual := table.Usual(keyOf(step)); usual != time.Duration(1+step) {
			t.Fatalf("step %d usually takes %d", step, usual)
		}
	}
	if past, _ := table.Times(keyOf(0)); past.Runs > 0 {
		t.Errorf("the first step is still known: %+v", past)
	}
}

// BenchmarkRebuilds is what a cell asks for each step.
func BenchmarkRebuilds(b *testing.B) {
	var table history.Table
	keys := make([]history.Key, 80_000)
	for step := range keys {
		keys[step] = keyOf(step)
	}
	for step := 0; b.Loop(); step++ {
		starting, ending := keys[step%len(keys)], keys[(step+len(keys)/2)%len(keys)]
		table.Usual(starting)
		table.Peak(starting)
		table.Times(ending)
		table.Add(ending, "b", time.Second, 0)
	}
}
