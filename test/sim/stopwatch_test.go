package sim

import (
	"testing"
	"time"
)

func TestALeaderTimesItsEntriesWithTheStopwatch(t *testing.T) {
	t.Parallel()
	play(t, 1, usual, func(c *cluster) {
		const idle = 10 * time.Second
		c.wait(2 * idle)
		c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
		for _, entry := range c.checker.entries {
			counted := entry.Ticks.Duration()
			c.demand(counted > idle && counted <= c.Now(), "at %v, the stopwatch has counted %v", c.Now(), counted)
		}
	})
}
