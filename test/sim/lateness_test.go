package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/model"
)

// slowEditStorm has no fault. An edit makes some trivial steps run long on every builder, so none may get a backup,
// however the builders are divided among cells. One builder happened to be slow when those steps last ran.
func slowEditStorm(c *cluster) {
	const slots = 12
	c.cells = 1 + c.Random.IntN(4)
	builders := 3 + c.Random.IntN(3)
	c.found(shape{
		schedulers: 3, caches: 3, builders: builders, slots: slots, logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64,
	})
	commit := func(name string) *order {
		edit := model.Input{Path: "edit", Reference: model.Reference{Local: model.File(name)}}
		return c.order(fan("compile", c.workload.steady, builders*slots-4, edit), false)
	}
	c.workload.spread = 40 * time.Millisecond
	for _, b := range c.builders {
		b.slowness = 1
	}
	c.builders[c.Random.IntN(builders)].slowness = 5
	for i := range 1 + c.Random.IntN(3) {
		c.expect(commit(fmt.Sprint(i)), succeeded)
	}
	c.wait(time.Minute)
	for _, b := range c.builders {
		b.slowness = 1
	}
	backups := c.checker.tally[tallyBackups]
	c.workload.shortest = time.Minute
	c.expect(commit("slow"), succeeded)
	if backups = c.checker.tally[tallyBackups] - backups; backups > 0 {
		c.checker.failf(ruleOnce, "%d steps have got a backup, though their command was as late on every builder", backups)
	}
	c.conclude()
}

func TestStormsOfAnEditThatSlowsEveryBuilder(t *testing.T) {
	mustReach(t, runStorms(t, seedsOver(4), slowEditStorm), tallyLoans)
}
