package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// failOverAtEachPoint strikes at points from the end of prepare to the end of what it returns. It cuts the leader's
// power for good, or ends only the epoch of its cell.
func failOverAtEachPoint(t *testing.T, stride int, prepare func(*cluster) (finish func())) {
	t.Helper()
	t.Parallel()
	for name, leaderLives := range map[string]bool{"of the leader": false, "of the cell alone": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEachPoint(t, usual, stride, func(c *cluster, messages int) (blown bool) {
				c.workload.spread = 20 * time.Millisecond
				finish := prepare(c)
				leader, term, cell := c.leader(), c.checker.term, c.cell()
				leader.Fuse(messages, func() {
					if blown = true; leaderLives {
						cell.end()
					} else {
						leader.losePower()
					}
				})
				finish()
				c.demand(!leaderLives || c.checker.term == term, "the cell's death cost the leader its term")
				return blown
			})
		})
	}
}

func TestFailoverWhileDependentsThreeDeepResolve(t *testing.T) {
	failOverAtEachPoint(t, 5, func(c *cluster) func() {
		var orders []*order
		for _, recipe := range c.workload.generators("one", "another", "yet another") {
			orders = append(orders, c.order(recipe, false), c.order(recipe, false))
		}
		return func() {
			for _, o := range orders {
				c.expect(o, succeeded)
			}
			c.expectNoStepRanTwice()
		}
	})
}

func TestFailoverDuringACheck(t *testing.T) {
	for name, want := range map[string]step.FailureName{"that agrees": succeeded, "that differs": step.Nondeterministic} {
		t.Run(name, func(t *testing.T) {
			failOverAtEachPoint(t, 3, func(c *cluster) func() {
				recipe := c.workload.around(c.workload.steady, source)
				if want == step.Nondeterministic {
					recipe = c.workload.around(c.workload.dice, source)
				}
				c.expect(c.order(recipe, false), succeeded)
				return func() { c.expect(c.order(recipe, true), want) }
			})
		})
	}
}

func TestFailoverDuringAFailure(t *testing.T) {
	failOverAtEachPoint(t, 2, func(c *cluster) func() {
		return func() {
			c.expect(c.order(c.workload.around(c.workload.failing, source), false), step.StepFailed)
			c.expectNoStepRanTwice()
		}
	})
}

func TestFailoverDuringACancellation(t *testing.T) {
	failOverAtEachPoint(t, 1, func(c *cluster) func() {
		c.workload.shortest = time.Hour
		o := c.order(c.workload.around(c.workload.steady, source), false)
		c.await("a step", time.Minute, func() bool { return o.accepted && len(c.checker.starts) > 0 })
		return func() {
			c.users.cancel(o)
			c.expect(o, step.Cancelled)
			c.await("the step to be stopped", 20*time.Second, func() bool { return c.busyBuilder() == nil })
		}
	})
}

func TestLeaderDiesJustAfterAcceptingAndTheUserIsGone(t *testing.T) {
	t.Parallel()
	play(t, 1, usual, func(c *cluster) {
		o := c.order(c.workload.generators("first")[0], false)
		c.await("the acceptance", time.Minute, func() bool { return o.accepted })
		c.users.Pause()
		c.leader().loseDisk(true)
		c.await("the build to end unwatched", time.Minute, func() bool { return c.checker.builds[o.id()].GetResult() != nil })
		c.users.Resume()
		c.expect(o, succeeded)
	})
}

// occupy starts a build that keeps every slot busy for a while.
func (c *cluster) occupy(duration time.Duration) *order {
	slots, all := c.shape.builders*c.shape.slots, &model.Step{}
	r := &model.Recipe{Steps: map[string]*model.Step{"all": all}, Outputs: map[string]model.Reference{"out": {Step: "all", Output: "out"}}}
	for i := range slots {
		name := fmt.Sprint(i)
		r.Steps[name] = &model.Step{Program: c.workload.steady, Inputs: []model.Input{{Path: name, Reference: source}}}
		all.Inputs = append(all.Inputs, model.Input{Path: name, Reference: model.Reference{Step: name, Output: "a"}})
	}
	c.workload.shortest = duration
	o := c.order(r.Seal(64), false)
	c.await("every slot to be busy", time.Minute, func() bool { return len(c.checker.starts) == slots })
	return o
}

func TestBuildersReconnectTenSecondsLate(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{2 * time.Second, 25 * time.Second} {
		play(t, 1, usual, func(c *cluster) {
			o := c.occupy(duration)
			c.leader().kill()
			for _, b := range c.builders {
				b.Isolate()
			}
			c.wait(11 * time.Second)
			c.Heal()
			c.expect(o, succeeded)
			c.expectNoStepRanTwice()
		})
	}
}

func TestThousandBuildersReconnectAtOnce(t *testing.T) {
	t.Parallel()
	large := usual
	large.builders, large.slots = 1000, 1
	play(t, 1, large, func(c *cluster) {
		o := c.occupy(3 * time.Second)
		c.leader().losePower()
		c.expect(o, succeeded)
		c.expectNoStepRanTwice()
	})
}
