package cache

import "slices"

// LosesPackets reports whether the kernel sends the same packet to some node again and again in vain. No load on either machine explains that.
func (c *Client) LosesPackets() bool {
	v := c.latest.Load()
	return v != nil && slices.ContainsFunc(v.serving.nodes, func(n *node) bool { return n.connection.LosesPackets() })
}
