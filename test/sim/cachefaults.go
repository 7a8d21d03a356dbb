package sim

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// silenceHolder keeps new blobs to two cache nodes. Then one of those loses its disk, and the other
// falls silent. Builders restart, so that they have to fetch what they made.
func (n *nemesis) silenceHolder() {
	pair := n.Random.Perm(len(n.caches))[:2]
	n.Notef("only %s and %s take new blobs", n.caches[pair[0]].Name, n.caches[pair[1]].Name)
	others := slices.DeleteFunc(slices.Clone(n.caches), func(c *cacheNode) bool { return slices.Contains(pair, c.index) })
	for _, other := range others {
		other.setDisk(full)
	}
	n.later(n.Within(time.Second), func() {
		wiped, holder := n.caches[pair[0]], n.caches[pair[1]]
		if lost := n.expendableCache(); !lost.lost || lost == wiped {
			n.checker.tally["holders silenced"]++
			wiped.loseDisk(n.Chance(2))
			wiped.start()
		}
		n.Notef("%s falls silent", holder.Name)
		begin, end := holder.Process.Pause, holder.Process.Resume
		if n.Chance(2) {
			begin, end = holder.Isolate, holder.Rejoin
		}
		begin()
		n.later(n.Within(10*time.Second), end)
		for _, other := range others {
			other.setDisk(healthy)
		}
		b := kernel.Pick(n.Kernel, n.builders)
		b.kill()
		n.soon(b.start)
	})
}

// cacheInDoubt reports whether one cache node is down while another cannot say what it may have lost.
// Both count as lost, and no reader can learn that a blob is missing.
func (c *cluster) cacheInDoubt() bool {
	down := func(n *cacheNode) bool { return n.listed() && !n.up() }
	unsure := func(n *cacheNode) bool { return n.listed() && n.up() && !n.life.intact() }
	return slices.ContainsFunc(c.caches, down) && slices.ContainsFunc(c.caches, unsure)
}
