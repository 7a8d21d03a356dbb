package sim

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestStormsOfTestsAndReleases(t *testing.T) {
	tally := runStorms(t, seedsOver(4), func(c *cluster) {
		c.workload.addTests()
		if c.workload.pins = !c.Chance(3); c.workload.pins {
			longStorm(c)
		} else {
			storm(c)
		}
	})
	mustReach(t, tally, tallyAccounts, tallyOutlasted)
}

// playTests is play with the programs of addTests, on a cluster that collects.
func playTests(t *testing.T, script func(*cluster)) {
	t.Helper()
	t.Parallel()
	if err := simulate(1, transcript(), func(c *cluster) {
		c.workload.addTests()
		c.found(collecting())
		script(c)
		c.conclude()
	}); err != nil {
		t.Fatal(err)
	}
}

func TestNoEntryLapsesWithoutProof(t *testing.T) {
	playTests(t, func(c *cluster) {
		recipe := c.workload.around(c.workload.stamping, source)
		c.expect(c.order(recipe, false), succeeded)
		c.awaitEmptyCaches()
		c.caches[0].kill()
		c.caches[1].kill()
		c.caches[1].start()
		o := c.order(recipe, false)
		c.wait(30 * time.Second)
		c.demand(c.checker.tally[tallyLapses] == 0, "the entry lapsed while a silent node might have had its outputs")
		c.caches[0].start()
		c.expect(o, succeeded)
		c.expect(c.order(recipe, true), succeeded)
		c.demand(c.checker.tally[tallyLapses] == 1, "there were %d lapses", c.checker.tally[tallyLapses])
	})
}

func TestAnEntryLapsesBesideADeadNodeAndPlainRestarts(t *testing.T) {
	playTests(t, func(c *cluster) {
		recipe := c.workload.around(c.workload.stamping, source)
		c.expect(c.order(recipe, false), succeeded)
		c.awaitEmptyCaches()
		for _, n := range c.caches {
			n.losePower()
		}
		c.caches[1].start()
		c.caches[2].start()
		c.expect(c.order(recipe, false), succeeded)
		c.demand(c.checker.tally[tallyLapses] == 1, "there were %d lapses", c.checker.tally[tallyLapses])
	})
}

func TestNoEntryLapsesBesideADeadNodeAndALostDisk(t *testing.T) {
	for _, how := range []loss{emptied, copied} {
		t.Run(string(how), func(t *testing.T) {
			playTests(t, func(c *cluster) {
				recipe := c.workload.around(c.workload.stamping, source)
				c.expect(c.order(recipe, false), succeeded)
				c.awaitEmptyCaches()
				c.checker.outage = true // two nodes are lost
				c.caches[0].kill()
				c.caches[1].backUp()
				c.caches[1].lose(how)
				for range 2 { // the sign must outlast a restart
					c.caches[1].kill()
					c.caches[1].start()
					c.wait(time.Second)
				}
				c.expect(c.order(recipe, false), step.CacheUnavailable)
				c.demand(c.checker.tally[tallyLapses] == 0, "the entry lapsed, though the dead node might have had its outputs")
			})
		})
	}
}

func TestAPinKeepsItsBuildAndNoOther(t *testing.T) {
	playTests(t, func(c *cluster) {
		dice := c.workload.around(c.workload.dice, source)
		release := c.order(dice, false)
		c.expect(release, succeeded)
		c.users.pin(release, 5*shortRetention)
		other := c.order(c.workload.around(c.workload.tested, source), false)
		c.wait(2 * shortRetention)
		c.leader().kill()
		c.restore()
		c.wait(2 * shortRetention)
		c.demand(c.checker.read(wire.ToOutputs(other.result.GetOutputs())[0].Ref) == nil, "a later build is still kept")
		c.expect(c.order(dice, false), succeeded)
		c.awaitEmptyCaches()
		c.expect(c.order(dice, false), step.Nondeterministic)
	})
}

func TestNoBuildWaitsAgainForANodeThatIsLongDead(t *testing.T) {
	playTests(t, func(c *cluster) {
		recipe := c.workload.around(c.workload.stamping, source)
		c.expect(c.order(recipe, false), succeeded)
		c.awaitEmptyCaches()
		c.caches[0].kill()
		c.caches[1].kill()
		c.caches[1].start()
		c.wait(2 * schedulerPatience)
		o := c.order(recipe, false)
		c.wait(schedulerPatience / 2)
		c.demand(c.checker.tally[tallyLapses] == 1, "the build still waits")
		c.expect(o, succeeded)
	})
}
