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

// epoch returns when the leader's stopwatch would have started had it never stood still, and its break.
func (c *cluster) epoch() (time.Duration, uint64) {
	c.await("a leader", time.Minute, func() bool { return c.leader() != nil })
	c.wait(2 * time.Second)
	reading := c.leader().life.replica.Stopwatch()
	return c.Now() - time.Duration(reading.GetCounted()), reading.GetBreak()
}

func TestTheStopwatchRunsWithoutALeaderUnlessEverySchedulerReboots(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		strike func(s, leader *scheduler)
		breaks bool
	}{
		"the leader loses power": {strike: func(_, leader *scheduler) { leader.losePower() }},
		"all are killed":         {strike: func(s, _ *scheduler) { s.kill() }},
		"all lose power":         {strike: func(s, _ *scheduler) { s.losePower() }, breaks: true},
		"all but the leader lose power, and it is killed": {strike: func(s, leader *scheduler) {
			if s.kill(); s != leader {
				s.losePower()
			}
		}},
	} {
		for seed := range uint64(4) {
			play(t, seed, usual, func(c *cluster) {
				c.expect(c.order(c.workload.generators("first")[0], false), succeeded)
				before, _ := c.epoch()
				leader := c.leader()
				for _, s := range c.schedulers {
					test.strike(s, leader)
				}
				c.wait(time.Minute)
				for _, s := range c.schedulers {
					s.start()
				}
				after, broken := c.epoch()
				lost := after - before
				c.demand(lost >= 0 && lost > time.Second == test.breaks, "%s: it has lost %v", name, lost)
				for _, entry := range c.checker.entries {
					c.demand(entry.Index <= broken == test.breaks, "%s: the break is at %d", name, broken)
				}
			})
		}
	}
}
