package sim

import (
	"testing"
	"time"
)

func TestBuildersThatCannotHearTheLeaderAreNotLost(t *testing.T) {
	play(t, 1, usual, func(c *cluster) {
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		for _, deaf := range c.builders {
			c.leader().Cut(deaf.Machine)
		}
		waiting := c.order(c.workload.around(c.workload.steady, source), false)
		c.wait(40 * time.Second)
		c.Heal()
		c.expect(waiting, succeeded)
	})
}
