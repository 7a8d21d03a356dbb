package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// These storms change the number of cells under builds.

const tallyDivisions = "changes of the number of cells"

// planDivisions has an admin ask for other numbers of cells, without waiting for any.
func (c *cluster) planDivisions(length time.Duration) {
	for range 2 + c.Random.IntN(6) {
		cells := c.Random.IntN(5)
		c.Schedule(c.Within(length), func() {
			if leader := c.leader(); leader != nil {
				t := leader.life.term
				c.Notef("an admin asks for %d cells", cells)
				c.checker.tally[tallyDivisions]++
				t.post(func() { t.leader.SetCells(cells) })
			}
		})
	}
}

// divisionStorm has no fault, so each step must start once. Its builds share steps, and wait for generators three deep.
func divisionStorm(c *cluster) {
	c.cells = 1 + c.Random.IntN(4)
	c.found(shape{
		schedulers: 3, caches: 3, builders: 2 + c.Random.IntN(4), slots: 1 + c.Random.IntN(3),
		logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64,
	})
	c.workload.spread = 50 * time.Millisecond << c.Random.IntN(5)
	length := 12 * c.workload.spread
	recipes := c.workload.generators("one", "another")
	for i := range 4 {
		recipes = append(recipes, fan(fmt.Sprint("fan ", i), c.workload.define(c.workload.steady.Run), 1+c.Random.IntN(6)))
	}
	var orders []*order
	for _, recipe := range append(recipes, kernel.Pick(c.Kernel, recipes), kernel.Pick(c.Kernel, recipes)) {
		o := &order{user: fmt.Sprint("user-", c.Random.IntN(2)), key: fmt.Sprint(len(orders)), recipe: recipe}
		c.Schedule(c.Within(length/2), func() { c.users.build(o) })
		orders = append(orders, o)
	}
	c.planDivisions(length)
	c.wait(length)
	c.awaitBuilds(2 * time.Minute)
	for _, o := range orders {
		if o.result.GetFailure() != nil {
			c.checker.failf(ruleAnswer, "%s has failed: %v", o.id(), o.result.GetFailure())
		}
	}
	for id, starts := range c.checker.starts {
		if starts != 1 {
			c.checker.failf(ruleOnce, "%s was started %d times", id, starts)
		}
	}
	c.conclude()
}

func TestStormsOfDivisions(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(2), divisionStorm), tallyDivisions, tallyLoans)
}

func TestStormsOfDivisionsBesideFaults(t *testing.T) {
	for name, script := range map[string]func(*cluster){"plain": storm, "fleet": fleetStorm, "overflow": overflowStorm} {
		t.Run(name, func(t *testing.T) {
			mustReach(t, runStorms(t, seedsOver(6), func(c *cluster) {
				c.cells, c.founded = 1+c.Random.IntN(4), func() { c.planDivisions(8 * time.Second) }
				script(c)
			}), tallyDivisions)
		})
	}
}

// Steps run on, or wait for a slot, while their counts are in one cell and then in another.
func TestAStepKeepsItsAttemptsThroughDivisions(t *testing.T) {
	t.Parallel()
	narrow := roomy
	narrow.slots = 1
	playCells(t, 2, narrow, func(c *cluster) {
		c.workload.shortest = 2 * time.Second
		var orders []*order
		for range 12 {
			failing := c.workload.defineWith(step.Handling{Retries: 2}, c.workload.failing.Run)
			orders = append(orders, c.order(c.workload.around(failing, source), false))
		}
		for i := 0; c.users.waiting > 0; i++ {
			c.wait(700 * time.Millisecond)
			c.setCells(2 + i%3)
		}
		for _, o := range orders {
			c.expect(o, step.StepFailed)
		}
		for id, starts := range c.checker.starts {
			c.demand(starts == 3, "%s had %d attempts", id, starts)
		}
	})
}

func TestBuildersMoveToEvenOutTheCells(t *testing.T) {
	t.Parallel()
	wide := roomy
	wide.builders = 6
	playCells(t, 2, wide, func(c *cluster) {
		for _, b := range c.buildersIn(0)[1:] {
			b.kill()
		}
		c.workload.shortest = time.Second
		epoch, o := c.cell().Epoch, c.order(fan("steady", c.workload.steady, 40), false)
		c.await("a builder to move", time.Minute, func() bool { return len(c.buildersIn(0)) == 2 })
		c.expectAll([]*order{o, c.order(fan("later", c.workload.steady, 40), false)})
		c.wait(time.Minute)
		c.demand(len(c.buildersIn(0)) == 2 && c.cell().Epoch == epoch, "builders went on moving, or the cells began anew")
	})
}

// Every builder has a step, and a step that was taken for lost would find a free slot at once.
func TestABuilderMovesOnlyOnceItsStepsHaveEnded(t *testing.T) {
	t.Parallel()
	wide := roomy
	wide.builders = 6
	playCells(t, 2, wide, func(c *cluster) {
		for _, b := range c.buildersIn(0)[1:] {
			b.kill()
		}
		c.wait(10 * time.Second)
		c.workload.shortest = time.Minute
		c.expectAll([]*order{c.order(fan("long", c.workload.steady, 3*wide.slots+1), false)})
		c.await("a builder to move", 3*time.Minute, func() bool { return len(c.buildersIn(0)) == 2 })
	})
}

func TestACommandThatFillsItsCellIsSpread(t *testing.T) {
	t.Parallel()
	farm := usual
	farm.builders, farm.slots = 3, 3
	playCells(t, 3, farm, func(c *cluster) {
		for _, b := range c.builders {
			b.slowness = 1
		}
		c.workload.spread = 300 * time.Millisecond
		first := c.order(fan("first", c.workload.steady, 600), false)
		c.expect(first, succeeded)
		c.await("the command to be spread", time.Minute, func() bool {
			return c.cell() != nil && c.cell().Routes.Spreads(route.Of(c.workload.steady.Command()))
		})
		c.setCells(3)
		loans := c.checker.tally[tallyLoans]
		c.expect(c.order(fan("second", c.workload.steady, 150), false), succeeded)
		loans = c.checker.tally[tallyLoans] - loans
		c.demand(loans < 150/3, "%d of 150 steps have still borrowed a builder", loans)
	})
}

// That is what a reader of the step's log asks.
func TestARunningStepIsFoundOnItsBuilderThroughoutDivisions(t *testing.T) {
	t.Parallel()
	playCells(t, 3, threeBuilders, func(c *cluster) {
		orders, _ := c.busyCells(30 * time.Second)
		term, asked, found := c.leader().life.term, 0, 0
		for _, cells := range []int{1, 3, 2} {
			term.post(func() { term.leader.SetCells(cells) })
			for range 200 {
				for _, f := range c.fates() {
					question := message.BuildQuestion{Build: f.lease.GetOrigin().GetBuild(), Topic: message.Location, Step: f.id()}
					asked++
					term.post(func() {
						term.leader.Owner.Ask(question, func(reply message.BuildReply) { found += min(len(reply.Builder), 1) })
					})
				}
				c.wait(2 * time.Millisecond)
			}
			c.wait(3 * time.Second)
		}
		c.demand(found == asked, "the step was found %d times of %d", found, asked)
		c.expectAll(orders)
	})
}

func TestOfTwoLastBuildersThatAreDrainedAtOnceInTwoCellsOneStays(t *testing.T) {
	t.Parallel()
	two := threeBuilders
	two.builders = 2
	playCells(t, 2, two, func(c *cluster) {
		const rounds = 10 // an admin undoes each drain in between
		c.wait(time.Second)
		term, refused := c.leader().life.term, 0
		for range rounds {
			for _, b := range c.builders {
				request := &wire.ChangeRequest{Name: b.Name, Action: wire.ChangeRequest_ACTION_DRAIN}
				term.post(func() {
					term.leader.AskCells(message.FarmQuestion{Topic: message.Change, Change: request}, func(reply message.FarmReply) {
						if reply.Change.Last {
							refused++
						}
					})
				})
			}
			c.wait(time.Second)
		}
		c.demand(refused == rounds, "%d drains of %d pairs were refused", refused, rounds)
	})
}
