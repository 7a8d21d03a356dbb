package sim

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// fleetStorm is a storm of builds that have priorities and supersede each other, on builders that straggle or are taken away.
func fleetStorm(c *cluster) {
	c.found(randomShape(c))
	c.workload.spread = 200 * time.Millisecond << c.Random.IntN(4)
	length := 3*time.Second + c.Within(10*time.Second)
	n := &nemesis{cluster: c}
	for i := range 4 + c.Random.IntN(6) {
		o := &order{
			user: fmt.Sprint("user-", c.Random.IntN(2)), key: fmt.Sprint(i), recipe: c.workload.randomRecipe(),
			check: c.Chance(5), group: kernel.Pick(c.Kernel, []string{"", "", "a", "b"}),
			priority: kernel.Pick(c.Kernel, priorities),
		}
		c.Schedule(c.Within(length), func() { c.users.build(o) })
	}
	for _, b := range c.builders {
		b.slowness = 1
	}
	n.later(c.Within(length), func() { kernel.Pick(c.Kernel, c.builders).slowness = 10 })
	for range c.Random.IntN(16) {
		n.later(c.Within(length), n.giveNotice)
	}
	n.planFaults(length, nil)
	c.wait(length)
	n.over = true
	for _, b := range c.builders {
		b.slowness = 1
	}
	n.connectMajority()
	c.awaitBuilds(2 * time.Minute)
	c.conclude()
}

// giveNotice mirrors SIGTERM. The machine may go before the builder has handed its steps back.
func (n *nemesis) giveNotice() {
	if victim, grace := kernel.Pick(n.Kernel, n.builders), n.Within(time.Second); victim.up() {
		n.dismiss(victim, grace, n.Within(2*grace+time.Millisecond))
	}
}

// dismiss has a builder hand its steps back after its grace, and replaces it once it has stayed so long.
func (n *nemesis) dismiss(victim *builder, grace, stay time.Duration) {
	l := victim.life
	if !l.Alive() {
		return
	}
	n.Notef("%s gets notice", victim.Name)
	n.checker.tally[tallyNotices]++
	l.After(0, func() { l.table.Leave(); l.speak(false) })
	l.After(grace, func() { l.apply(l.table.Quit()) })
	n.Schedule(stay, func() {
		if l.Alive() {
			victim.kill()
			victim.start()
		}
	})
}

const longRun = 20 * time.Second

// runTime begins a step's process, and returns how long that takes.
func (j *job) runTime() time.Duration {
	took, slowness := j.cluster.workload.duration(), j.builder.self.slowness
	if j.appetite().endless {
		return endlessRun
	} else if slowness == 0 {
		return took
	}
	j.builder.table.CountExecution(leases.NameOf(j.lease.GetName()))
	j.took = time.Duration(slowness) * (j.cluster.workload.spread + took) / 2
	if long := j.cluster.workload.long; long != nil && string(j.lease.GetCommand()) == string(long.Command()) {
		j.took = longRun
	}
	return j.took
}
