package graph

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheLongestGoInOrderAndTheBulkAsItCame(t *testing.T) {
	const steps = 20_000
	var u unidentified
	for _, rank := range rand.New(rand.NewPCG(1, 1)).Perm(steps) {
		u.add(&identification{remaining: time.Duration(steps - rank)})
	}
	for rank := range longestInOrder {
		if job := u.take(); job.remaining != time.Duration(steps-rank) {
			t.Fatalf("the step in place %d has %v of %d left", rank, job.remaining, steps)
		}
	}
	bulk, urgent, short := []*identification{u.take()}, &identification{remaining: steps}, &identification{remaining: 1}
	u.add(short)
	if u.add(urgent); u.take() != urgent {
		t.Error("a long step that came late waits for the bulk")
	}
	for u.Len() > 0 {
		bulk = append(bulk, u.take())
	}
	bySerial := func(a, b *identification) int { return cmp.Compare(a.serial, b.serial) }
	if len(bulk) != steps-longestInOrder+1 || !slices.IsSortedFunc(bulk, bySerial) {
		t.Errorf("the other %d are not in the order of the walk", len(bulk))
	}
}
