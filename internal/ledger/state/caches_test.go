package state

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyServingCacheNodesReceiptsCount(t *testing.T) {
	listed := func(revision uint64, caches ...cluster.Member) *wire.Fact {
		return &wire.Fact{Kind: &wire.Fact_MembersChanged{MembersChanged: wire.FromMembers(cluster.Members{Revision: revision, Caches: caches})}}
	}
	a, b, c := cluster.Member{Name: "a"}, cluster.Member{Name: "b"}, cluster.Member{Name: "c"}
	fromA, fromB, fromC := &wire.Receipt{Node: "a", Incarnation: 1}, &wire.Receipt{Node: "b", Incarnation: 2}, &wire.Receipt{Node: "c", Incarnation: 3}
	play(t, []turn{
		{started(fromA), Recorded}, {started(fromB), Recorded}, {started(&wire.Receipt{Node: "c", Incarnation: 9}), Recorded},
		{started(fromC), Recorded}, {started(fromC), Repeated},
		{listed(1, a, b, c), Recorded},
		{ledgertest.Result(1, "", fromA), Stale}, // from a writer that knows of one node
		{ledgertest.Result(1, "", fromA, fromB), Recorded},
		{listed(2, cluster.Member{Name: "a", State: cluster.Leaving}, b, c), Recorded},
		{ledgertest.Result(2, "", fromA, fromB), Stale},
		{accepted("build", "ada", fromA, fromB), Stale},
		{listed(3, a, b, c), Recorded},
		{ledgertest.Result(2, "", fromA, fromB), Recorded},
		{listed(4, b, c), Recorded},
		{ledgertest.Result(3, "", fromA, fromB), Stale},
		{ledgertest.Result(3, "", fromB, fromC), Recorded},
	}, func(t *testing.T, s *State, _ []Outcome) {
		if s.Incarnation("a") != 0 || s.Starts("b") != 1 || s.Starts("c") != 2 || s.Starts("d") != 0 {
			t.Errorf("a has incarnation %d; b, c and d have started %d, %d and %d times", s.Incarnation("a"), s.Starts("b"), s.Starts("c"), s.Starts("d"))
		}
	})
}
