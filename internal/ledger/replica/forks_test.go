package replica_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// forks returns the directories of the other histories that a node keeps, and whether one has a store.
func (n *node) forks() (names []string, stored bool) {
	names, err := n.fs.List("/ledger")
	n.must(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "fork-") })
	return names, slices.ContainsFunc(names, func(name string) bool {
		files, _ := n.fs.List("/ledger/" + name + "/store")
		return len(files) > 0
	})
}

// fork stages the one case that cannot be told from a restart. It returns the paused holder of the first history, and the leader of the second.
func fork(t *testing.T, logBytes uint64) (g *group, forked, next *node) {
	g, forked, second, third := trio(t, logBytes)
	image := second.image()
	third.side = 1
	forked.record(3)
	clear(g.confirmed)
	forked.paused, forked.side, third.side = true, 1, 0
	g.deaf = func(*node, int) bool { return true }
	second.restartOn(image)
	g.expectNoLeaderFor(mostOfAMinute, g.others(forked))
	return g, forked, g.leaderAmong(g.others(forked))
}

func TestTwoHistoriesThatMeetAreBothKept(t *testing.T) {
	for _, logBytes := range []uint64{shortLog, longLog} {
		g, forked, next := fork(t, logBytes)
		for range 100 {
			next.propose()
			g.settle()
		}
		g.converge()
		if _, stored := forked.forks(); !stored {
			t.Error("the first history is gone")
		}
		forked.restartOn(forked.image())
		g.converge()
		forked.expectProblem("two histories")
		next.expectProblem("two histories")
		names, _ := forked.forks()
		g.must(forked.fs.RemoveAll("/ledger/" + names[0]))
		if g.run(20); forked.replica.Forks() != 0 {
			t.Error("the alarm does not end")
		}
	}
}

// The leader of the history that goes on has no majority without the scheduler that holds the other.
func TestForkedSchedulerKeepsItsVote(t *testing.T) {
	for _, logBytes := range []uint64{shortLog, longLog} {
		g, forked, next := fork(t, logBytes)
		for _, n := range g.others(forked) {
			if n != next {
				n.crash()
			}
		}
		forked.paused, forked.side, g.deaf = false, 0, nil
		g.await("the fork to be kept", func() bool { _, stored := forked.forks(); return stored })
		g.await("the forked scheduler", forked.synced)
		g.leaderAmong(g.nodes).record(1)
		g.converge()
	}
}

// toldWithoutWitnesses has a leader tell of a result that only it and one follower know of. It returns that follower's disk from before.
func toldWithoutWitnesses(t *testing.T) (g *group, leader, second *node, image *vfs.MemFS) {
	g, leader, second, third := trio(t, longLog)
	image = second.image()
	third.side, g.deaf = 1, func(*node, int) bool { return true }
	g.run(260)
	leader.record(1)
	leader.crash()
	third.side, g.deaf = 0, nil
	return g, leader, second, image
}

func TestWitnessesThatMissedAnAnswerCutNoWaitShort(t *testing.T) {
	g, leader, second, image := toldWithoutWitnesses(t)
	second.restartOn(image)
	g.run(20)
	second.restartProcess() // its first start has left a bookmark, which must not vouch for it
	g.expectNoLeaderFor(mostOfAMinute, g.others(leader))
	g.converge()
}

// The scheduler's disk was elsewhere when it acknowledged the result, so its first machine's bookmark knows nothing of that.
func TestSchedulerThatReturnsRolledBackToItsFormerMachineLooksAround(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	image, former := second.image(), second.machine
	second.restartOn(second.image())
	g.await("the scheduler on its next machine", second.synced)
	third.side, g.deaf = 1, func(*node, int) bool { return true }
	g.run(260)
	leader.record(1)
	clear(g.confirmed)
	leader.crash()
	third.side, g.deaf = 0, nil
	third.restartProcess() // it forgets what it saw of the other
	second.crashTo(image)
	second.machine = former
	second.start()
	if g.run(mostOfAMinute); slices.ContainsFunc(g.nodes, (*node).leads) {
		t.Error("there was a leader within 50 s: its former machine vouched for it")
	}
}

func TestProcessThatRestartsBesideADeadNodeLeadsWithinAMinute(t *testing.T) {
	g, leader, second, _ := toldWithoutWitnesses(t)
	second.restartProcess()
	g.expectNoLeaderFor(mostOfAMinute, g.others(leader))
	if ticks := g.await("a leader", func() bool { return slices.ContainsFunc(g.nodes, (*node).leads) }); ticks > 100 {
		t.Errorf("it took %d ticks more", ticks)
	}
	g.converge()
}

func TestLeaderThatLostPowerAfterAnAnswerNoticesAFork(t *testing.T) {
	g, leader, second, image := toldWithoutWitnesses(t)
	clear(g.confirmed)
	second.restartOn(image)
	g.leaderAmong(g.others(leader))
	if g.converge(); leader.replica.Forks() == 0 {
		t.Error("the answer was taken back with no alarm")
	}
}
