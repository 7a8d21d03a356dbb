package cell

// This file tells owners, once in each tick, what has changed in their builds.

func (c *Cell) follow(o *Owner, id string) {
	if b := c.builds.byID[id]; b != nil && b.record != nil {
		c.join(b, o)
		c.dispatcher.Follow(id)
	}
}

// tellActivity comes after the dispatcher's Flush, so that the counts agree with the deliveries that they go with.
func (c *Cell) tellActivity() {
	for _, activity := range c.dispatcher.Activities() {
		if b := c.builds.byID[activity.Build]; b != nil {
			for _, o := range b.owners {
				o.outbox().Activities = append(o.outbox().Activities, activity)
			}
		}
	}
}
