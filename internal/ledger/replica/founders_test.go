package replica_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (g *group) emptyWitnesses() {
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

func TestStartAloneLeavesAMark(t *testing.T) {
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
