package cell

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/message"
)

// This file tells owners, once in each tick, what has changed in their builds.

// An activity is what the owners of a build have heard of it.
type activity struct {
	running, storing int
	listed           bool // among Cell.owned
	followed         bool // some owner has asked for its starts
	repeat           bool // a new owner has heard nothing yet
}

func (c *Cell) noteOwner(b *build) {
	if b.activity.repeat = true; !b.activity.listed && b.record != nil {
		b.activity.listed, c.owned = true, append(c.owned, b)
	}
}

func (c *Cell) follow(o *Owner, id string) {
	if b := c.builds.byID[id]; b != nil && b.record != nil {
		c.join(b, o)
		b.activity.followed = true
		c.dispatcher.Follow(id)
	}
}

// tellActivity comes after the dispatcher's Flush, so that the counts agree with the deliveries that they go with.
func (c *Cell) tellActivity() {
	storing := c.dispatcher.CountStoring()
	c.owned = slices.DeleteFunc(c.owned, func(b *build) bool { return b.dropped })
	for _, b := range c.owned {
		told := &b.activity
		now := message.Activity{Build: b.id, Running: c.dispatcher.Running(b.id), Storing: storing[b.id]}
		if told.followed {
			now.Starts = c.dispatcher.TakeStarts(b.id)
		}
		if now.Running == told.running && now.Storing == told.storing && len(now.Starts) == 0 && !told.repeat {
			continue
		}
		told.running, told.storing, told.repeat = now.Running, now.Storing, false
		for _, o := range b.owners {
			o.outbox().Activities = append(o.outbox().Activities, now)
		}
	}
}
