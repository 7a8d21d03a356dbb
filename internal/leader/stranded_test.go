package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
)

// newCrowdOfChecks returns a crowd in which the youngest builds are checks.
func newCrowdOfChecks(t *testing.T, checks int) *crowd {
	c := &crowd{term: newTerm(t, statetest.New(t))}
	c.pulses, c.first = true, c.connect("first")
	for i := range manyBuilds {
		accepted := acceptance(fmt.Sprint(i))
		accepted.Request.Check = i >= manyBuilds-checks
		c.Submit(accepted, admission.Terms{}, func(leader.Submitted) {})
		c.settle()
		c.builds = append(c.builds, c.Active(accepted.GetId()))
		c.first.tell(c.builds[i], shard.Update{Status: atRest})
	}
	c.second = c.connect("second")
	return c
}

// newCrowdThatHasMoved returns a crowd whose builds have each left a follower before.
// The second follower has given up on the youngest.
func newCrowdThatHasMoved(t *testing.T) *crowd {
	c, stalled := newCrowd(t), shard.Status{Stalled: true, Activity: shard.AwaitingLedger}
	for _, b := range c.builds {
		c.first.tell(b, shard.Update{Status: stalled})
		c.second.tell(b, shard.Update{Status: atRest})
	}
	for i, b := range c.builds {
		c.second.tell(b, shard.Update{Status: stalled, GaveUp: i == manyBuilds-1})
		c.first.tell(b, shard.Update{Status: atRest})
		c.expectAt(b, "first")
	}
	return c
}

// crawl lets time pass in which the first follower applies only one fact in a second.
func (c *crowd) crawl(seconds int) {
	for range seconds {
		c.run(time.Second, func() { c.first.lag++ })
		c.first.lag--
	}
}

func TestEveryKindOfBuildLeavesACrawlingEvaluatorOnceAnotherHasRoom(t *testing.T) {
	for kind, c := range map[string]*crowd{"checks": newCrowdOfChecks(t, manyBuilds), "moved builds": newCrowdThatHasMoved(t)} {
		c.second.fullness = 0.9
		if c.crawl(30); c.countAt("first") != manyBuilds {
			t.Errorf("%d %s have moved to one without room", c.countAt("second"), kind)
		}
		c.second.fullness = 0
		if c.crawl(8); c.countAt("second") != manyBuilds {
			t.Errorf("only %d %s have moved, though there is room", c.countAt("second"), kind)
		}
	}
}

func TestChecksAreTheLastToLeaveACrawlingEvaluator(t *testing.T) {
	c := newCrowdOfChecks(t, manyBuilds/2)
	if c.crawl(3); c.countAt("second") == 0 {
		t.Fatal("no build has moved")
	}
	for _, b := range c.builds[manyBuilds/2:] {
		c.expectAt(b, "first")
	}
}
