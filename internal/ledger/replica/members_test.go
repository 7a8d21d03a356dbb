package replica_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Enforce checks that a revision has one list, and sets up the machines of new members. A scheduler is not started.
func (n *node) Enforce(members cluster.Members) {
	g := n.group
	if members.Revision < uint64(len(g.lists)) {
		if other := g.lists[members.Revision]; !slices.Equal(other.Schedulers, members.Schedulers) || !slices.Equal(other.Caches, members.Caches) {
			g.Errorf("two lists have one revision: %v and %v", other, members)
		}
		return
	}
	g.lists = append(g.lists, members)
	if member := members.Schedulers[len(members.Schedulers)-1]; member.ID > g.nodes[len(g.nodes)-1].id {
		g.addNode(member, members)
	}
	if witnessIndex(members.Caches[len(members.Caches)-1].Name) == len(g.witnesses) {
		g.witnesses = append(g.witnesses, nil)
		g.openWitness(len(g.witnesses)-1, vfs.NewMem())
	}
}

func (g *group) newest() cluster.Members { return g.lists[len(g.lists)-1] }

func (n *node) retired() bool { return slices.Contains(n.newest().Retired, n.name) }

func (g *group) members() []*node { return slices.DeleteFunc(slices.Clone(g.nodes), (*node).retired) }

// offer proposes a change once.
func (n *node) offer(edit func(*cluster.Members) error) error {
	next, err := n.replica.Members().Next(edit)
	if err == nil {
		n.input(func(r *replica.Replica) { err = r.Changes.Propose(next) })
	}
	if errors.Is(err, replica.ErrChanging) && len(next.Voters()) != len(n.replica.Members().Voters()) {
		n.settle() // for the voters' answers
		n.input(func(r *replica.Replica) { err = r.Changes.Propose(next) })
	}
	return err
}

// change has whoever leads make a change, and returns when it has settled.
func (g *group) change(edit func(*cluster.Members) error) {
	g.Helper()
	g.await("a change of members", func() bool {
		leader := g.leaderAmong(g.nodes)
		if next, err := leader.replica.Members().Next(edit); err == nil && next.Revision == leader.replica.Members().Revision {
			return leader.replica.Changes.Settled()
		}
		_ = leader.offer(edit)
		return false
	})
}

// join adds a scheduler, and returns it when it votes.
func (g *group) join() *node {
	g.Helper()
	g.change(ledgertest.AddScheduler(len(g.nodes)))
	newcomer := g.nodes[len(g.nodes)-1]
	newcomer.start()
	g.await("a promotion", func() bool {
		return g.newest().Find(trust.RoleScheduler, newcomer.name).State == cluster.Serving && g.leaderAmong(g.nodes).replica.Changes.Settled()
	})
	return newcomer
}

func TestEveryMemberIsReplaced(t *testing.T) {
	for _, logBytes := range []uint64{shortLog, longLog} {
		g, leader, _, _ := trio(t, logBytes)
		leader.record(100)
		for i, founder := range slices.Clone(g.nodes) {
			if i == 1 {
				founder.crash()
			}
			g.join()
			g.change(ledgertest.Remove(founder.name))
			g.change(ledgertest.AddCache(len(g.witnesses)))
			g.await("a new witness", func() bool { return len(g.newest().Witnesses) == 4 })
			g.change(ledgertest.Remove(cluster.NodeName(trust.RoleCache, i)))
			g.witnesses[i] = nil
			g.leaderAmong(g.nodes).record(3)
		}
		g.nodes[1].start()
		g.await("the founders to stop", func() bool { return !slices.ContainsFunc(g.nodes[:3], func(n *node) bool { return n.replica != nil }) })

		// The new witnesses protect the new schedulers.
		leader = g.leaderAmong(g.nodes)
		rest := slices.DeleteFunc(g.members(), func(n *node) bool { return n == leader })
		rest[0].side = 1
		leader.record(3)
		leader.paused, rest[0].side = true, 0
		rest[1].restartOn(vfs.NewCrashableMem())
		g.expectNoLeaderAmong(rest)
		g.converge()
	}
}

func TestGrowingAndShrinkingNeedNoElection(t *testing.T) {
	g := newGroup(t, 1, 1, longLog)
	leader := g.leaderAmong(g.nodes)
	for range 4 {
		g.join()
		leader.record(1)
	}
	for _, n := range g.others(leader) {
		g.change(ledgertest.Remove(n.name))
		leader.record(1)
	}
	if len(g.leaders) != 1 {
		t.Errorf("%d terms had a leader", len(g.leaders))
	}
}

// All the founders agree on the first list: two have lost their disks, and the third was cut off throughout.
func TestFoundersWhoForgotTheChangesFoundNoSecondGroup(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	founders, image := slices.Clone(g.nodes), second.image()
	third.side = 1
	g.join()
	g.join()
	g.leaderAmong(g.nodes).record(3)
	leader.side, second.side = 1, 1
	leader.restartOn(vfs.NewCrashableMem())
	second.restartOn(image)
	g.expectNoLeaderAmong(founders)
	g.converge()
}

func (n *node) assure(assurance commit.Assurance) error {
	n.Helper()
	result := errPending
	n.input(func(r *replica.Replica) { r.Lead.Confirm(r.Lead.Term(), assurance, func(err error) { result = err }) })
	n.await("a confirmation", func() bool { return !errors.Is(result, errPending) })
	return result
}

// Two founders are rolled back unseen, and reach no witness either. The third has never stopped, and remembers their answers of long ago.
func TestSecondGroupIsNeverWitnessed(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	founders := slices.Clone(g.nodes)
	g.must(leader.assure(commit.Witnessed))
	images := []*vfs.MemFS{leader.image(), second.image()}
	third.side = 1
	g.join()
	g.join()
	g.leaderAmong(g.nodes).record(3)
	clear(g.witnesses)
	clear(g.leaders)
	leader.side, second.side = 1, 1
	leader.restartOn(images[0])
	second.restartOn(images[1])
	g.expectNoLeaderFor(mostOfAMinute, founders)
	astray := g.leaderAmong(founders)
	g.must(astray.assure(commit.Durable))
	if err := astray.assure(commit.Witnessed); !errors.Is(err, commit.ErrUnconfirmed) {
		t.Errorf("the second group's leader got %v", err)
	}
}

func TestLeaderNeedsMostWitnessesOnlyOnce(t *testing.T) {
	for _, size := range []int{1, 3} {
		g := newGroup(t, size, 1, longLog)
		leader := g.leaderAmong(g.nodes)
		clear(g.witnesses[:1])
		g.must(leader.assure(commit.Witnessed))
		clear(g.witnesses)
		g.must(leader.assure(commit.Witnessed))
	}
}

// The founder is rolled back unseen, and reaches nobody: it cannot tell this from a restart.
func TestFounderThatRanAstrayGivesUpItsHistory(t *testing.T) {
	g := newGroup(t, 1, 1, longLog)
	founder := g.leaderAmong(g.nodes)
	image := founder.image()
	g.join()
	g.join()
	founder.record(3)
	g.run(20)
	witnesses := slices.Clone(g.witnesses)
	clear(g.witnesses)
	clear(g.leaders)
	founder.side = 1
	founder.restartOn(image)
	g.await("the founder to lead", founder.leads)
	founder.propose() // at an index that the group has too
	if err := founder.assure(commit.Witnessed); !errors.Is(err, commit.ErrUnconfirmed) {
		t.Errorf("the founder got %v", err)
	}
	copy(g.witnesses, witnesses)
	g.await("the witnesses to stop it", func() bool { return !founder.leads() })
	g.converge()
}

// The third node has every entry that reaches it, but is never told which list is in force.
func TestOldMajorityElectsNoOne(t *testing.T) {
	g, first, second, third := trio(t, longLog)
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool {
		return to == third && message.GetStanding() != nil
	}
	g.join()
	g.join()
	if g.run(20); second.leads() { // a newcomer that misses a peer's answer causes an election
		second = first
	}
	second.side, third.side = 1, 1
	g.expectNoLeaderAmong([]*node{second, third})
	g.converge()
}

func TestNewcomersFoundNoGroup(t *testing.T) {
	g := newGroup(t, 1, 1, longLog)
	g.leaderAmong(g.nodes).record(1)
	g.change(ledgertest.AddScheduler(1))
	g.change(ledgertest.AddScheduler(2))
	for _, n := range g.nodes[1:] {
		n.side = 1
		n.start()
	}
	g.expectNoLeaderAmong(g.nodes[1:])
	g.converge()
}

func TestUnconfirmedListNeverCirculates(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	witnesses, image := slices.Clone(g.witnesses), second.image()
	clear(g.witnesses)
	third.side = 1
	g.must(leader.offer(ledgertest.AddScheduler(3)))
	if g.run(5); leader.replica.State().Members() == nil {
		t.Fatal("the list was not applied")
	}
	copy(g.witnesses, witnesses)
	leader.paused, leader.side, third.side = true, 1, 0
	second.restartOn(image)
	g.change(ledgertest.AddCache(3))
	g.converge()
	if len(g.nodes) != 3 {
		t.Error("the lost list came into force")
	}
}

func TestNextChangeWaitsForVotersAndWitnesses(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	expectWait := func(end func()) {
		t.Helper()
		revision := g.newest().Revision
		g.must(leader.offer(ledgertest.AddScheduler(len(g.nodes))))
		g.run(15)
		if err := leader.offer(ledgertest.AddCache(3)); g.newest().Revision != revision+1 || !errors.Is(err, replica.ErrChanging) {
			t.Fatalf("at revision %d, the second change gave %v", g.newest().Revision, err)
		}
		end()
		g.await("the change to settle", leader.replica.Changes.Settled)
	}
	witnesses := slices.Clone(g.witnesses)
	clear(g.witnesses[1:])
	expectWait(func() { copy(g.witnesses, witnesses) })
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool {
		return message.GetRevision() == 2 && message.GetStanding() != nil
	}
	expectWait(func() { g.drop = nil })
}

func TestChangeThatLosesAMajorityIsRefused(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	third.crash()
	g.witnesses[0] = nil
	g.run(50)
	for _, name := range []string{leader.name, second.name, "cache-2"} {
		if err := leader.offer(ledgertest.Remove(name)); !errors.Is(err, replica.ErrUnsafe) {
			t.Errorf("removing %s gave %v", name, err)
		}
	}
	g.change(ledgertest.Remove(third.name))
	g.change(ledgertest.Remove("cache-1"))
	leader.record(1)
}

func TestHandOverTakesNoTime(t *testing.T) {
	g, leader, _, third := trio(t, longLog)
	third.crash()
	g.run(20)
	proposed := leader.propose()
	leader.input(func(r *replica.Replica) { r.Election.HandOver() })
	g.settle()
	heir := slices.IndexFunc(g.nodes, (*node).leads)
	if heir < 0 || g.nodes[heir] == leader || g.nodes[heir].indexOf(proposed) == 0 || !leader.replica.Election.HandOver() {
		t.Error("no other node leads with all that was proposed")
	}
}

func TestFailedHandOverDropsNoProposal(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetRaft() != nil }
	leader.input(func(r *replica.Replica) { r.Election.HandOver() })
	g.drop = nil
	proposed := leader.propose()
	g.await("the result", func() bool { return leader.indexOf(proposed) != 0 })
}
