package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/test/model"
)

var roomy = shape{
	schedulers: 3, caches: 3, builders: 2, slots: 8, logBytes: 1 << 30, memoBytes: ampleMemo, batchBlobs: 64,
}

// inFlight returns builds that each have a step running, and another to come.
func (c *cluster) inFlight(builds int, stepsTake time.Duration) (orders []*order) {
	c.workload.shortest = stepsTake
	for i := range builds {
		orders = append(orders, c.order(c.workload.around(c.workload.steady, model.Reference{Local: model.File(fmt.Sprint(i))}), false))
		c.await("a step", time.Minute, func() bool { return len(c.checker.starts) > i })
	}
	return orders
}

func (c *cluster) evaluatedBy(s *scheduler) (builds int) {
	for _, b := range c.leader().life.term.builds {
		if b.Evaluator() == s.Name {
			builds++
		}
	}
	return builds
}

func (c *cluster) followers() (followers []*scheduler) {
	for _, s := range c.schedulers {
		if s != c.leader() {
			followers = append(followers, s)
		}
	}
	return followers
}

func (c *cluster) expectAll(orders []*order) {
	for _, o := range orders {
		c.expect(o, succeeded)
	}
	c.expectNoStepRanTwice()
}

func TestShardMovesFromAFollowerInTrouble(t *testing.T) {
	for name, trouble := range map[string]struct {
		strike func(*cluster, *scheduler)
		within time.Duration
	}{
		"dead":   {func(_ *cluster, s *scheduler) { s.losePower() }, 1500 * time.Millisecond},
		"paused": {func(_ *cluster, s *scheduler) { s.Process.Pause() }, 1500 * time.Millisecond},
		"lagging": {func(c *cluster, s *scheduler) {
			s.setDisk(full)
			c.order(c.workload.around(c.workload.steady, source), false) // something to lag behind
		}, 2 * time.Second},
		"cut from the cache": {func(c *cluster, s *scheduler) {
			for _, cache := range c.caches {
				s.Cut(cache.Machine)
			}
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, roomy, func(c *cluster) {
				orders, victim := c.inFlight(8, 20*time.Second), c.followers()[0]
				c.demand(c.evaluatedBy(victim) == 3, "%s has %d of 8 builds", victim.Name, c.evaluatedBy(victim))
				trouble.strike(c, victim)
				c.await("its builds to move", trouble.within, func() bool { return c.evaluatedBy(victim) == 0 })
				c.expectAll(orders)
			})
		})
	}
}

func TestFailoverRepeatsLittleMoreThanTheLeadersShard(t *testing.T) {
	play(t, 1, roomy, func(c *cluster) {
		orders := c.inFlight(16, 20*time.Second)
		c.leader().losePower()
		c.expectAll(orders)
		// The leader had two. The new one may start on a few more before it hears who holds them.
		repeated := c.checker.tally[tallyEvaluations] - len(orders)
		c.demand(repeated >= 2 && repeated <= 4, "%d evaluations were repeated", repeated)
	})
}

func TestBuildsThatDoNotFitInMemoryTogetherAllEnd(t *testing.T) {
	tight := roomy
	tight.buildsBytes = 1
	// Builds end in every run, but only about one in three evicts any.
	for seed, evicted := uint64(1), false; !evicted; seed++ {
		play(t, seed, tight, func(c *cluster) {
			orders := c.inFlight(12, 20*time.Second)
			c.expectAll(orders)
			evicted = c.checker.tally[tallyEvaluations] > len(orders)
			c.demand(evicted || seed < 30, "no build was evicted")
		})
	}
}

// The outcome of a rerun is told only to the evaluation that wanted it.
func TestChecksThatDoNotFitInMemoryTogetherAllEnd(t *testing.T) {
	tight := roomy
	tight.buildsBytes = 1
	play(t, 1, tight, func(c *cluster) {
		var checks []*order
		first := c.inFlight(12, 2*time.Second)
		c.expectAll(first)
		for _, o := range first {
			checks = append(checks, c.order(o.recipe, true))
		}
		for _, o := range checks {
			c.expect(o, succeeded)
		}
	})
}

// The evaluators of the builds are cut from the cache for longer than an adopted step waits to be wanted.
func TestNoStepIsStoppedBeforeItsBuildIsHeard(t *testing.T) {
	play(t, 1, roomy, func(c *cluster) {
		orders := c.inFlight(4, 40*time.Second)
		for _, s := range c.schedulers {
			s.kill()
		}
		c.restore()
		for _, s := range c.schedulers {
			s.kill()
			for _, cache := range c.caches {
				s.Cut(cache.Machine)
			}
			s.start()
		}
		c.wait(25 * time.Second)
		c.Heal()
		c.expectAll(orders)
	})
}

func TestFollowerReliesOnAReceiptThatItCannotKnowIsStale(t *testing.T) {
	play(t, 1, roomy, func(c *cluster) {
		c.inFlight(2, 20*time.Second) // the leader's shard
		merge := &model.Step{Inputs: []model.Input{{Path: "in", Reference: source}}}
		o := c.order((&model.Recipe{
			Steps: map[string]*model.Step{"merge": merge}, Outputs: map[string]model.Reference{"out": {Step: "merge", Output: recipe.MergedOutput}},
		}).Seal(1), false)
		c.await("the evaluation", time.Minute, func() bool { return c.checker.tally[tallyEvaluations] == 3 })
		leader, follower := c.leader(), c.followers()[0]
		if c.evaluatedBy(follower) == 0 {
			follower = c.followers()[1]
		}
		// Its result is held up on the way, while the nodes that gave it receipts restart.
		follower.Cut(leader.Machine)
		c.wait(50 * time.Millisecond)
		for _, cache := range c.caches {
			cache.kill()
			cache.start()
		}
		c.wait(500 * time.Millisecond)
		c.Heal()
		c.expect(o, succeeded)
		c.demand(c.checker.tally[tallyResets] > 0, "the leader took a result that rested on stale receipts")
	})
}
