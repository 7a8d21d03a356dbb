package replica_test

import "testing"

// The leader of the history that goes on has no majority without the scheduler that holds the other.
func TestForkedSchedulerKeepsItsVote(t *testing.T) {
	for _, logBytes := range []uint64{shortLog, longLog} {
		g, forked, second, third := trio(t, logBytes)
		image := second.image()
		third.side = 1
		forked.record(3)
		clear(g.confirmed)
		forked.paused, forked.side, third.side = true, 1, 0
		g.deaf = func(*node, int) bool { return true }
		second.restartOn(image)
		g.expectNoLeaderFor(mostOfAMinute, g.others(forked))
		next := g.leaderAmong(g.others(forked))
		for _, n := range g.others(forked) {
			if n != next {
				n.crash()
			}
		}
		forked.paused, forked.side, g.deaf = false, 0, func(*node, int) bool { return false }
		g.await("the fork to be kept", func() bool { _, stored := forked.forks(); return stored })
		g.await("the forked scheduler", forked.synced)
		g.leaderAmong(g.nodes).record(1)
		g.converge()
	}
}
