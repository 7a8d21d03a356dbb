package trust

import (
	"slices"
	"sync"
	"time"
)

// A provenClock is a time that has passed, whatever any node's wall clock says. It takes the latest such time that
// a verified certificate states, and runs on from there by the monotonic clock. A process has one for each part of
// a Proof. Lagging only lets an expired credential work longer.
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

// A Proof is what a process knows of the time without its wall clock.
type Proof struct {
	// Passed takes a person's clock for right, and so catches up after a stop.
	Passed time.Time `json:"passed"`
	// Counted is the day of the founding, plus the time for which nodes have run since. No wall clock moves it.
	Counted time.Time `json:"counted"`
}

// Proof returns what the process knows by now.
func (c Credential) Proof() Proof {
	h, err := c.holder()
	if err != nil {
		return Proof{}
	}
	return Proof{Passed: h.passed.now(), Counted: h.counted.now()}
}

// Recall takes what an earlier process knew.
func (c Credential) Recall(proof Proof) {
	if h, err := c.holder(); err == nil {
		h.learn(proof)
	}
}

func (h *holder) learn(proof Proof) {
	h.passed.learn(proof.Passed)
	h.counted.learn(proof.Counted)
}

// Dates are what a signer says about time.
type Dates struct {
	Issued  time.Time // when the lifetime starts
	Passed  time.Time // as in Proof
	Counted time.Time // likewise, or zero unless a scheduler signs
}

// DatedAt returns the dates of a certificate that a person issues, by their own clock.
func DatedAt(issued time.Time) Dates { return Dates{Issued: issued, Passed: issued} }

// RenewalDates returns the dates under which this scheduler renews for a holder whose clock says asked.
func (c Credential) RenewalDates(holder Role, asked time.Time) Dates {
	proof, wall := c.Proof(), wallClock()
	if holder.IsNode() {
		return c.DatesAt(earlier(asked, wall))
	}
	// The middle one, so that neither the user nor the signer alone can date it ahead.
	middle := slices.SortedFunc(slices.Values([]time.Time{asked, wall, proof.Passed}), time.Time.Compare)[1]
	return Dates{Issued: middle, Passed: middle, Counted: proof.Counted}
}

// DatesAt returns the dates under which this scheduler signs when nodes' clocks say now.
// Those may be wrong. Too late a date locks nobody out, since it proves nothing.
func (c Credential) DatesAt(now time.Time) Dates {
	proof := c.Proof()
	return Dates{Issued: later(proof.Passed, now), Passed: proof.Passed, Counted: proof.Counted}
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

func (c Credential) proven() time.Time { return c.Proof().Passed }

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
