package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
)

func TestAMomentHasAnAgeUntilAnOverrule(t *testing.T) {
	g := newGroup(t, 3, 1, longLog)
	uptime := func() time.Duration { return time.Duration(g.now) * replica.TickInterval }
	g.each(func(n *node) { n.machine.Time = uptime })
	g.converge()
	first := g.leaderAmong(g.nodes)
	moment, then := first.replica.Moment(), uptime()
	age := func() replica.Age { return g.leaderAmong(g.nodes).replica.Since(moment) }

	first.crash()
	if got := age(); got != (replica.Age{Whole: true, AtLeast: uptime() - then, Exact: true}) {
		t.Errorf("after a failover of %v: %+v", uptime()-then, got)
	}
	pair := g.others(first)
	for _, n := range pair {
		n.restartOn(n.image())
	}
	if got := age(); !got.Whole || got.Exact {
		t.Errorf("after a reboot of all, and a fence: %+v", got)
	}
	pair[0].restartOn(vfs.NewCrashableMem())
	pair[1].crash()
	first.start() // its log has the moment, and lacks what followed
	g.run(20)
	g.overruleForLongest([]*node{first, pair[0]})
	if got := age(); got.Whole {
		t.Errorf("after an overrule: %+v", got)
	}
}

func TestManyFencesPassForNoOverrule(t *testing.T) {
	g, leader, _, third := trio(t, longLog)
	moment := leader.replica.Moment()
	third.crash()
	for restart := range 20 {
		for _, n := range g.others(third) {
			n.restartProcess()
		}
		if !g.leaderAmong(g.nodes).replica.Since(moment).Whole {
			t.Fatalf("restart %d passes for an overrule", restart+1)
		}
	}
}
