package sim

import (
	"slices"
	"testing"
	"time"

	config "github.com/quarrylabs/quarry/internal/membership/cluster"
)

// Shares are handed over after a moment's silence, and back, amid all else.
func TestStormsOfAbsentCaches(t *testing.T) {
	runStorms(t, seedsOver(3), func(c *cluster) {
		c.operate(markAbsent(c.Within(2 * time.Second)))
		[]func(*cluster){zoneStorm, zoneStorm, whileCachesChange(storm), whileCachesChange(longStorm)}[c.Random.IntN(4)](c)
		c.checker.tally["lists with an absent node"] += len(slices.DeleteFunc(slices.Clone(c.lists), func(m config.Members) bool {
			return !slices.ContainsFunc(m.Caches, func(cache config.Member) bool { return cache.Absent })
		}))
	})
}

// copiesUp returns the fewest and the most copies that the nodes which are up have of a blob that must be kept.
func (c *cluster) copiesUp() (fewest, most int) {
	fewest = len(c.caches)
	for _, ref := range c.checker.kept {
		copies := len(slices.DeleteFunc(slices.Clone(c.caches), func(n *cacheNode) bool { return !n.up() || !n.store.Has(ref) }))
		fewest, most = min(fewest, copies), max(most, copies)
	}
	return fewest, most
}

func TestDeadNodesCopiesAreReplacedOnceEach(t *testing.T) {
	t.Parallel()
	s := usual
	s.caches = 9
	play(t, 1, s, func(c *cluster) {
		c.operate(markAbsent(10 * time.Second))
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		c.wait(5 * time.Second)
		c.caches[7].kill()
		c.caches[8].kill()
		c.wait(8 * time.Second)
		fewest, _ := c.copiesUp()
		c.demand(fewest == 1, "at first the fewest copies are %d", fewest)
		c.wait(20 * time.Second)
		fewest, most := c.copiesUp()
		c.demand(fewest == 3 && most == 3, "blobs have %d to %d copies", fewest, most)
		c.restore()
		c.wait(time.Second)
		c.demand(!c.members().Caches[7].Absent, "a node that is back has no share")
	})
}

func TestNoShareIsHandedOverWhileManyNodesAreDead(t *testing.T) {
	t.Parallel()
	s := usual
	s.caches = 9
	play(t, 1, s, func(c *cluster) {
		c.operate(markAbsent(10 * time.Second))
		for _, n := range c.caches[5:] {
			n.kill()
		}
		c.wait(time.Minute)
		c.demand(c.members().Revision == 0, "the members are %v", c.members().Caches)
	})
}

// Or else the first of its nodes to come back would own every blob.
func TestALostZoneKeepsItsShares(t *testing.T) {
	inZones(t, 9, func(c *cluster) {
		c.operate(markAbsent(10 * time.Second))
		for _, i := range []int{0, 3, 6} {
			c.caches[i].kill()
			c.wait(20 * time.Second)
		}
		absent := slices.DeleteFunc(slices.Clone(c.members().Caches), func(m config.Member) bool { return !m.Absent })
		c.demand(len(absent) == 1, "these are absent: %v", absent)
	})
}
