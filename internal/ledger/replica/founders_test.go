package replica_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// emptyWitnesses also gives the operator a copy of the permit, so that nothing outside the schedulers' disks tells of a ledger.
func (g *group) emptyWitnesses() {
	g.permit = cluster.PermitFound
	for i := range g.witnesses {
		g.openWitness(i, vfs.NewMem())
	}
}

func TestOneCopyAmongEmptyDisksIsNoFirstStart(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	g.each((*node).crash)
	g.emptyWitnesses()
	signs["is a copy"](leader, leader.image())
	second.restartOn(vfs.NewCrashableMem())
	third.restartOn(vfs.NewCrashableMem())
	g.expectNoLeaderAmong(g.nodes)
	g.each(func(n *node) { n.expectProblem("quarry cluster overrule") })
	g.each((*node).overrule)
	g.converge()
}

func TestEmptyDiskThatHeardOfALedgerPreventsAFirstStart(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	g.run(20)
	g.each((*node).crash)
	leader.restartOn(vfs.NewCrashableMem())
	g.run(20)
	g.emptyWitnesses()
	leader.restartOn(leader.image())
	second.restartOn(vfs.NewCrashableMem())
	third.restartOn(vfs.NewCrashableMem())
	g.expectNoLeaderAmong(g.nodes)
}

func TestStartAloneLeavesABookmark(t *testing.T) {
	g, leader, second, _ := trio(t, longLog)
	image := second.image()
	leader.record(3)
	g.run(20)
	second.side = 1
	second.restartOn(second.image())
	const sign = "is older than what this machine last wrote"
	signs[sign](second, image)
	g.run(20)
	second.expectProblem(sign)
	g.converge()
}

// Three empty founders take it for a first start, and cannot elect. Then one of them hears of the list that replaced theirs.
func TestFounderThatLearnsOfALaterListLosesItsVote(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	founders := slices.Clone(g.nodes)
	g.join()
	g.join()
	g.leaderAmong(g.nodes).record(3)
	g.each((*node).crash)
	g.emptyWitnesses()
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetStanding() == nil }
	for _, n := range founders {
		n.restartOn(vfs.NewCrashableMem())
	}
	g.run(20)
	leader.input(func(r *replica.Replica) { r.Learn(wire.FromMembers(g.newest())) })
	g.drop = func(_, _ *node, _ *wire.LedgerMessage) bool { return false }
	g.expectNoLeaderAmong(founders)
}

func TestEmptyDisksFoundNoSecondLedger(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g := newGroup(t, size, 1, longLog)
		g.converge()
		g.emptyWitnesses()
		g.permit = cluster.NoPermit
		g.each(func(n *node) { n.restartOn(vfs.NewCrashableMem()) })
		g.expectNoLeaderAmong(g.nodes)
		g.each(func(n *node) { n.expectProblem("quarry cluster overrule") })
		clear(g.confirmed)
		g.each((*node).overrule)
		g.converge()
	}
}

func TestFoundingSurvivesALossOfPowerAtAnyMessage(t *testing.T) {
	for _, size := range []int{3, 5} {
		for limit, done := 1, false; !done; limit++ {
			g, sent := newGroup(t, size, uint64(limit), longLog), 0
			g.drop = func(_, _ *node, message *wire.LedgerMessage) bool {
				if message.GetRaft() != nil {
					sent++
				}
				return sent >= limit
			}
			g.await("the limit", func() bool { return sent >= limit })
			done = !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.replica.State().Applied() == 0 })
			g.each((*node).crash)
			clear(g.leaders)
			g.converge()
			g.each(func(n *node) {
				if g.permit != cluster.NoPermit || n.replica.Forks() > 0 {
					t.Errorf("after %d messages, the permit is %q, and %s has %d forks", limit, g.permit, n.name, n.replica.Forks())
				}
			})
		}
	}
}

// Two of three machines were replaced. The three first ones start on empty disks, out of reach of the rest, with a copy of the permit.
func TestSecondLedgerWithoutBuildsGivesWayToTheOneThatWentOn(t *testing.T) {
	for seed := range uint64(8) { // either ledger may have the higher terms
		g := newGroup(t, 3, seed, []uint64{shortLog, longLog}[seed%2])
		g.converge()
		founders := slices.Clone(g.nodes)
		for _, i := range []int{2, 1} {
			g.join()
			g.change(ledgertest.AddCache(len(g.witnesses)))
			g.await("a new witness", func() bool { return len(g.newest().Witnesses) == 4 })
			g.change(ledgertest.Remove(founders[i].name))
			g.change(ledgertest.Remove(fmt.Sprint("cache-", i+1)))
		}
		g.leaderAmong(g.members()).record(3)
		g.run(20)
		g.deaf = func(n *node, witness int) bool { return (n.side == 1) != (witness < 3) }
		for i, n := range founders {
			g.openWitness(i, vfs.NewMem())
			n.side, g.permit = 1, cluster.PermitFound
			n.restartOn(vfs.NewCrashableMem())
		}
		second := g.leaderAmong(founders)
		for range 100 {
			second.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(new(wire.Fact))) })
			g.settle()
		}
		g.run(20)
		if seed%4 < 2 { // the others need an election when they meet it
			g.each(func(n *node) { n.restartOn(n.image()) })
		}
		g.converge()
		if _, stored := founders[0].forks(); !stored {
			t.Errorf("seed %d: the second ledger is gone", seed)
		}
		founders[0].expectProblem("two histories")
		g.await("its witness", g.witnesses[0].Vouches)
	}
}

// The disks of the first ledger turn up, one by one, after an operator has started afresh.
func TestLedgerWithBuildsNeverGivesWay(t *testing.T) {
	for seed := range uint64(4) {
		g := newGroup(t, 3, seed, longLog)
		g.converge()
		first := maps.Clone(g.confirmed)
		var images []*vfs.MemFS
		g.each(func(n *node) { images = append(images, n.image()) })
		g.emptyWitnesses()
		g.each(func(n *node) { n.restartOn(vfs.NewCrashableMem()) })
		clear(g.confirmed)
		g.converge()
		second := maps.Clone(g.confirmed)
		expectKept := func(n *node, confirmed map[int]uint64) {
			g.confirmed = confirmed
			if n.expectProblem("two histories"); len(n.lacks()) > 0 {
				t.Fatalf("seed %d: %s has given up its ledger", seed, n.name)
			}
		}
		for i, n := range g.nodes[:2] {
			n.restartOn(images[i])
			g.run(patience + 100)
			expectKept(n, first)
			expectKept(g.nodes[2], second)
		}
		g.confirmed = first
		g.nodes[2].restartOn(vfs.NewCrashableMem())
		g.converge()
	}
}

func TestLateOfferIsNoGoodForALaterStart(t *testing.T) {
	g := newGroup(t, 1, 1, longLog)
	g.permit = cluster.NoPermit
	g.run(5)
	n, request := g.nodes[0], &wire.FoundRequest{Permit: string(cluster.PermitFound)}
	request.Incarnation = n.replica.Found(request).GetIncarnation()
	n.restartOn(vfs.NewCrashableMem())
	g.run(5)
	if report := n.replica.Found(request); !report.GetReady() || report.GetAgreed() {
		t.Errorf("the report is %v", report)
	}
}

// The signing key is replaced, and the schedulers that have the last builds start before their volumes are mounted.
func TestNewKeyFoundsNothingUntilTheVolumesAreThere(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	third.crash()
	leader.record(3)
	volumes := []*vfs.MemFS{leader.image(), second.image()}
	g.each(func(n *node) {
		n.crash()
		n.machine.Authority = "new"
	})
	g.emptyWitnesses()
	leader.restartOn(vfs.NewCrashableMem())
	second.restartOn(vfs.NewCrashableMem())
	third.start()
	g.expectNoLeaderAmong(g.nodes)
	leader.restartOn(volumes[0])
	second.restartOn(volumes[1])
	g.converge()
}
