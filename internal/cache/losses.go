package cache

import (
	"slices"
	"time"
)

// cloggedRoundTrip is far beyond what a busy machine's kernel takes to acknowledge.
const cloggedRoundTrip = 200 * time.Millisecond

// HasBadLink reports whether the kernel's packets to some node are lost again and again, or queue for long. No load on either machine explains that.
func (c *Client) HasBadLink() bool {
	v := c.latest.Load()
	return v != nil && slices.ContainsFunc(v.serving.nodes, func(n *node) bool {
		return n.connection.LosesPackets() || n.connection.RoundTrip() >= cloggedRoundTrip
	})
}
