package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// In these storms each epoch begins on any scheduler. So the cell goes by a copy of the ledger that may lag or be
// replaced, and the leader, the cell and each evaluator are struck one without the other.
func TestStormsOfARoamingCell(t *testing.T) {
	for name, script := range map[string]func(*cluster){"plain": storm, "fleet": fleetStorm, "overflow": overflowStorm} {
		t.Run(name, func(t *testing.T) {
			tally := runStorms(t, seedsOver(3), func(c *cluster) {
				c.cellHost = func() *scheduler { return kernel.Pick(c.Kernel, c.schedulers) }
				c.founded = func() { c.Schedule(c.Within(5*time.Second), (&nemesis{cluster: c}).killCell) }
				script(c)
			})
			if tally["runs"] >= 20 && tally[tallyEpochs] == 0 {
				t.Error("no cell was ever replaced under a living leader")
			}
		})
	}
}

// apart returns builds in flight, on a cluster in which the leader, the cell and an evaluator each have a scheduler.
// The next epochs begin on the leader's.
func (c *cluster) apart() (orders []*order, host, evaluator *scheduler) {
	host, evaluator = c.followers()[0], c.followers()[1]
	c.cellHost = func() *scheduler { return host }
	c.cell().end()
	c.await("the cell to move", time.Minute, func() bool { return c.cell() != nil && c.cell().self == host })
	c.cellHost = nil
	orders = c.inFlight(8, 10*time.Second)
	c.demand(c.evaluatedBy(evaluator) > 0, "%s evaluates no build", evaluator.Name)
	return orders, host, evaluator
}

func TestEachPartDiesAloneAndNoStepStartsAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for victim := range 3 {
			play(t, seed, roomy, func(c *cluster) {
				orders, host, evaluator := c.apart()
				term, epoch := c.checker.term, c.cell().Epoch
				dead := []*scheduler{c.leader(), host, evaluator}[victim]
				leaderLives := dead != c.leader()
				dead.losePower()
				c.expectAll(orders)
				c.demand(!leaderLives || c.checker.term == term, "the leader did not outlive %s", dead.Name)
				c.demand(dead != evaluator || c.cell().Epoch == epoch, "the cell did not outlive an evaluator")
			})
		}
	}
}

// An adopted step that no build asks for is stopped after 10 s, but only once all builds have been heard.
func TestStepsOutlastAnEpochWhileTheirBuildsAreSilent(t *testing.T) {
	t.Parallel()
	play(t, 1, roomy, func(c *cluster) {
		orders := c.inFlight(2, 30*time.Second)
		leader := c.leader()
		c.demand(c.evaluatedBy(leader) == len(orders), "the leader does not evaluate the builds")
		leader.life.term.deaf = true
		for _, s := range c.schedulers {
			leader.life.term.employed[s.Name].HangUp()
		}
		c.cell().end()
		c.wait(20 * time.Second)
		leader.life.term.deaf = false
		c.expectAll(orders)
	})
}

// The old epoch keeps its builders, and hears of their results, while the new one waits in vain for them.
func TestTwoEpochsRunAtOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		play(t, seed, roomy, func(c *cluster) {
			orders, host, _ := c.apart()
			old, leader := c.cell(), c.leader()
			leader.Cut(host.Machine)
			host.Cut(leader.Machine)
			for _, b := range c.builders {
				leader.Cut(b.Machine)
			}
			c.wait(15 * time.Second)
			c.demand(!old.ended && c.cell() != nil && c.cell() != old, "there are no two epochs")
			c.demand(slices.ContainsFunc(c.fates(), (*leaseFate).succeeded), "the old epoch heard of no result")
			c.demand(len(c.checker.entries) == 0, "the old epoch recorded a result")
			c.Heal()
			c.expectAll(orders)
		})
	}
}

func (c *cluster) fates() (all []*leaseFate) {
	for _, fates := range c.checker.leases {
		all = append(all, fates...)
	}
	return all
}
