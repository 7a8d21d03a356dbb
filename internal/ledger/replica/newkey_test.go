package replica_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// goAndReturn leaves the founding members under a later revision.
func (g *group) goAndReturn() {
	for _, state := range []cluster.MemberState{cluster.Leaving, cluster.Serving} {
		g.change(func(m *cluster.Members) error { m.Caches[0].State = state; return nil })
	}
	g.converge()
}

func TestANewKeyGoesOnFromAListThatHasTheFoundingMembers(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.record(3)
	g.goAndReturn()
	g.each(func(n *node) {
		n.crash()
		n.machine.Authority = "new"
	})
	g.emptyWitnesses()
	g.each((*node).start)
	g.converge()
	g.change(ledgertest.AddCache(3))
	if revision := g.newest().Revision; revision < 3 {
		t.Errorf("the revision %d was used twice", revision)
	}
}

func TestAStrayDiskSpreadsNoListThoughThatHasTheFoundingMembers(t *testing.T) {
	other, source, _, _ := trio(t, longLog)
	other.results = 1000
	source.record(10)
	other.goAndReturn()
	g, _, second, _ := trio(t, longLog)
	second.crashTo(source.image())
	second.machine.Authority = "this"
	g.emptyOnceItStaysOut(second, other.results, "is not that of")
	if g.converge(); g.newest().Revision != 0 || second.indexOf(other.results) != 0 {
		t.Error("the other cluster's list or ledger was taken")
	}
}

// The schedulers get the new files first, and the operator thinks better of it.
func TestTheOldKeyIsTakenBackIfTheNewOneFoundedNothing(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.record(3)
	g.goAndReturn()
	g.each((*node).crash)
	g.each(func(n *node) {
		old := n.machine.Authority
		n.machine.Authority = "new"
		n.start()
		n.crash()
		n.machine.Authority = old
	})
	g.each((*node).start)
	g.converge()
}
