package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
)

// On full links every node looks slow, and each read that is repeated elsewhere makes them fuller. No judgement of
// a node rules that out, so a client has a budget for the bytes that it gets twice. See journal/fetching-twice.md.
const (
	// A client may waste firstSpare, one byte for each sparePer that it has read, and spareRate bytes a second.
	firstSpare, mostSpare = chunk.Bytes / 2, 16 * chunk.Bytes
	sparePer, spareRate   = 16, 16 << 10
	// A read of at most freeBytes costs about as much as the packets that ask for it.
	freeBytes = 32 << 10
	// A node wastes nothing while it is mute: silent for muteTime, and for muteRoundTrips of its own.
	muteTime, muteRoundTrips = 500 * time.Millisecond, 16
)

// spares is that budget. Its zero value has firstSpare.
type spares struct {
	mu      sync.Mutex
	balance int64 // beyond firstSpare
	counted time.Time
}

// take spends bytes, if more than kept are left. So the last read may overdraw the budget.
func (s *spares) take(now time.Time, bytes, kept int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.balance < 0 {
		s.balance = min(s.balance+int64(now.Sub(s.counted).Seconds()*spareRate), 0)
	}
	if s.counted = now; firstSpare+s.balance <= kept {
		return false
	}
	s.balance -= bytes
	return true
}

func (s *spares) give(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.balance = min(s.balance+bytes, mostSpare)
}

// readBytes returns the bytes that a flight brings in.
func (f *flight) readBytes() int64 {
	if f.goal != quorum.Find {
		return 0
	}
	return f.weight - baseWeight
}

// An odometer counts what a node's connection has brought since a read began.
type odometer struct {
	node        *node
	start, last int64
	moved       time.Time // when it was last seen to have brought more than pulses
}

func newOdometer(n *node, now time.Time) *odometer {
	return &odometer{node: n, start: n.arrived(), moved: now}
}

func (o *odometer) read(now time.Time) int64 {
	bytes := max(o.node.arrived()-o.start, 0)
	if bytes-o.last >= leastBytes {
		o.moved = now
	}
	o.last = bytes
	return bytes
}

// mayStandIn reports whether another node may be asked beside an overdue one. Little can be wasted of a node that sends
// nothing, or far less than another owner does meanwhile. Otherwise all of a read's bytes are set aside.
func (c *Client) mayStandIn(f *flight, now time.Time) bool {
	if f.doubled || f.readBytes() <= freeBytes {
		return true
	}
	own := f.odometers[0].read(now)
	outruns := func(rival *odometer) bool { return rival.read(now) > max(slowFactor*own, f.readBytes()/2) }
	mute := now.Sub(f.odometers[0].moved) >= max(muteTime, muteRoundTrips*f.node.connection.RoundTrip())
	if mute || slices.ContainsFunc(f.odometers[1:], outruns) {
		return true
	}
	f.doubled = c.spares.take(now, f.readBytes(), 0)
	return f.doubled
}

// settle gives back what a read that got a stand-in has not wasted, since it never came. Call it as the round ends.
func (c *Client) settle(f *flight) {
	if f.doubled {
		c.spares.give(max(f.readBytes()-f.odometers[0].read(time.Now())/int64(f.pace.sharers()), 0))
	}
}

// mayAskTwice reports whether a read of so many bytes may begin at two nodes. It leaves the budget enough for
// stand-ins.
func (c *Client) mayAskTwice(bytes int64) bool {
	return bytes <= freeBytes || c.spares.take(time.Now(), bytes, firstSpare+bytes)
}
