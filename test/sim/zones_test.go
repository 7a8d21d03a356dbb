package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestStormsOfZones(t *testing.T) { runStorms(t, seedsOver(2), zoneStorm) }

func inZones(t *testing.T, caches int, script func(c *cluster)) {
	t.Helper()
	t.Parallel()
	s := usual
	s.caches, s.zones = caches, zoneCount
	play(t, 1, s, func(c *cluster) {
		c.complete(spread)
		script(c)
	})
}

func (c *cluster) setDisks(state diskState, indexes ...int) {
	for _, i := range indexes {
		c.caches[i].setDisk(state)
	}
}

// A whole zone is silent as one node would be. Seed 41000522 of the storms waited three minutes, and blamed the cache.
func TestARerunThatDiffersIsFlaggedBesideADeadZone(t *testing.T) {
	t.Parallel()
	s := collecting()
	s.caches, s.zones = 6, zoneCount
	play(t, 1, s, func(c *cluster) {
		c.complete(spread)
		dice := c.workload.around(c.workload.dice, source)
		c.expect(c.order(dice, false), succeeded)
		c.awaitEmptyCaches()
		for _, each := range c.zone("zone-1") {
			each.kill()
		}
		c.caches[1].kill()
		c.caches[1].start()
		c.expect(c.order(dice, false), step.Nondeterministic)
	})
}

// The nodes go one after the other, while the rest of their zone is still dead, and with no force.
func TestALostZoneIsRemoved(t *testing.T) {
	inZones(t, 9, func(c *cluster) {
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		for _, each := range c.zone("zone-1") {
			each.lose(emptied)
		}
		c.expect(c.order(c.workload.generators("second")[0], false), succeeded)
		for _, name := range []string{"cache-1", "cache-4", "cache-7"} {
			c.complete(setCacheState(name, config.Leaving), removeCache(name))
		}
		c.demand(!c.members().Spread, "two zones pass for three")
		c.expect(c.order(c.workload.generators("third")[0], false), succeeded)
	})
}

// All blobs are on cache-1 and cache-4 alone, which come to be in one zone. The others have no room for a while.
func TestContentIsNotSpreadUntilItIsInTwoZones(t *testing.T) {
	t.Parallel()
	s := usual
	s.caches = 6
	play(t, 1, s, func(c *cluster) {
		c.setDisks(full, 1, 2, 4, 5)
		c.expect(c.order(c.workload.around(c.workload.dice, source), false), succeeded)
		done := c.operate(setZones(slices.Repeat(zoneNames, 2)), spread)
		c.wait(20 * time.Second)
		c.demand(!c.members().Spread, "the content counts as spread")
		c.calm()
		c.await("the spread", time.Minute, done)
	})
}

// Only zone-1 and cache-2 have room. When cache-2 comes back empty, the two copies in zone-1 are not enough for it.
func TestAWipedStandInTakesBackWhatOneZoneHasTwice(t *testing.T) {
	inZones(t, 9, func(c *cluster) {
		c.setDisks(full, 2, 3, 4, 5, 6, 7, 8)
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		c.setDisks(healthy, 3, 6)
		c.wait(5 * time.Second)
		c.caches[1].loseDisk(true)
		c.caches[1].start()
		c.await("cache-2 to be synced", time.Minute, func() bool { return !c.caches[1].lost })
	})
}

// The first five nodes, which were the witnesses, are in two zones.
func TestWitnessesMoveIntoEveryZone(t *testing.T) {
	t.Parallel()
	s := usual
	s.caches = 9
	play(t, 1, s, func(c *cluster) {
		c.complete(setZones(slices.Sorted(slices.Values(slices.Repeat(zoneNames, 3)))), spread)
		c.await("the witnesses to move", time.Minute, func() bool { return c.members().Bearing().Zone })
		c.wait(5 * time.Second)
		for _, each := range c.zone("zone-1") {
			each.lose(emptied)
		}
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
	})
}

// The drain waits for the dead, so they must not wait for it, not even the one that takes the third zone with it.
func TestAZoneThatDiesDuringADrainCanBeRemoved(t *testing.T) {
	inZones(t, 7, func(c *cluster) {
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		c.caches[2].kill()
		c.caches[5].kill()
		c.wait(5 * time.Second)
		for _, name := range []string{"cache-7", "cache-3", "cache-6"} {
			c.complete(setCacheState(name, config.Leaving))
		}
		c.complete(func(h leader.Handover, _ *config.Members) bool { return h.Awaited("cache-3", true) == "" })
	})
}

// The third zone has one node, so the others' witnesses must change with the drain, and not only at its end.
func TestAZoneCanBeLostDuringADrain(t *testing.T) {
	inZones(t, 5, func(c *cluster) {
		c.complete(setCacheState("cache-1", config.Leaving))
		c.await("the witnesses to change", time.Minute, func() bool { return len(c.members().Witnesses) == 3 })
		c.demand(c.members().Bearing().Zone, "%s", c.members().Bearing().Text)
	})
}
