package replica_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

// postCells gives each host a cell, in a cluster that has this release's protocol.
func (n *node) postCells(hosts ...*node) {
	facts := []*wire.Fact{{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: version.Protocol}}}
	for i, host := range hosts {
		post := &wire.CellPost{Cell: uint32(i), Host: host.name}
		facts = append(facts, &wire.Fact{Kind: &wire.Fact_CellPosted{CellPosted: post}})
	}
	for _, fact := range facts {
		n.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(fact)) })
	}
	n.run(20)
}

func TestAHostAppliesAnEntryWithoutARoundTripOnlyIfItMakesAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		voters              int
		leadersWord, wanted bool
	}{
		"among three":                  {3, true, true},
		"while the leader still syncs": {3, false, false},
		"among four":                   {4, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, c.voters, 1, longLog)
			leader := g.leaderAmong(g.nodes)
			host := g.others(leader)[0]
			leader.postCells(host)
			g.drop = func(_, to *node, message *wire.LedgerMessage) bool {
				return to == leader || message.GetStored() != nil && !c.leadersWord
			}
			result := leader.propose()
			if g.settle(); leader.indexOf(result) != 0 || (host.indexOf(result) != 0) != c.wanted {
				t.Errorf("the host has it at %d, and the leader at %d", host.indexOf(result), leader.indexOf(result))
			}
			g.converge()
		})
	}
}

func TestTheLeadersWordSavesAHostOneMessageOfFour(t *testing.T) {
	g, leader, host, _ := trio(t, longLog)
	leader.postCells(host)
	messages := 0
	g.drop = func(from, to *node, _ *wire.LedgerMessage) bool {
		if from == host || to == host {
			messages++
		}
		return false
	}
	result := leader.propose()
	if g.settle(); host.indexOf(result) == 0 || messages != 3 {
		t.Errorf("after %d messages the host has it at %d", messages, host.indexOf(result))
	}
}

// The leader may come back on an old disk, and help to elect a scheduler that lacks the entry.
func TestTheWordOfALeaderThatHasRestartedCountsForNothing(t *testing.T) {
	g, leader, host, _ := trio(t, longLog)
	leader.postCells(host)
	var held []*wire.LedgerMessage
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool {
		if to == host {
			held = append(held, message)
		}
		return true
	}
	old := leader.image()
	result := leader.propose()
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetStanding() == nil }
	leader.restartOn(old)
	g.run(2)
	for _, message := range held {
		host.input(func(r *replica.Replica) { r.Receive(leader.id, message) })
	}
	if host.indexOf(result) != 0 {
		t.Error("the host has applied an entry that only its own disk has")
	}
	g.converge()
}
