package load

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Sleeper is a build that others can wake.
type Sleeper interface {
	// Wake ends the present or the next Pause. Any goroutine may call it, and it never blocks.
	Wake()
	Pause(ctx context.Context) error
}

// Claims let one build do a piece of work while others that need it wait. The zero value is ready.
// Nobody may wait while holding a claim.
type Claims struct {
	mu     sync.Mutex
	claims map[content.Digest][]*Ticket
}

// A Ticket waits for the claims of others.
type Ticket struct {
	sleeper Sleeper
	left    atomic.Int64
}

// NewTicket returns one that waits for nothing yet.
func NewTicket(sleeper Sleeper) *Ticket { return &Ticket{sleeper: sleeper} }

// Claim returns true if the work is the caller's, who must then Release it. Otherwise it adds the claim to ticket.
func (c *Claims) Claim(key content.Digest, ticket *Ticket) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claims == nil {
		c.claims = map[content.Digest][]*Ticket{}
	}
	tickets, taken := c.claims[key]
	if taken {
		ticket.left.Add(1)
		tickets = append(tickets, ticket)
	}
	c.claims[key] = tickets
	return !taken
}

// Release ends a claim, whether or not the work was done.
func (c *Claims) Release(key content.Digest) {
	c.mu.Lock()
	tickets := c.claims[key]
	delete(c.claims, key)
	c.mu.Unlock()
	for _, ticket := range tickets {
		if ticket.left.Add(-1) == 0 {
			ticket.sleeper.Wake()
		}
	}
}

// Wait returns once all the ticket's claims have ended.
func (t *Ticket) Wait(ctx context.Context) error {
	for t.left.Load() > 0 {
		if err := t.sleeper.Pause(ctx); err != nil {
			return err
		}
	}
	return nil
}
