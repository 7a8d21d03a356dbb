package ledger

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
)

func TestOnlyABusyLeaderGathersItsFacts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batches := make(chan bool, 10_000)
		g := newGatherer(func(func(*replica.Replica)) bool { batches <- true; return true })
		fact := []gathered{{encode: func() replica.Proposal { return replica.Proposal{} }}}
		for i := range 100 {
			if g.add(fact); len(batches) != i+1 {
				t.Fatalf("hop %d of a chain had to wait", i)
			}
			time.Sleep(3 * time.Millisecond)
		}
		for range 5000 {
			g.add(fact)
			time.Sleep(time.Second / 5000)
		}
		time.Sleep(5 * time.Millisecond)
		if synctest.Wait(); len(batches)-100 > 220 || len(g.pending) > 0 {
			t.Errorf("a busy second took %d commits, and left %d facts", len(batches)-100, len(g.pending))
		}
	})
}

func TestManyFactsAreNotEncodedByTheirProposer(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		added, posted := make(chan bool), make(chan bool)
		g := newGatherer(func(func(*replica.Replica)) bool { close(posted); return true })
		g.add(slices.Repeat([]gathered{{encode: func() replica.Proposal { <-added; return replica.Proposal{} }}}, 100))
		close(added)
		<-posted // a deadlock fails the test
	})
}
