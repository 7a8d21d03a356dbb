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

// arrived is a measure of the bytes that the present connection has brought. Behind a lost packet, a busy connection
// brings none in order for seconds. So those that came ahead of their turn count at once, and again in their turn.
func (n *node) arrived() int64 {
	const packetBytes = 1400
	bytes, early := n.connection.Received()
	return bytes + early*packetBytes
}

// Received is a measure of the bytes that the present connection to each node has brought, by the node's name.
func (c *Client) Received() map[string]int64 {
	bytes := map[string]int64{}
	for _, n := range c.latest.Load().all.nodes {
		bytes[n.name] = n.arrived()
	}
	return bytes
}
