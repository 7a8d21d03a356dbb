package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// Three of the first cache nodes are replaced in a storm, one at a time or all at once.
func TestStormsOfChangingCaches(t *testing.T) { runStorms(t, seedsOver(3), whileCachesChange(storm)) }

func TestLongStormsOfChangingCaches(t *testing.T) {
	runStorms(t, seedsOver(6), whileCachesChange(longStorm))
}

// With this seed, a node stays dead beside one that has restarted, and a deep build finds its hits collected one by one.
func TestMissesDoNotEachWaitForALongDeadNode(t *testing.T) {
	t.Parallel()
	if err := simulate(140, transcript(), whileCachesChange(longStorm)); err != nil {
		t.Fatal(err)
	}
}

// With this seed, the outputs of a step that does not repeat are ruled missing, and another build then stores them again.
func TestAKeptResultIsNotRerunWhileCachesChange(t *testing.T) {
	t.Parallel()
	if err := simulate(67005083, transcript(), whileCachesChange(longStorm)); err != nil {
		t.Fatal(err)
	}
}

// With this seed, a new node is slow to become a witness, and an old witness is lost.
func TestAWitnessIsReplacedBeforeItGoes(t *testing.T) {
	if err := simulate(119, transcript(), whileCachesChange(storm)); err != nil {
		t.Fatal(err)
	}
}

// Each of the first cache nodes, which are the witnesses, is drained in a storm, and then put back to use or removed.
func TestStormsOfDrainedCaches(t *testing.T) {
	runStorms(t, seedsOver(6), func(c *cluster) {
		c.spareCaches = 3
		var finished func() bool
		c.founded = func() {
			var changes []change
			for i := range c.spareCaches {
				name := config.NodeName(trust.RoleCache, i)
				end := setCacheState(name, config.Serving)
				if c.Chance(3) {
					end = removeCache(name)
				}
				changes = append(changes, addCache(c.shape.caches+i), setCacheState(name, config.Leaving), finishDrain(name), end)
			}
			finished = c.operate(changes...)
		}
		storm(c)
		c.restore()
		c.await("the changes", time.Minute, finished)
		c.conclude()
	})
}

func whileCachesChange(script func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		c.spareCaches = 3
		var finished func() bool
		c.founded = func() {
			var changes, removals []change
			together := c.Chance(2)
			for i := range c.spareCaches {
				name := config.NodeName(trust.RoleCache, i)
				changes = append(changes, addCache(c.shape.caches+i), setCacheState(name, config.Leaving))
				if c.Chance(4) {
					changes = append(changes, setCacheState(name, config.Serving), setCacheState(name, config.Leaving))
				}
				if removals = append(removals, removeCache(name)); !together {
					changes, removals = append(changes, removals...), nil
				}
			}
			begin := func() { finished = c.operate(append(changes, removals...)...) }
			if c.shape.retention == 0 {
				begin()
			} else {
				c.Schedule(c.Within(3*c.shape.retention), begin)
			}
		}
		script(c)
		c.restore()
		c.await("the changes", time.Minute, finished)
		c.conclude()
	}
}

// withTwoCopies builds while only the first two of four cache nodes have room, and begins to drain the first.
func withTwoCopies(t *testing.T, script func(c *cluster, leaver, twin *cacheNode)) {
	t.Helper()
	t.Parallel()
	four := usual
	four.caches = 4
	play(t, 1, four, func(c *cluster) {
		for _, n := range c.caches[2:] {
			n.setDisk(full)
		}
		c.expect(c.order(c.workload.around(c.workload.dice, source), false), succeeded)
		script(c, c.caches[0], c.caches[1])
	})
}

func (c *cluster) complete(changes ...change) {
	c.await(fmt.Sprint(len(changes), " changes"), time.Minute, c.operate(changes...))
}

// The others pass over a draining node that they cannot reach, and it has the only copies.
func TestADrainedNodeVouchesForItsBlobs(t *testing.T) {
	withTwoCopies(t, func(c *cluster, leaver, twin *cacheNode) {
		for _, n := range c.caches[1:] {
			n.Cut(leaver.Machine)
		}
		twin.loseDisk(true)
		twin.start()
		for _, n := range c.caches {
			n.setDisk(healthy)
		}
		removed := c.operate(setCacheState(leaver.Name, config.Leaving), removeCache(leaver.Name))
		c.wait(20 * time.Second)
		c.Heal()
		c.await("the removal", time.Minute, removed)
	})
}

func TestASilentNodeIsNotRemovedWhileAWipedOneMayNeedIt(t *testing.T) {
	withTwoCopies(t, func(c *cluster, leaver, twin *cacheNode) {
		leaver.kill()
		twin.loseDisk(true)
		twin.start()
		c.calm()
		removed := c.operate(setCacheState(leaver.Name, config.Leaving), removeCache(leaver.Name))
		c.wait(20 * time.Second)
		leaver.start()
		c.await("the removal", time.Minute, removed)
	})
}

func TestADeadNodeIsRemovedOnlyOnceItsBlobsHaveTwoCopies(t *testing.T) {
	withTwoCopies(t, func(c *cluster, leaver, _ *cacheNode) {
		leaver.loseDisk(true)
		c.complete(setCacheState(leaver.Name, config.Leaving))
		removed := c.operate(removeCache(leaver.Name))
		c.wait(20 * time.Second)
		c.calm()
		c.await("the removal", time.Minute, removed)
	})
}

// The others settle on the wiped node's empty log. Only then does it get the blobs back, and they do not hear of it.
func TestASilentNodeIsNotRemovedUntilWhatAWipedOneRecoveredHasSpread(t *testing.T) {
	withTwoCopies(t, func(c *cluster, leaver, twin *cacheNode) {
		leaver.kill()
		twin.loseDisk(true)
		twin.start()
		c.calm()
		removed := c.operate(setCacheState(leaver.Name, config.Leaving), removeCache(leaver.Name))
		c.wait(10 * time.Second)
		for _, s := range c.schedulers {
			s.Cut(leaver.Machine)
		}
		for _, n := range c.caches[2:] {
			n.Cut(leaver.Machine)
			n.Cut(twin.Machine)
		}
		leaver.start()
		c.wait(20 * time.Second)
		c.demand(twin.life.intact(), "%s has not recovered", twin.Name)
		c.Heal()
		c.await("the removal", time.Minute, removed)
	})
}

// A third node gets the blobs from the leaver first. The wiped one, which owns only some, must not count on the leaver's copies.
func TestAWipedStandInDoesNotCountADrainingNodesCopies(t *testing.T) {
	t.Parallel()
	six := usual
	six.caches = 6
	play(t, 1, six, func(c *cluster) {
		leaver, twin, third := c.caches[0], c.caches[1], c.caches[2]
		for _, n := range c.caches[2:] {
			n.setDisk(full)
		}
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		leaver.kill()
		twin.loseDisk(true)
		twin.start()
		c.calm()
		removed := c.operate(setCacheState(leaver.Name, config.Leaving), removeCache(leaver.Name))
		c.wait(10 * time.Second)
		cutOff := func(alsoFrom ...*cacheNode) {
			c.Heal()
			for _, s := range c.schedulers {
				s.Cut(leaver.Machine)
			}
			for _, n := range slices.Concat(c.caches[3:], alsoFrom) {
				n.Cut(leaver.Machine)
				n.Cut(third.Machine)
			}
		}
		cutOff(twin)
		leaver.start()
		c.wait(20 * time.Second)
		cutOff()
		c.await("the removal", time.Minute, removed)
	})
}

// The wiped node has nothing to hand over, but while it stays, it shows that a copy is owed.
func TestAWipedNodeIsNotRemovedBeforeItsDeadTwin(t *testing.T) {
	t.Parallel()
	six := usual
	six.caches = 6
	play(t, 1, six, func(c *cluster) {
		wiped, twin := c.caches[4], c.caches[5]
		for _, n := range c.caches[:4] {
			n.setDisk(full)
		}
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		twin.kill()
		wiped.loseDisk(true)
		wiped.start()
		c.calm()
		removed := c.operate(setCacheState(wiped.Name, config.Leaving), setCacheState(twin.Name, config.Leaving), removeCache(wiped.Name))
		c.wait(20 * time.Second)
		twin.start()
		c.await("the removal", time.Minute, removed)
	})
}
