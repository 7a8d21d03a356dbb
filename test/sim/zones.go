package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file has the storms of zones, and mirrors what package scheduler does about those.

const zoneCount = 3

var zoneNames = config.NumberedZones(zoneCount)

func founders(s shape) config.Members {
	members := ledgertest.Founders(s.schedulers, s.caches)
	config.DealZones(members.Schedulers, config.NumberedZones(s.zones))
	config.DealZones(members.Caches, config.NumberedZones(s.zones))
	return members.Explicit()
}

// setZones deals the schedulers into the zones in turn, and puts the first cache nodes into those given.
func setZones(caches []string) change {
	return func(_ leader.Handover, next *config.Members) bool {
		before := slices.Concat(next.Schedulers, next.Caches)
		config.DealZones(next.Schedulers, zoneNames)
		for i, zone := range caches {
			next.Caches[i].Zone = zone
		}
		return slices.Equal(before, slices.Concat(next.Schedulers, next.Caches))
	}
}

func spread(h leader.Handover, next *config.Members) (done bool) {
	done, next.Spread = next.Spread, next.Spread || h.AwaitedSpread() == ""
	return done
}

// zone returns the members of a zone.
func (c *cluster) zone(name string) (nodes []*node) {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		member := c.members().Member(n.Name)
		return member == nil || member.Zone != name
	})
}

// expendableZone returns the members of a zone that can go within the bounds, or none.
func (n *nemesis) expendableZone() []*node {
	for _, i := range n.Random.Perm(zoneCount) {
		zone := n.zone(zoneNames[i])
		lostElsewhere := func(each *node) bool {
			return each.lost && n.members().Member(each.Name) != nil && !slices.Contains(zone, each)
		}
		if n.members().Bearing().Zone && !slices.ContainsFunc(n.nodes, lostElsewhere) {
			return zone
		}
	}
	return nil
}

// loseZone takes every disk of a zone. The nodes come back one by one.
func (n *nemesis) loseZone() {
	zone := n.expendableZone()
	for _, each := range zone {
		how := kernel.Pick(n.Kernel, []loss{emptied, emptied, copied})
		n.checker.schedulerDiskLost = n.checker.schedulerDiskLost || how == copied
		each.lose(how)
		n.soon(each.start)
	}
	if zone != nil {
		n.checker.tally[tallyZonesLost]++
	}
}

const tallyZonesLost = "zones lost with their disks"

// silenceZone pauses any zone, or cuts it from all else.
func (n *nemesis) silenceZone() {
	name, pause := kernel.Pick(n.Kernel, zoneNames), n.Chance(2)
	n.Notef("%s falls silent (paused: %t)", name, pause)
	zone := n.zone(name)
	for _, each := range zone {
		if pause {
			process := each.Process
			process.Pause()
			n.soon(process.Resume)
			continue
		}
		for _, other := range n.nodes {
			if !slices.Contains(zone, other) {
				each.Cut(other.Machine)
				other.Cut(each.Machine)
			}
		}
	}
	n.soon(n.Heal)
}

// starveOwners fills most disks for a while, so that stand-ins take the blobs, and no third copies are made.
func (n *nemesis) starveOwners() {
	for _, each := range n.caches {
		if !n.Chance(3) {
			each.setDisk(full)
			n.later(n.Within(4*time.Second), func() { each.setDisk(healthy) })
		}
	}
}

// zoneStorm is a storm in a cluster that has zones or gains them. It may replace cache nodes, move them between zones,
// and collect. A whole zone may stay down at its end.
func zoneStorm(c *cluster) {
	s := randomShape(c)
	s.caches, c.spareCaches = kernel.Pick(c.Kernel, []int{3, 4, 6, 6, 7, 9}), 2
	if c.Chance(3) {
		s.retention, s.maxBuilds = 3*time.Second+c.Within(3*time.Second), 0
	}
	if !c.Chance(3) {
		s.zones = zoneCount
	}
	c.found(s)
	if s.zones > 0 && !c.Chance(5) {
		c.await("the content to be spread", time.Minute, c.operate(spread))
	}
	c.workload.spread = 50 * time.Millisecond << c.Random.IntN(5)
	length := max(4*time.Second+c.Within(8*time.Second), 4*s.retention)
	n, finished := &nemesis{cluster: c}, func() bool { return false }
	changes := n.zoneChanges()
	c.Schedule(c.Within(length/2), func() { finished = c.operate(changes...) })
	n.planFaults(length, n.planOrders(length))
	for range 1 + c.Random.IntN(5) {
		strike := kernel.Pick(c.Kernel, []func(){n.loseZone, n.loseZone, n.silenceZone, n.starveOwners})
		n.later(c.Within(length), strike)
	}
	c.wait(length)
	n.over = true
	if zone := n.expendableZone(); zone != nil && finished() && c.Chance(2) {
		n.leaveDown(zone)
	} else {
		n.startAll()
	}
	c.awaitBuilds(2 * time.Minute)
	c.restore()
	c.await("the changes", time.Minute, func() bool { return finished() && c.members().Bearing().Zone })
	c.conclude()
}

func (n *nemesis) startAll() {
	n.calm()
	for _, each := range n.nodes {
		each.start()
	}
}

func (n *nemesis) leaveDown(zone []*node) {
	n.checker.tally["zones left down"]++
	n.startAll()
	for _, each := range zone {
		each.kill()
	}
}

// zoneChanges ends with the cluster in three zones.
func (n *nemesis) zoneChanges() []change {
	zones := make([]string, n.shape.caches)
	for i := range zones {
		zones[i] = config.ZoneInTurn(zoneNames, i)
	}
	var changes []change
	if n.shape.zones == 0 || n.Chance(4) {
		if slices.Sort(zones); n.Chance(2) { // or else the first zone has most of the witnesses
			n.Random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
		}
		changes = append(changes, setZones(zones))
	}
	changes = append(changes, spread)
	for i := range n.Random.IntN(n.spareCaches + 1) {
		name := fmt.Sprint("cache-", i+1)
		changes = append(changes, addCacheTo(zones[i], n.shape.caches+i),
			setCacheState(name, config.Leaving), removeCache(name))
	}
	return changes
}
