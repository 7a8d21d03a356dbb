package cache

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
)

func TestRepeatedReadsStayWithinTheirBudget(t *testing.T) {
	var s spares
	const reads = 1000
	repeats := 0
	for range reads {
		if s.give(chunk.Bytes / sparePer); s.take(moment, chunk.Bytes, 0) {
			repeats++
		}
	}
	if repeats < reads/sparePer || repeats > reads/sparePer+1 {
		t.Errorf("it repeated %d reads of %d", repeats, reads)
	}
	for s.take(moment, chunk.Bytes, 0) {
	}
	if s.take(moment.Add(time.Hour), 1, firstSpare) || !s.take(moment.Add(time.Hour), 1, firstSpare-1) {
		t.Error("time alone does not bring the budget back to where it began")
	}
}
