package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// offerPermit mirrors an admin's command that waits, with the permit to found.
func (c *cluster) offerPermit() {
	var founders []ledgertest.Founder
	for _, s := range c.everyScheduler[:c.shape.schedulers] {
		founders = append(founders, func(request *wire.FoundRequest) *wire.FoundReport {
			if !s.up() {
				return nil
			}
			defer s.life.wake()
			return s.life.replica.Found(request)
		})
	}
	if c.permit = ledgertest.Offer(c.permit, founders); c.permit != config.NoPermit {
		c.Schedule(25*time.Millisecond, c.offerPermit)
	}
}

// unmountedStorm starts most or all of the nodes that hold the ledger before their volumes are mounted.
// Users and an admin go on meanwhile, and the volumes then come in any order.
func unmountedStorm(c *cluster) {
	c.found(randomShape(c))
	n := &nemesis{cluster: c}
	build := func(key string) { c.users.build(&order{user: "user", key: key, recipe: c.workload.randomRecipe()}) }
	build("before")
	c.awaitBuilds(2 * time.Minute)
	c.checker.bytesLost, c.checker.outage = true, true // for as long as the volumes are away
	volumes, all := map[*node]*vfs.MemFS{}, !c.Chance(3)
	for _, each := range c.nodes {
		each.losePower()
		if _, builds := each.role.(*builder); !builds && (all || !c.Chance(4)) {
			volumes[each] = each.fs
			each.swapDisk(vfs.NewCrashableMem())
		}
		n.soon(each.start)
	}
	c.offerPermit()
	build("meanwhile")
	watch := func(length time.Duration) {
		c.run(length, func() bool {
			for _, s := range c.schedulers {
				if s.up() && s.life.term != nil {
					if record, err := s.life.replica.State().Build("user/before"); err == nil && record == nil {
						c.checker.failf(ruleKept, "%s leads a second ledger", s.Name)
					}
				}
			}
			return false
		})
	}
	watch(10*time.Second + c.Within(time.Minute))
	for _, i := range c.Random.Perm(len(c.nodes)) {
		if each := c.nodes[i]; volumes[each] != nil && !each.synced() {
			each.swapDisk(volumes[each])
			each.start()
			watch(c.Within(2 * time.Second))
		}
	}
	c.calm()
	c.awaitBuilds(10 * time.Minute)
	c.conclude()
}
