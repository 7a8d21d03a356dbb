package succession

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A scheduler's own link is full if the round trip to most cache nodes is above fullLink, and that to every other
	// scheduler above half of it. It is narrow if it is full with under narrowRate bytes a second.
	fullLink   = 400 * time.Millisecond
	narrowRate = 32 << 10
	// Once a scheduler sends less, its link looks sound. So it counts as narrow for a while longer, and for twice as
	// long each time that it then fills again within relapseWithin.
	shortestHold, longestHold = 10 * time.Second, 40 * time.Second
	relapseWithin             = 20 * time.Second
	// That while begins only once even the fewer packets queue for under stillQueued.
	stillQueued = 100 * time.Millisecond
	// A link that is only long is not full. Its least round trip rises by leastDrift a tick, since routes change.
	leastDrift = 100 * time.Microsecond
)

// A Gauge finds out whether heartbeats fill a scheduler's link. Its zero value is ready.
type Gauge struct {
	older, newer Sample        // a second apart
	hold, until  time.Duration // for how long the link last counted as narrow, and until when
	least        time.Duration // that the round trip to most cache nodes has lately been
}

// Narrow takes the round trips to the cache nodes that are connected, and to the other schedulers that are heard.
func (g *Gauge) Narrow(traffic Sample, caches, peers []time.Duration) bool {
	now := traffic.At
	if now-g.newer.At >= time.Second {
		g.older, g.newer = g.newer, traffic
	}
	if len(caches) == 0 {
		return now < g.until
	}
	most := slices.Sorted(slices.Values(caches))[(len(caches)-1)/2]
	g.least = min(cmp.Or(g.least, most)+leastDrift, most)
	limit := g.least + stillQueued
	if now >= g.until {
		limit = max(limit+stillQueued, fullLink)
	}
	full := most > limit && (len(peers) == 0 || slices.Min(peers) > min(limit, fullLink)/2)
	if full && float64(traffic.Bytes-g.older.Bytes) < narrowRate*(now-g.older.At).Seconds() {
		switch {
		case g.hold == 0 || now >= g.until+relapseWithin:
			g.hold = shortestHold
		case now >= g.until:
			g.hold = min(2*g.hold, longestHold)
		}
		g.until = now + g.hold
	}
	return now < g.until
}

// Narrowed returns the fitness of a scheduler whose link is narrow: what it would be if it sent as much as others.
// No leader gives way to it.
func (f Fitness) Narrowed() Fitness {
	f.CacheDelay, f.Delay = max(f.CacheDelay, fullLink), max(f.Delay, 2*fullLink)
	return f
}
