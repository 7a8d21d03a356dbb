package sim

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBuildsLeaveAnOwnerThatIsCutFromACell(t *testing.T) {
	t.Parallel()
	play(t, 1, roomy, func(c *cluster) {
		orders, host, evaluator := c.apart()
		evaluator.Cut(host.Machine)
		host.Cut(evaluator.Machine)
		c.expectAll(orders)
	})
}

func TestBuildsLeaveADeadFollowerOfABusyLeader(t *testing.T) {
	t.Parallel()
	play(t, 1, roomy, func(c *cluster) {
		orders, victim, term := c.inFlight(8, 20*time.Second), c.followers()[0], c.leader().life.term
		term.Every(time.Second/(2*busyFacts), func() bool {
			term.Propose(&wire.Fact{})
			return c.evaluatedBy(victim) > 0
		})
		c.wait(2 * time.Second)
		own := c.evaluatedBy(c.leader())
		victim.losePower()
		c.await("its builds to move", 1500*time.Millisecond, func() bool { return c.evaluatedBy(victim) == 0 })
		c.demand(c.evaluatedBy(c.leader()) == own, "the busy leader has taken builds")
		c.expectAll(orders)
	})
}
