package trust

import (
	"slices"
	"sync"
	"time"
)

// A provenClock is a time that has passed for certain, whatever any node's wall clock says. It takes
// the latest such time that a verified certificate states, and runs on from there by the monotonic clock.
//
// Only a person's clock ever moves it ahead of that: nodes pass on what is proven, and never their wall
// clocks. So no node's clock can make a valid credential expire. Lagging only lets an expired one work longer.
type provenClock struct {
	mu     sync.Mutex
	passed time.Time
	at     time.Time // for its monotonic reading
}

func (c *provenClock) learn(passed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.at.IsZero() || passed.After(c.passed.Add(time.Since(c.at))) {
		c.passed, c.at = passed, time.Now()
	}
}

func (c *provenClock) now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passed.Add(time.Since(c.at))
}

// wallClock is replaced by tests.
var wallClock = func() time.Time { return time.Now().Round(0) }

// Dates are what a signer says about time.
type Dates struct {
	Issued time.Time // when the lifetime starts
	Passed time.Time // a time that is not ahead of the true one
}

// DatedAt returns the dates of a certificate that a person issues, by their own clock.
func DatedAt(issued time.Time) Dates { return Dates{issued, issued} }

// RenewalDates returns the dates under which this scheduler renews for a holder whose clock says asked.
func (c Credential) RenewalDates(holder Role, asked time.Time) Dates {
	proven, wall := c.proven(), wallClock()
	if holder.IsNode() {
		// Both clocks may be wrong. Too late a date locks nobody out, since it proves nothing.
		return Dates{Issued: later(proven, earlier(asked, wall)), Passed: proven}
	}
	// The middle one, so that neither the user nor the signer alone can date it ahead.
	return DatedAt(slices.SortedFunc(slices.Values([]time.Time{asked, wall, proven}), time.Time.Compare)[1])
}

// JoinDates returns the dates of a newcomer's credential, for which this scheduler's is the only clock.
func (c Credential) JoinDates() Dates {
	proven := c.proven()
	return Dates{Issued: later(proven, wallClock()), Passed: proven}
}

// MayGiveWayTo reports whether a holder whose clock says now should take a successor. An earlier date will do only
// in place of one that a signer's clock put ahead: it must agree with the holder's clock, and with what is proven.
func (c Credential) MayGiveWayTo(successor Credential, now time.Time) bool {
	const agreement = 5 * time.Minute
	issued := successor.Validity().Issued
	return !issued.Before(c.Validity().Issued) || issued.Sub(now).Abs() < agreement && c.proven().Sub(issued) < agreement
}

// IsDue reports whether the certificate in use should be renewed. A node need not wait for a clock that is behind.
func (c Credential) IsDue() bool {
	due := c.Validity().Due()
	return !wallClock().Before(due) || c.Identity().Role.IsNode() && !c.proven().Before(due)
}

func (c Credential) proven() time.Time {
	h, err := c.holder()
	if err != nil {
		return time.Time{}
	}
	return h.clock.now()
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
