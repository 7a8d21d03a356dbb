package cache

import (
	"time"

	"github.com/quarrylabs/quarry/internal/rpc"
)

// Any node can stall for some tens of milliseconds, and an urgent call cannot wait to find out which. So it asks a
// spare owner from the start. For a write that is the third, which would get its copy anyway. See
// journal/urgent-transfers.md.
const (
	// So many bytes of an upload go to three owners: of a step's outputs, and of sources, whose link may be a home's.
	spareOutputBytes, spareSourceBytes = 16 << 20, 1 << 20
	// spareReadBytes bounds a read that begins at two. A larger one turns to the second if the first is not quick to
	// begin.
	spareReadBytes = 256 << 10
)

// askSpare leaves out the nodes that are far or at work for this client, since a spare request would then delay others.
func (r *round[T]) askSpare() {
	if bytes := r.readBytes(); rpc.IsNarrow() || bytes > spareReadBytes || !r.client.mayAskTwice(bytes) {
		return
	}
	idle := map[int]bool{}
	r.state.AskSpare(func(node int) bool {
		if _, known := idle[node]; !known {
			n := r.nodes[node]
			idle[node] = !n.suspect.Load() && n.paces[r.goal].isIdle() && n.connection.RoundTrip() < r.client.far
		}
		return idle[node]
	})
}

// hasNotBegun reports whether an urgent read has brought nothing by a tick, though its link is quick.
func (r *round[T]) hasNotBegun(f *flight, now time.Time) bool {
	return r.urgent && f.odometers != nil && f.odometers[0].read(now) < leastBytes && r.state.Overdue() == 0 &&
		now.Sub(f.start) >= max(minTick/2, 2*f.node.connection.RoundTrip())
}
