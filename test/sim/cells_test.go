package sim

import (
	"testing"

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
			mustReach(t, runStorms(t, seedsOver(6), func(c *cluster) {
				if c.cells = 2 + c.Random.IntN(3); c.Chance(2) {
					c.cellHost = func() *scheduler { return kernel.Pick(c.Kernel, c.schedulers) }
				}
				script(c)
			}), tallyLoans)
		})
	}
}
