package replica_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestVotesDoNotKeepCrossingBehindNarrowLinks(t *testing.T) {
	const delay, mostTicks = 20, 300
	for seed := range uint64(10) {
		g := newGroup(t, 3, seed, longLog)
		g.converge()
		fast := g.leaderAmong(g.nodes)
		fast.crash()
		g.drop = func(from, to *node, message *wire.LedgerMessage) bool {
			g.events = append(g.events, event{g.now + delay, func() {
				to.input(func(r *replica.Replica) { to.deliver(r, from, message) })
			}})
			return true
		}
		ticks := g.await("a leader", func() bool {
			for _, n := range g.others(fast) {
				n.input(func(r *replica.Replica) { r.Disconnected(fast.id) })
				n.replica.Election.ExpectStalls()
			}
			return slices.ContainsFunc(g.nodes, (*node).leads)
		})
		if ticks > mostTicks {
			t.Errorf("seed %d: the election took %d ticks", seed, ticks)
		}
	}
}
