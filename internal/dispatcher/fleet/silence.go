package fleet

import "time"

// A builder speaks four times a second. Silence may mean that it is frozen, or only
// that it, the leader or the network is overloaded. Taking its steps away for
// the latter would run them twice, so at first it only gets work last.
const (
	// lateAfter is the silence after which a builder gets work only when the others are full.
	lateAfter = 600 * time.Millisecond
	// quietAfter is the silence after which it shows as down.
	quietAfter = time.Second
	// silentAfter is the silence after which its steps go to others.
	silentAfter = 4 * time.Second
	// reconnectWithin is how long its steps wait for a builder whose stream broke.
	reconnectWithin = 500 * time.Millisecond
)

// findLate marks the connected builders that have missed two heartbeats.
func (f *Fleet[B, P]) findLate() {
	for _, b := range f.roster {
		if b.connection != 0 && f.now-b.heard >= lateAfter {
			b.late = true
			b.rerank()
		}
	}
}

// isGone reports whether b's steps should go to others.
func (f *Fleet[B, P]) isGone(b *Builder[B, P]) bool {
	silence := f.now - b.heard
	return silence >= silentAfter || b.connection == 0 && silence >= reconnectWithin
}

func (f *Fleet[B, P]) check(b *Builder[B, P], everySecond bool) {
	if b.Resting() && f.now >= b.health.restsUntil {
		b.health.resting = false
		b.rerank()
	}
	switch {
	case b.expected || !b.seen.GetUp():
	case f.isGone(b):
		f.hangUp(b)
		f.employer.Lost(b)
		f.publish(b, false)
	case b.connection != 0 && everySecond:
		f.Outbox(b) // a heartbeat
		b.rerank()  // placement changes what is promised of it
		f.employer.Inspect(b)
		f.publish(b, true)
	}
}
