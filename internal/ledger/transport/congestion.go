package transport

import "time"

const (
	// A round trip that exceeds a connection's least by queueing has waited in a full link. Less can be a delayed acknowledgement.
	queueing = 50 * time.Millisecond
	// Packing empties the queue, so it goes on for a while after the last sign of one.
	congestedFor = 5 * time.Second
	// A packet's headers are longer than a packed result, or heartbeat, so messages wait for company: half as long
	// as they would in the link's queue, within these bounds. The longest is half of the silence that a peer bears.
	longestHold, shortestHold = 300 * time.Millisecond, time.Millisecond
	// A link with a round trip above longestLink is taken for full, even if it has never been seen empty.
	longestLink = 400 * time.Millisecond
	// sampleInterval keeps a fast link from paying a system call for each message.
	sampleInterval = 50 * time.Millisecond
)

// A congestion tells a link that is full from one that is only long. Its zero value is ready.
type congestion struct {
	least, latest  time.Duration // round trips
	sampled, until time.Time     // when latest was read, and until when the link counts as full
}

// hold returns how long messages should gather before they are packed, or 0 if they should go as they are.
func (c *congestion) hold(now time.Time, roundTrip func() time.Duration) time.Duration {
	if now.Sub(c.sampled) >= sampleInterval {
		if c.sampled, c.latest = now, roundTrip(); c.least == 0 || 0 < c.latest && c.latest < c.least {
			c.least = min(c.latest, longestLink)
		}
		if c.latest-c.least >= queueing {
			c.until = now.Add(congestedFor)
		}
	}
	if !now.Before(c.until) {
		return 0
	}
	return min(max((c.latest-c.least)/2, shortestHold), longestHold)
}
