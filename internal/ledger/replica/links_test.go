package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const largeOutputs = 40_000

// proposeLarge offers a result of a dozen parts, and returns its step's number.
func (n *node) proposeLarge() int {
	n.results++
	fact := ledgertest.Result(n.results, "x")
	fact.Proposal = uint64(n.results)
	entry := fact.GetStepSucceeded().GetEntry()
	for i := range largeOutputs - 1 {
		entry.Outputs = append(entry.Outputs, &wire.NamedNode{Name: fmt.Append(nil, i), Digest: entry.GetId()})
	}
	n.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(fact)) })
	return n.results
}

// carryParts lets so many more parts reach each follower, and then no entries at all.
func (g *group) carryParts(count int) {
	carried := map[*node]int{}
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool {
		carried[to] += len(message.GetRaft()) / commit.PartBytes
		return message.GetBulk() && carried[to] > count
	}
}

func (g *group) expectWhole(number int) {
	g.Helper()
	g.await("the large fact", func() bool {
		return !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.indexOf(number) == 0 })
	})
	g.each(func(n *node) {
		entries, err := n.replica.State().Lookup([]step.ID{ledgertest.Step(number)})
		if g.must(err); len(entries[0].Outputs) != largeOutputs {
			g.Errorf("node %d has %d outputs", n.id, len(entries[0].Outputs))
		}
	})
}

func TestSmallFactsPassALargeOne(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	large, small := leader.proposeLarge(), leader.propose()
	g.expectWhole(large)
	if leader.indexOf(small) == 0 || leader.indexOf(small) > leader.indexOf(large) {
		t.Errorf("the small fact is number %d, and the large one %d", leader.indexOf(small), leader.indexOf(large))
	}
}

func TestPartsOutlastARestartAndTheLog(t *testing.T) {
	g, leader, second, third := trio(t, shortLog)
	g.carryParts(5)
	large := leader.proposeLarge()
	g.run(10)
	second.restartOn(second.image())
	g.run(10)
	if third.indexOf(large) != 0 {
		t.Fatal("the fact was applied without all its parts")
	}
	g.drop = nil
	g.expectWhole(large)
}

func TestANewLeaderDiscardsAnUnfinishedFact(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	g.carryParts(5)
	lost := leader.proposeLarge()
	g.run(10)
	leader.crash()
	g.drop = nil
	heir := g.leaderAmong(g.nodes)
	leader.start()
	g.expectWhole(heir.proposeLarge())
	if heir.indexOf(lost) != 0 {
		t.Error("half of a fact was applied")
	}
}

func TestHeartbeatsDoNotMultiplyEntries(t *testing.T) {
	g, leader, second, _ := trio(t, longLog)
	second.crash()
	g.expectApplied(leader, leader.proposeLarge())
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool { return to == second && message.GetBulk() }
	second.start()
	g.run(20)
	// The first append is refused, and then all are still on their way.
	sent, passed := 0, false
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool {
		if to != second || !message.GetBulk() || !passed {
			passed = passed || to == second && message.GetBulk()
			return false
		}
		sent += len(message.GetRaft())
		return true
	}
	if g.run(200); sent > 2*commit.WindowBytes {
		t.Errorf("%d bytes were queued for a follower that had not answered", sent)
	}
}

func (g *group) expectApplied(n *node, number int) {
	g.await("a fact", func() bool { return n.indexOf(number) != 0 })
}

func TestALeaderThatIsOftenLateKeepsItsPlace(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	term := leader.replica.Lead.Term()
	for _, ticks := range []int{8, 18, 25, 25} {
		leader.paused = true
		g.run(ticks)
		leader.paused = false
		g.run(10)
	}
	if leader.replica.Lead.Term() != term {
		t.Fatal("a leader that grew late by degrees was replaced")
	}
	g.run(250)
	leader.paused = true
	if ticks := g.await("a leader", func() bool { return slices.ContainsFunc(g.nodes, (*node).leads) }); ticks > 16 {
		t.Errorf("once it had been prompt again, replacing it took %d ticks", ticks)
	}
}

func TestFollowersBearTheSilenceOfASlowLink(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.paused = true
	for range 60 {
		g.each(func(n *node) { n.input(func(r *replica.Replica) { r.Election.ExpectDelay(time.Second) }) })
		if g.run(1); slices.ContainsFunc(g.nodes, (*node).leads) {
			t.Fatal("the leader was replaced")
		}
	}
	g.leaderAmong(g.others(leader))
}

func TestSlowFollowersDoNotDeposeTheLeader(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	term := leader.replica.Lead.Term()
	for range 5 {
		second.paused, third.paused = true, true
		g.run(70)
		second.paused, third.paused = false, false
		leader.record(1)
	}
	if leader.replica.Lead.Term() != term {
		t.Error("the leader lost its place")
	}
}

// Builders and clients fill the link of whoever leads. It drops packets, and TCP then delivers all, in order, but after a stall.
func TestALeaderBehindAFullLinkKeepsItsPlace(t *testing.T) {
	const stallTicks = int(12 * time.Second / replica.TickInterval)
	g, fast, _, _ := trio(t, longLog)
	fast.crash()
	leader := g.leaderAmong(g.nodes)
	g.drop = func(from, to *node, message *wire.LedgerMessage) bool {
		if to == leader {
			g.events = append(g.events, event{(g.now/stallTicks + 1) * stallTicks, func() {
				to.input(func(r *replica.Replica) { to.deliver(r, from, message) })
			}})
		}
		return to == leader
	}
	for tick := range patience {
		leader.replica.Election.ExpectStalls() // as its gauge has it do
		if g.run(1); !leader.leads() {
			t.Fatalf("the leader stepped down after %d ticks, though no message was lost", tick)
		}
	}
	g.converge()
}

func TestAHandOverThatFailsReleasesTheProposals(t *testing.T) {
	g, leader, second, _ := trio(t, longLog)
	second.crash()
	leader.input(func(r *replica.Replica) { r.Election.GiveWay(second.id) })
	number := leader.propose()
	if ticks := g.await("the fact", func() bool { return leader.indexOf(number) != 0 }); ticks > 35 {
		t.Errorf("it was held for %d ticks", ticks)
	}
}

func TestALeaderThatResignsIsNotElectedForItsLongerLog(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.record(1)
	g.drop = func(from, _ *node, message *wire.LedgerMessage) bool { return from == leader && message.GetBulk() }
	leader.propose()
	leader.input((*replica.Replica).Resign)
	if g.leaderAmong(g.nodes) == leader {
		t.Error("it leads again")
	}
	g.converge()
}

func TestALeaderThatResignsInVainLeadsAgain(t *testing.T) {
	g, leader, second, _ := trio(t, longLog)
	second.crash()
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetBulk() }
	leader.propose()
	leader.input((*replica.Replica).Resign)
	g.run(10)
	g.drop = nil
	g.leaderAmong(g.nodes).record(1)
}

func TestAQuarantineOvertakesNoResult(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	large := leader.proposeLarge()
	rule := &wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: &wire.QuarantineRule{Key: "rot", Builder: "b"}}}
	leader.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(rule)) })
	g.expectWhole(large)
	g.await("the rule", func() bool { return leader.replica.State().Rule("rot") != nil })
	if index := leader.replica.State().Rule("rot").GetIndex(); index < leader.indexOf(large) {
		t.Errorf("the rule is number %d, and so does not cover result %d", index, leader.indexOf(large))
	}
}
