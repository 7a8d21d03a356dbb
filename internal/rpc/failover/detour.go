package failover

import (
	"context"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// Silence is counted in reviews, so that a caller which was paused or starved blames nobody.
const (
	reviewInterval = 100 * time.Millisecond
	// A leader repeats its standing twice a second, and is out of reach after silentReviews.
	silentReviews = 12
	// If its own link is narrow, a detour only adds to that, so it has narrowReviews.
	narrowReviews = 60
	// connectReviews is how long a new connection to it has before another way is tried.
	connectReviews = 4
	// A detour closes as soon as the direct way answers again. If that last happened
	// within flapReviews, it stays until the direct way has answered for steadyReviews.
	steadyReviews = 50
	flapReviews   = 600
)

// answers reports whether the scheduler has lately claimed the lead by this way.
func (c *contact) answers() bool {
	return c.standing.GetLeading() && (c.silent < silentReviews || c.standing.GetNarrow() && c.silent < narrowReviews)
}

// names reports whether a scheduler says that it follows the other.
func (c *contact) names(other *contact) bool {
	return c.name != other.name && c.standing.GetLeader() == other.name
}

// Named reports whether any scheduler says that it follows a leader.
func (l *Link) Named() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.contacts, func(c *contact) bool { return c.standing.GetLeader() != "" })
}

func (l *Link) keepReviewing(ctx context.Context) {
	for {
		select {
		case <-beat.After(reviewInterval):
			l.review()
		case <-ctx.Done():
			return
		}
	}
}

// review opens a detour to a leader that others follow and this caller does not hear, and closes those not needed.
func (l *Link) review() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	for _, c := range l.ways() {
		c.gauge()
		c.speak()
		c.silent, c.doubted = c.silent+1, max(c.doubted-1, 0)
		if c.answers() {
			c.steady++
		} else {
			c.steady = 0
		}
	}
	l.detours = slices.DeleteFunc(l.detours, func(d *contact) bool {
		if d.flows() {
			return false
		}
		recovered := d.direct.steady >= steadyReviews || d.direct.answers() && !d.wary
		if recovered {
			d.direct.doubted = flapReviews
		} else if d.answers() || d.relay.names(d.direct) && !rpc.IsCrowded(d.direct.err) {
			return false
		}
		d.drop()
		return true
	})
	for _, c := range l.contacts {
		l.seek(c)
	}
	if l.crown() {
		l.publish()
	}
}

// seek tries one more follower as a relay, each time that c has gone unheard for long enough.
func (l *Link) seek(c *contact) {
	relay := slices.IndexFunc(l.contacts, func(r *contact) bool {
		return r.names(c) && !slices.ContainsFunc(l.detours, func(d *contact) bool { return d.direct == c && d.relay == r })
	})
	if relay < 0 || rpc.IsCrowded(c.err) ||
		slices.ContainsFunc(l.ways(), func(way *contact) bool { return way.name == c.name && way.answers() }) {
		c.sought = 0
		return
	}
	c.sought++
	wait := connectReviews
	switch {
	case c.standing.GetLeading():
		wait = 1 // it has been silent for long enough
	case l.contacts[relay].standing.GetNarrow():
		wait = narrowReviews
	case c.standing != nil:
		wait = silentReviews // it may still be taking over
	}
	if c.sought < wait || (c.sought-wait)%connectReviews != 0 {
		return
	}
	conn, err := rpc.DialThrough(l.credential, c.name, l.contacts[relay].path)
	if err != nil {
		l.view.lastErr = err
		return
	}
	l.detours = append(l.detours, l.open(&contact{name: c.name, conn: conn, direct: c, relay: l.contacts[relay], wary: c.doubted > 0}))
}

// ways returns the direct contacts, and then the detours.
func (l *Link) ways() []*contact { return slices.Concat(l.contacts, l.detours) }
