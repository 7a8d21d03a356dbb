package dispatcher

import "time"

// A result takes credit from its report until this cell has applied its fact, and a step is leased only while there is
// some. So the results between a cell and the ledger, wherever they wait, are at most that credit and one a slot.
//
// Results enter the ledger in the order of their arrival. If steps ended faster than it records them, every build would
// wait behind the largest. So bulky builds stop long before the credit is spent, and wait for a lease instead, where
// shares are fair.
const (
	creditBytes = 32 << 20
	// A result takes its size, within these bounds. The upper one keeps a single step from stopping all others.
	leastCharge, mostCharge = 4 << 10, creditBytes / 4
	// Credit is short while more results are on their way than the ledger has lately applied in commitTarget.
	// That is dozens of commits, so the ledger never runs dry, and yet small beside the second that a build may lose.
	commitTarget = 200 * time.Millisecond
	// minPendingResults may always be on their way, so that an idle ledger is not taken for a slow one.
	minPendingResults = 256
)

type credit struct {
	pending, charged int // results on their way, and their bytes
	// short holds back bulky builds. It lasts until the next tick, or until half of what made it is applied, since each
	// end of it has them all asked again.
	short, returned bool // returned: it has ceased to be short since the last Flush

	since             time.Duration
	current, previous int // results applied in this period of commitTarget, and the one before
}

func (c *credit) isSpent() bool { return c.charged >= creditBytes }

// exceeds reports whether more is taken than one part in so many of what bulky builds may have.
func (c *credit) exceeds(parts int) bool {
	return parts*c.pending > max(minPendingResults, c.current, c.previous) || parts*c.charged > creditBytes/2
}

// take returns the charge for a result of a size.
func (c *credit) take(size int) (charge int) {
	charge = min(max(size, leastCharge), mostCharge)
	c.pending, c.charged = c.pending+1, c.charged+charge
	c.short = c.short || c.exceeds(1)
	return charge
}

func (c *credit) giveBack(charge int) {
	c.pending, c.charged, c.current = c.pending-1, c.charged-charge, c.current+1
	if c.short && !c.exceeds(2) {
		c.short, c.returned = false, true
	}
}

func (c *credit) tick(now time.Duration) {
	if now-c.since >= commitTarget {
		c.since, c.current, c.previous = now, 0, c.current
	}
	c.short = c.exceeds(1)
}
