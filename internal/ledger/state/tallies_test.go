package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/wire"
)

// tallyAfter returns what the ledger tells the next incarnation of a node that has given receipts.
func tallyAfter(t *testing.T, ofResult, ofStamp uint64) uint64 {
	s := open(t, vfs.NewMem(), "ledger")
	start := func(incarnation uint64) *wire.Fact {
		return &wire.Fact{Kind: &wire.Fact_CacheStarted{CacheStarted: &wire.Receipt{Node: "c", Incarnation: incarnation}}}
	}
	result := ledgertest.Result(1, "usual", &wire.Receipt{Node: "c", Incarnation: 1, Tally: ofResult})
	end := &wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: "a"}}}
	end.Stamped = []*wire.Receipt{{Node: "c", Incarnation: 1, Tally: ofStamp}}
	apply(t, s, &wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: 9}}, start(1), result, end, start(2))
	return s.Tally("c")
}

func TestTheLedgerKeepsACacheNodesHighestTally(t *testing.T) {
	if byResult, byStamp := tallyAfter(t, 7, 5), tallyAfter(t, 5, 7); byResult != 7 || byStamp != 7 {
		t.Errorf("it keeps %d and %d", byResult, byStamp)
	}
}
