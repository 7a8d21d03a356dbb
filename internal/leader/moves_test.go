package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/wire"
)

const manyBuilds = 300

// A crowd is many builds at rest on one follower, whose process speaks, and a second follower with none.
type crowd struct {
	*term
	first, second *peer
	builds        []*leader.Build
}

var atRest = shard.Status{Rested: true, Activity: shard.Resting}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{term: newTerm(t, statetest.New(t))}
	c.pulses, c.first = true, c.connect("first")
	for i := range manyBuilds {
		c.builds = append(c.builds, c.submit(fmt.Sprint(i)))
		c.first.tell(c.builds[i], shard.Update{Status: atRest})
	}
	c.second = c.connect("second")
	return c
}

func (c *crowd) countAt(evaluator string) (count int) {
	for _, b := range c.builds {
		if b.Evaluator() == evaluator {
			count++
		}
	}
	return count
}

// run lets time pass. The second follower brings its builds to rest at once, and each call comes before a tick.
func (c *crowd) run(duration time.Duration, each func()) {
	for range duration / leader.TickInterval {
		c.Propose(&wire.Fact{})
		c.settle()
		each()
		c.wait(leader.TickInterval)
		for _, b := range c.builds {
			if b.Evaluator() == "second" && !b.Status.Rested {
				c.second.tell(b, shard.Update{Status: atRest})
			}
		}
	}
}

func TestASlowEvaluatorKeepsItsBuildsWhileNoOtherHasRoom(t *testing.T) {
	c, ticks := newCrowd(t), 0
	c.second.fullness = 0.9
	c.run(time.Minute, func() {
		if ticks++; ticks%50 != 0 { // it gets on by one fact in 5 s
			c.first.lag++
		}
		c.pulses = ticks%50 > 1 // and its pulses pause now and then
	})
	if kept := c.countAt("first"); kept != manyBuilds || c.first.hungUp {
		t.Errorf("it has %d builds, and hung up is %v", kept, c.first.hungUp)
	}
}

func TestALivingEvaluatorsBuildsLeaveOnlyAsFarAsAnotherHasRoom(t *testing.T) {
	const room = 50
	c := newCrowd(t)
	c.first.cut = true
	c.run(10*time.Second, func() { c.second.fullness = float64(c.countAt("second")) / (2 * room) })
	if moved := c.countAt("second"); moved < room || moved > room+processors || c.first.hungUp {
		t.Fatalf("%d builds have moved to room for %d, and hung up is %v", moved, room, c.first.hungUp)
	}
	c.second.fullness = 0
	if c.run(8*time.Second, func() {}); c.countAt("second") != manyBuilds {
		t.Errorf("only %d builds have moved, though there is room", c.countAt("second"))
	}
}

func TestAllBuildsLeaveAnEvaluatorThatIsDeadOrGetsNowhereThoughNoOtherHasRoom(t *testing.T) {
	for pulses, limit := range map[bool]time.Duration{false: time.Second, true: 21 * time.Second} {
		c := newCrowd(t)
		c.second.fullness, c.pulses, c.peers = 2, pulses, []*peer{c.second}
		if c.run(limit, func() {}); !c.first.hungUp {
			t.Fatalf("with pulses %v, it has not been dismissed after %v", pulses, limit)
		}
		if c.run(3*time.Second, func() {}); c.countAt("second") != manyBuilds {
			t.Errorf("with pulses %v, only %d builds have moved", pulses, c.countAt("second"))
		}
	}
}

func TestTheBuildsOfADeadEvaluatorGoToOneWithRoom(t *testing.T) {
	c := newCrowd(t)
	full := c.connect("full")
	full.fullness = 1.5
	c.wait(leader.TickInterval)
	c.DisconnectEvaluator(c.first.evaluator, c.first)
	if c.run(3*time.Second, func() {}); c.countAt("second") != manyBuilds {
		t.Errorf("the one with room has %d builds, and the full one %d", c.countAt("second"), c.countAt("full"))
	}
}
