package sim

import (
	"slices"
	"testing"
	"time"
)

// Two schedulers join in a storm, and two leave: in turn, or after both have joined.
func TestStormsOfChangingSchedulers(t *testing.T) {
	runStorms(t, seedsOver(3), func(c *cluster) {
		var finished func() bool
		c.founded = func() {
			founders := c.shape.schedulers
			leavers := c.Random.Perm(founders + 1)
			changes := []change{addScheduler(founders), removeScheduler(leavers[0]), addScheduler(founders + 1), removeScheduler(leavers[1])}
			if c.Chance(2) {
				slices.Reverse(changes[1:3])
			}
			finished = c.operate(changes...)
		}
		storm(c)
		c.restore()
		c.await("the changes", time.Minute, finished)
		c.conclude()
	})
}
