package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
)

// playCells is play for a farm with so many cells, on the schedulers that the leader chooses.
func playCells(t *testing.T, cells int, s shape, script func(*cluster)) {
	t.Helper()
	const seed = 1
	if err := simulate(seed, transcript(), func(c *cluster) {
		c.cells = cells
		c.found(s)
		script(c)
		c.conclude()
	}); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
}

// buildersIn returns those that are up in a cell, as the ledger has them.
func (c *cluster) buildersIn(cell uint32) []*builder {
	return slices.DeleteFunc(slices.Clone(c.builders), func(b *builder) bool {
		seen := c.leader().life.replica.State().Builder(b.Name)
		return !b.up() || seen.GetCell() != cell
	})
}

// busyCells returns builds whose steps are running in three cells, and the cells that followers host.
func (c *cluster) busyCells(stepsTake time.Duration) (orders []*order, lasting []*cellLife) {
	c.workload.shortest = stepsTake
	for i := range 9 {
		orders = append(orders, c.order(c.workload.around(c.workload.define(c.workload.steady.Run), source), false))
		c.await("a step", time.Minute, func() bool { return len(c.checker.starts) > i })
	}
	cells, _ := c.running()
	lasting = slices.DeleteFunc(cells, func(life *cellLife) bool { return !life.Lasting })
	c.demand(len(lasting) == 2 && lasting[0].self != lasting[1].self, "the followers do not host one cell each")
	return orders, lasting
}

var threeBuilders = shape{
	schedulers: 3, caches: 3, builders: 3, slots: 8, logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64,
}

// The leader dies while it has results of theirs that it has yet to record.
func TestCellsOnFollowersOutlastTheLeaderAndRecordWhatItLost(t *testing.T) {
	t.Parallel()
	playCells(t, 3, threeBuilders, func(c *cluster) {
		orders, lasting := c.busyCells(2 * time.Second)
		leader, streams := c.leader(), c.buildersIn(uint32(lasting[0].Cell))[0].life.stream
		c.await("a result", time.Minute, func() bool { return slices.ContainsFunc(c.fates(), (*leaseFate).succeeded) })
		leader.setDisk(full)
		c.wait(200 * time.Millisecond)
		leader.losePower()
		c.expectAll(orders)
		c.demand(!lasting[0].ended && !lasting[1].ended, "a follower's cell has ended with the leader")
		c.demand(!streams.Closed(), "a builder of a follower's cell has had to connect again")
	})
}

func TestACellLeavesAHostInTroubleAndNoStepStartsAgain(t *testing.T) {
	for name, strike := range map[string]func(c *cluster, host, other *scheduler){
		"dead":   func(_ *cluster, host, _ *scheduler) { host.losePower() },
		"paused": func(_ *cluster, host, _ *scheduler) { host.Process.Pause() },
		"lagging": func(c *cluster, host, _ *scheduler) {
			host.setDisk(full)
			c.order(c.workload.around(c.workload.steady, source), false) // something to lag behind
		},
		"cut from the leader, but not from its builders": func(c *cluster, host, _ *scheduler) {
			c.leader().Cut(host.Machine)
			host.Cut(c.leader().Machine)
		},
		"cut from the other follower": func(_ *cluster, host, other *scheduler) {
			host.Cut(other.Machine)
			other.Cut(host.Machine)
		},
		"cut from the cache": func(c *cluster, host, _ *scheduler) {
			for _, cache := range c.caches {
				host.Cut(cache.Machine)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playCells(t, 3, threeBuilders, func(c *cluster) {
				orders, lasting := c.busyCells(20 * time.Second)
				strike(c, lasting[0].self, lasting[1].self)
				c.await("the cell to move", 15*time.Second, func() bool {
					cells, all := c.running()
					return all && !slices.ContainsFunc(cells, func(life *cellLife) bool { return life.self == lasting[0].self })
				})
				c.expectAll(orders)
				c.restore()
				c.await("the cell to return", 10*time.Minute, func() bool {
					cells, _ := c.running()
					return slices.ContainsFunc(cells, func(life *cellLife) bool { return life.self == lasting[0].self })
				})
				c.demand(lasting[0].ended || !lasting[0].Alive(), "the old epoch runs on")
			})
		})
	}
}

// A later epoch may number its facts as this one does, so this one must not hear of any.
func TestAReplacedEpochEndsAsSoonAsItReadsThat(t *testing.T) {
	t.Parallel()
	playCells(t, 3, threeBuilders, func(c *cluster) {
		orders, lasting := c.busyCells(2 * time.Second)
		lasting[0].replace()
		c.wait(time.Second)
		c.demand(lasting[0].ended && !lasting[1].ended, "the replaced epoch runs on, or another has ended")
		c.expectAll(orders)
	})
}

// hostsOfCells returns how many cells each scheduler has, or nil while some cell is between epochs.
func (c *cluster) hostsOfCells() map[*scheduler]int {
	cells, all := c.running()
	if !all {
		return nil
	}
	hosts := map[*scheduler]int{}
	for _, life := range cells {
		hosts[life.self]++
	}
	return hosts
}

func TestAnIdleFarmMovesAllItsCellsAtOnce(t *testing.T) {
	t.Parallel()
	playCells(t, 6, threeBuilders, func(c *cluster) {
		c.await("three hosts", time.Minute, func() bool { return len(c.hostsOfCells()) == 3 })
		away := c.schedulers[slices.IndexFunc(c.schedulers, func(s *scheduler) bool { return s != c.leader() })]
		away.losePower()
		c.await("two hosts", time.Minute, func() bool { return len(c.hostsOfCells()) == 2 && c.hostsOfCells()[away] == 0 })
		c.restore()
		c.await("a cell to return", time.Minute, func() bool { return c.hostsOfCells()[away] > 0 })
		c.wait(time.Second)
		c.demand(c.hostsOfCells()[away] == 2, "the second cell has not returned with the first")
	})
}

func TestInALargeGroupTwoFollowersHostTheCellsAndTheOthersEvaluate(t *testing.T) {
	t.Parallel()
	five := threeBuilders
	five.schedulers, five.builders = 5, 4
	playCells(t, 4, five, func(c *cluster) {
		var hosts map[*scheduler]int
		settled := func() bool {
			hosts = c.hostsOfCells()
			return slices.Equal(slices.Collect(maps.Values(hosts)), []int{2, 2}) && hosts[c.leader()] == 0
		}
		c.await("two hosts", time.Minute, settled)
		c.workload.shortest = time.Minute
		var orders []*order
		for i := range 8 {
			orders = append(orders, c.order(c.workload.around(c.workload.define(c.workload.steady.Run), source), false))
			c.await("a step", time.Minute, func() bool { return len(c.checker.starts) > i })
		}
		for host := range hosts {
			c.demand(c.evaluatedBy(host) == 0, "a host of cells evaluates builds")
		}

		lost := c.schedulers[slices.IndexFunc(c.schedulers, func(s *scheduler) bool { return hosts[s] > 0 })]
		lost.losePower()
		c.await("another host", time.Minute, func() bool { return settled() && hosts[lost] == 0 })
		before, _ := c.running()
		c.restore()
		c.wait(40 * time.Second)
		after, _ := c.running()
		c.demand(slices.Equal(before, after), "cells have moved for the sake of the scheduler that came back")
		c.expectAll(orders)
	})
}

func TestAHostThatComesToLeadPassesOnOnlyItsOwnCellsOnceTheBuildsHaveRecovered(t *testing.T) {
	t.Parallel()
	five := threeBuilders
	five.schedulers, five.builders = 5, 4
	playCells(t, 4, five, func(c *cluster) {
		settled := func() bool { return len(c.hostsOfCells()) == 2 && c.hostsOfCells()[c.leader()] == 0 }
		c.await("two hosts", time.Minute, settled)
		c.workload.shortest = 40 * time.Second
		o := c.order(c.workload.around(c.workload.steady, source), false)
		c.await("a step", time.Minute, func() bool { return len(c.checker.starts) > 0 })
		before, _ := c.running()
		old, heir := c.leader(), before[len(before)-1].self
		old.life.post(func(r *replica.Replica) { r.Election.GiveWay(heir.id) })
		c.await("the hand-over", time.Minute, func() bool { return c.leader() == heir })
		c.wait(5 * time.Second)
		c.demand(!slices.ContainsFunc(before, func(life *cellLife) bool { return life.ended }), "a cell has moved at once")
		c.await("two other hosts", time.Minute, settled)
		for _, life := range before {
			c.demand(life.ended == (life.self == heir), "a cell has moved that could have stayed")
		}
		c.expectAll([]*order{o})
	})
}
