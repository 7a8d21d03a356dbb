package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

const shortRetention = 7 * time.Second

func collecting() shape {
	s := usual
	s.retention, s.trustMarks = shortRetention, true
	return s
}

func TestCollectingStorms(t *testing.T) { runStorms(t, seedsOver(3), longStorm) }

func TestCollectingStormsOfWorkspaceSteps(t *testing.T) {
	runStorms(t, seedsOver(10), func(c *cluster) {
		c.workload.project = model.NewProject(c.Random, false)
		longStorm(c)
	})
}

// With these seeds, an audit waits for a slot until its inputs are collected.
func TestAuditDoesNotOutliveItsInputs(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{225, 241, 280} {
		if err := simulate(seed, transcript(), longStorm); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func (c *cluster) awaitEmptyCaches() {
	c.await("the caches to be empty", 2*shortRetention, func() bool {
		return !slices.ContainsFunc(c.caches, func(n *cacheNode) bool { return len(n.store.List(0, math.MaxInt).Refs) > 0 })
	})
}

func TestHitThatWasCollectedIsRerunAndCompared(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		generated, dice := c.workload.generators("first")[0], c.workload.around(c.workload.dice, source)
		c.expect(c.order(generated, false), succeeded)
		c.expect(c.order(dice, false), succeeded)
		entries := len(c.checker.trace)
		c.awaitEmptyCaches()
		c.expect(c.order(generated, false), succeeded)
		c.expect(c.order(dice, false), step.Nondeterministic)
		c.demand(c.checker.tally[tallyTentative] == 0, "a rerun was tentative, though all cache nodes answer")
		c.demand(len(c.checker.trace) == entries, "the trace went from %d entries to %d", entries, len(c.checker.trace))
	})
}

// The restarted node cannot say what it may have lost, so nothing can be proved missing.
func TestCollectedHitIsRerunBesideADeadAndARestartedCacheNode(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		generated := c.workload.generators("first")[0]
		c.expect(c.order(generated, false), succeeded)
		c.awaitEmptyCaches()
		c.caches[0].kill()
		c.caches[1].kill()
		c.caches[1].start()
		c.expect(c.order(generated, false), succeeded)
		c.demand(c.checker.tally[tallyTentative] > 0, "every miss was proved")
	})
}

func TestARerunThatDiffersIsFlaggedOnceTheWaitForProofIsOver(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		dice := c.workload.around(c.workload.dice, source)
		c.expect(c.order(dice, false), succeeded)
		c.awaitEmptyCaches()
		c.caches[0].kill()
		c.caches[1].kill()
		c.caches[1].start()
		c.expect(c.order(dice, false), step.Nondeterministic)
		c.demand(c.checker.tally[tallyTentative] == 1, "%d reruns were tentative", c.checker.tally[tallyTentative])
	})
}

func TestWhatIsHitInEveryRetentionTimeNeverRunsAgain(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		recipe := c.workload.around(c.workload.dice, source)
		for range 6 {
			c.expect(c.order(recipe, false), succeeded)
			c.wait(shortRetention - time.Second)
		}
		c.expectNoStepRanTwice()
	})
}

func TestBuildThatOutlastsTheRetentionTimeKeepsItsInputs(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		c.workload.shortest = 2 * shortRetention
		c.expect(c.order(c.workload.around(c.workload.dice, source), false), succeeded)
		c.expectNoStepRanTwice()
		c.awaitEmptyCaches()
	})
}

func TestUploadThatWaitsOutTheRetentionTimeIsRepeated(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		for _, s := range c.schedulers {
			c.users.Cut(s.Machine)
		}
		o := c.order(c.workload.around(c.workload.steady, source), false)
		c.wait(time.Second)
		c.awaitEmptyCaches()
		c.Heal()
		c.expect(o, succeeded)
	})
}

func TestLeaderWithoutTheSettingKeepsTheLastLeaders(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		c.wait(time.Second)
		c.shape.retention = 0
		c.leader().kill()
		c.restore()
		c.shape.retention = shortRetention
		c.expect(c.order(c.workload.around(c.workload.steady, source), false), succeeded)
		c.awaitEmptyCaches()
	})
}

func TestNothingAgesWithoutALeader(t *testing.T) {
	t.Parallel()
	play(t, 1, collecting(), func(c *cluster) {
		recipe := c.workload.around(c.workload.dice, source)
		c.expect(c.order(recipe, false), succeeded)
		for _, s := range c.schedulers {
			s.kill()
			s.Skew = 1000 * time.Hour
		}
		c.wait(3 * shortRetention)
		c.restore()
		c.wait(shortRetention / 2)
		c.expect(c.order(recipe, false), succeeded)
		c.expectNoStepRanTwice()
	})
}
