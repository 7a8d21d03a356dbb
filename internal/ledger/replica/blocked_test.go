package replica_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

// blockEntries loses a node's entries for some others, and none of its heartbeats.
func (g *group) blockEntries(sender *node, receivers ...*node) {
	g.drop = func(from, to *node, message *wire.LedgerMessage) bool {
		return from == sender && message.GetBulk() && slices.Contains(receivers, to)
	}
}

// awaitWhileStuck has the node's transport tell it so.
func (n *node) awaitWhileStuck(what string, condition func() bool) (ticks int) {
	n.Helper()
	return n.await(what, func() bool {
		n.replica.Election.NoteStuck()
		return condition()
	})
}

func TestALeaderThatCanCommitNothingResigns(t *testing.T) {
	for name, fault := range map[string]func(behind *node){
		"one follower is behind": func(*node) {},
		"and is cut from it": func(behind *node) {
			leader, lose := behind.leaderAmong(behind.nodes), behind.drop
			behind.drop = func(from, to *node, message *wire.LedgerMessage) bool {
				return from == leader && to == behind || from == behind && to == leader || lose(from, to, message)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, second, third := trio(t, longLog)
			g.blockEntries(leader, second)
			leader.record(3)
			g.blockEntries(leader, second, third)
			fault(second)
			leader.propose()
			if ticks := leader.awaitWhileStuck("another leader", third.leads); ticks > 100 {
				t.Errorf("that took %d ticks", ticks)
			}
			third.record(1)
			g.converge()
		})
	}
}

func TestAWinnerWhoseFirstEntryIsLostResigns(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.record(1)
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetBulk() }
	leader.input((*replica.Replica).Resign)
	var winner *node
	g.await("an election", func() bool {
		g.each(func(n *node) {
			if n != leader && n.replica.Leader() == n.id {
				winner = n
			}
		})
		return winner != nil
	})
	g.blockEntries(winner, g.nodes...)
	winner.awaitWhileStuck("a leader", func() bool { return slices.ContainsFunc(g.others(winner), (*node).leads) })
	g.converge()
}

func TestALeaderThatIsSlowOrIdleOrGetsOnDoesNotResign(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	term := leader.replica.Lead.Term()
	runStuck := func(ticks int) {
		for range ticks {
			leader.replica.Election.NoteStuck()
			g.run(1)
		}
	}
	g.blockEntries(leader, second, third)
	runStuck(patience) // with nothing to commit
	for range 5 {
		g.blockEntries(leader, second, third)
		leader.propose()
		g.run(patience) // on links that crawl
		runStuck(40)
		g.drop = nil
		leader.record(1)
	}
	if leader.replica.Lead.Term() != term {
		t.Error("the leader lost its place")
	}
}
