package sim

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// The usual storms, with the same checks, on a farm of two to four cells. Most cells have one builder, so they often
// have none. In half of the runs each epoch begins on a random scheduler, and not on
// that of the leader's choice.
func TestStormsOfSeveralCells(t *testing.T) {
	workspaceStorm := func(c *cluster) {
		c.workload.project = model.NewProject(c.Random, false)
		storm(c)
	}
	for name, script := range map[string]func(*cluster){
		"plain": storm, "fleet": fleetStorm, "overflow": overflowStorm, "farm": farmStorm, "spot": spotStorm,
		"upgrade": anyUpgradeStorm, "speculation": speculationStorm, "workspace": workspaceStorm,
	} {
		t.Run(name, func(t *testing.T) {
			mustReach(t, runStorms(t, seedsOver(6), inSeveralCells(script)), tallyLoans)
		})
	}
}

func inSeveralCells(script func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		if c.cells = 2 + c.Random.IntN(3); c.Chance(2) {
			c.cellHost = func() *scheduler { return kernel.Pick(c.Kernel, c.schedulers) }
		}
		script(c)
	}
}

// Any change of the deciders moves the seeds that would show such a failure, so it tries many.
func TestNoStormOfSeveralCellsFailsAStepThatALargerBuilderCouldHold(t *testing.T) {
	eachSeed(t, 0, 300, func(seed uint64) error { return simulate(seed, nil, inSeveralCells(overflowStorm)) })
}

// The batch steps have one home, so some hold the other cell's slots. The later build needs all slots at once.
func TestBatchStepsMakeWayOnBorrowedBuildersToo(t *testing.T) {
	t.Parallel()
	playCells(t, 2, roomy, func(c *cluster) {
		c.workload.shortest = time.Minute
		slots := roomy.builders * roomy.slots
		batch := c.users.build(&order{
			user: "nightly", key: "batch", recipe: fan("batch", c.workload.steady, slots), priority: wire.Priority_PRIORITY_BATCH,
		})
		c.await("all slots to be busy", 10*time.Second, func() bool { return len(c.checker.starts) == slots })
		later := c.order(fan("later", c.workload.steady, slots), false)
		c.await("all but a slot in each cell to change hands", 20*time.Second, func() bool {
			return len(c.checker.starts) >= 2*slots-2
		})
		c.workload.shortest = time.Second
		c.expect(later, succeeded)
		c.expect(batch, succeeded)
		stops := 0
		for _, starts := range c.checker.starts {
			stops += starts - 1
		}
		c.demand(stops >= slots-2, "only %d batch steps were stopped, so others ran on beside the later ones", stops)
	})
}
