package sim

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// fleetStorm is a storm of builds that have priorities and supersede each other.
func fleetStorm(c *cluster) {
	c.found(randomShape(c))
	c.workload.spread = 200 * time.Millisecond << c.Random.IntN(4)
	length := 3*time.Second + c.Within(10*time.Second)
	n := &nemesis{cluster: c}
	for i := range 4 + c.Random.IntN(6) {
		o := &order{
			user: fmt.Sprint("user-", c.Random.IntN(2)), key: fmt.Sprint(i), recipe: c.workload.randomRecipe(),
			check: c.Chance(5), group: kernel.Pick(c.Kernel, []string{"", "", "a", "b"}),
			priority: kernel.Pick(c.Kernel, []wire.Priority{wire.Batch, wire.Batch, wire.Normal, wire.Urgent}),
		}
		c.Schedule(c.Within(length), func() { c.users.build(o) })
	}
	n.planFaults(length, nil)
	c.wait(length)
	n.over = true
	n.connectMajority()
	c.awaitBuilds(2 * time.Minute)
	c.conclude()
}
