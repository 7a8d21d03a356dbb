package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// storm is the random script: overlapping builds under overlapping faults, then a
// connected majority that must end every build.
func storm(c *cluster) {
	c.found(randomShape(c))
	c.workload.spread = 50 * time.Millisecond << c.Random.IntN(5)
	length := 2*time.Second + c.Within(5*time.Second)
	n := &nemesis{cluster: c, beyond: c.Chance(6)}
	n.planFaults(length, n.planOrders(length))
	c.wait(length)
	n.over = true
	if n.beyond && c.Chance(15) {
		n.outage()
	}
	n.connectMajority()
	if c.checker.bytesLost || c.checker.outage {
		c.awaitBuilds(10 * time.Minute)
	} else {
		c.awaitBuilds(2 * time.Minute)
	}
	c.conclude()
}

func randomShape(c *cluster) shape {
	return shape{
		schedulers: kernel.Pick(c.Kernel, []int{3, 3, 3, 3, 3, 5}), caches: kernel.Pick(c.Kernel, []int{3, 3, 3, 4, 5}),
		builders: 1 + c.Random.IntN(4), slots: 1 + c.Random.IntN(3),
		logBytes:   kernel.Pick(c.Kernel, []uint64{4 << 10, 1 << 30, 1 << 30}),
		memoBytes:  kernel.Pick(c.Kernel, []int64{0, ampleMemo, ampleMemo}),
		batchBlobs: kernel.Pick(c.Kernel, []int{2, 64, 64}), trustMarks: c.Chance(2), heavy: c.Chance(3),
		buildsBytes: kernel.Pick(c.Kernel, []int64{0, 0, 20 << 10}), maxBuilds: kernel.Pick(c.Kernel, []int{0, 0, 0, 3}), auditShare: kernel.Pick(c.Kernel, []float64{0, 1}),
	}
}

// longStorm is a storm that lasts many retention times. Recipes come back at every age, so hits race with collection.
func longStorm(c *cluster) {
	s := randomShape(c)
	s.retention = 3*time.Second + c.Within(3*time.Second)
	s.maxBuilds = 0 // a build that is refused for minutes would begin after the wait for all to end
	c.found(s)
	length := 6 * s.retention
	c.workload.spread = 50 * time.Millisecond << c.Random.IntN(7)
	n := &nemesis{cluster: c}
	var recipes []*model.Value
	for range 2 + c.Random.IntN(3) {
		recipes = append(recipes, c.workload.randomRecipe())
	}
	var orders []*order
	for i := range 6 + c.Random.IntN(10) {
		o := &order{user: "user", key: fmt.Sprint(i), recipe: kernel.Pick(c.Kernel, recipes), check: c.Chance(10)}
		o.staysPinned, orders = i%2 == 0, append(orders, o)
		c.Schedule(c.Within(length), func() { c.users.build(o) })
	}
	n.planFaults(length, nil)
	c.wait(length)
	n.over = true
	n.connectMajority()
	c.awaitBuilds(2 * time.Minute)
	if c.wait(s.retention); c.workload.pins {
		c.outlastPins(orders)
	}
	c.conclude()
}

func (n *nemesis) planOrders(length time.Duration) (orders []*order) {
	for i := range 2 + n.Random.IntN(5) + n.workload.moreBuilds {
		o := &order{user: fmt.Sprint("user-", n.Random.IntN(3)), key: fmt.Sprint(i), recipe: n.workload.randomRecipe(), check: n.Chance(5)}
		if i > 0 {
			earlier := kernel.Pick(n.Kernel, orders)
			if n.Chance(3) {
				o.recipe = earlier.recipe
			}
			if n.Chance(6) {
				o.user, o.key, o.check = earlier.user, earlier.key, earlier.check
			}
		}
		orders = append(orders, o)
		at := n.Within(length)
		n.Schedule(at, func() { n.users.build(o) })
		if n.Chance(5) {
			n.later(at+n.Within(time.Second), func() {
				if o.accepted {
					n.users.cancel(o)
				}
			})
		}
	}
	return orders
}

// planFaults draws from only some kinds of fault, so that each gets to go deep in some runs.
func (n *nemesis) planFaults(length time.Duration, orders []*order) {
	kinds := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return n.Chance(2) })
	kinds = append(kinds, kernel.Pick(n.Kernel, faults))
	for range 1 + n.Random.IntN(12) {
		strike := kernel.Pick(n.Kernel, kinds)
		n.later(n.Within(length), func() {
			n.checker.tally["faults"]++
			strike(n)
		})
	}
	for _, each := range n.nodes {
		n.later(n.Within(length), each.backUp)
	}
	if !n.beyond {
		return
	}
	n.later(n.Within(length), func() {
		n.loseBytes()
		for _, o := range orders {
			if o.accepted && !n.Chance(8) {
				n.users.restore(o)
			}
		}
	})
}

// outage takes away every builder, or every cache node, for longer than builds wait for them.
func (n *nemesis) outage() {
	n.checker.outage = true
	n.calm()
	for _, each := range n.nodes {
		each.start()
	}
	if n.Chance(2) {
		for _, b := range n.builders {
			b.kill()
		}
	} else {
		for _, cache := range n.caches {
			cache.kill()
		}
	}
	n.wait(70 * time.Second)
}

// connectMajority ends the faults. It may leave down as many nodes as the bounds allow.
func (n *nemesis) connectMajority() {
	n.calm()
	var down []*node
	if !n.checker.bytesLost && n.Chance(2) {
		down = n.lostSchedulers()
		for _, i := range n.Random.Perm(len(n.schedulers)) {
			if s := n.schedulers[i]; len(down) < n.minority() && !s.lost {
				down = append(down, s.node)
			}
		}
	}
	if !n.checker.bytesLost && n.Chance(3) {
		down = append(down, n.expendableCache().node)
	}
	for _, each := range n.nodes {
		if !slices.Contains(down, each) {
			each.start()
		} else if each.up() {
			each.kill()
		}
	}
}
