// Package succession decides when a leader that is alive should give way, because another
// scheduler can do the job and it cannot. It has no I/O or clock.
//
// It compares, and never judges a leader alone: if nobody is clearly better placed, nothing changes.
// A wrong decision costs a hand-over, and no answer depends on it.
package succession

import (
	"cmp"
	"slices"
	"time"
)

// TickInterval is the time that one Tick stands for.
const TickInterval = 100 * time.Millisecond

const (
	// patience is how long another must have been better placed without a break.
	patience = 12
	// A leader is slow from slowDelay on, if another's delay is at most a slowFactor-th of its own.
	// Two acknowledgements that busy machines put off add 80 ms at most.
	slowDelay  = 90 * time.Millisecond
	slowFactor = 3
	// If a leader turns slow within reliefTicks of its predecessor's being so, the work came with the
	// lead, and would fill any link. It then keeps the lead for loadTicks, however slow it is.
	reliefTicks = 50
	loadTicks   = 6000
	// copies is how many cache nodes confirm a write, and so how many may be the only ones that have a blob.
	copies = 2
)

// Fitness says how well one scheduler is placed.
type Fitness struct {
	Leads    bool
	Quorum   bool // it hears most voters
	Caches   int  // the cache nodes that answer it
	Builders int  // those that reach it with no relay
	Relayed  int  // the builders that reach the leader through it
	// Delay is the network's part of a round trip to most voters, plus that of one to two cache nodes.
	Delay time.Duration
}

// A Peer is another voter that is synced, and has just told its fitness.
type Peer struct {
	ID uint64
	Fitness
}

// A View is what one scheduler knows at a tick.
type View struct {
	Own    Fitness
	Caches int // in the cluster
	Peers  []Peer
}

// A Reason says what a leader lacks.
type Reason string

// The reasons, gravest first.
const (
	NoQuorum   Reason = "it does not hear most schedulers"
	NoCaches   Reason = "it does not reach the cache nodes"
	NoBuilders Reason = "most builders do not reach it"
	SlowLink   Reason = "its link is slow"
)

// A Judge belongs to one scheduler, and gets a Tick whether or not that leads. Its zero value is ready.
type Judge struct {
	better       map[uint64]int // the ticks for which each peer has been better placed
	relief, load int            // ticks left
}

// Tick returns the scheduler to give way to, or 0.
func (j *Judge) Tick(view View) (heir uint64, reason Reason) {
	j.noteLoad(view)
	last := j.better
	j.better = map[uint64]int{}
	if !view.Own.Leads {
		return 0, ""
	}
	for _, peer := range slices.SortedFunc(slices.Values(view.Peers), bestFirst) {
		why := j.compare(view, peer.Fitness)
		if why == "" {
			continue
		}
		if j.better[peer.ID] = last[peer.ID] + 1; heir == 0 && j.better[peer.ID] >= patience {
			heir, reason = peer.ID, why
		}
	}
	if heir != 0 {
		delete(j.better, heir) // if it does not take over, another is tried
	}
	return heir, reason
}

func (j *Judge) noteLoad(view View) {
	j.relief, j.load = max(j.relief-1, 0), max(j.load-1, 0)
	switch {
	case !view.Own.Leads:
		j.load = 0
		if slices.ContainsFunc(view.Peers, func(p Peer) bool { return p.Leads && slower(p.Fitness, view.Own) }) {
			j.relief = reliefTicks
		}
	case j.relief > 0 && view.Own.Delay >= slowDelay:
		j.load = loadTicks
	}
}

// compare returns why a peer is better placed, or "". The gravest difference decides, whomever it favours.
func (j *Judge) compare(view View, peer Fitness) Reason {
	own := view.Own
	switch {
	case !peer.Quorum:
		return ""
	case !own.Quorum:
		return NoQuorum
	case lacksCaches(own, peer, view.Caches):
		return NoCaches
	case lacksCaches(peer, own, view.Caches), 2*peer.Builders < own.Builders:
		return ""
	case peer.Relayed > own.Builders:
		// Only relaying proves that a builder reaches the peer: an idle call outlives a cut by seconds.
		return NoBuilders
	case j.load == 0 && slower(own, peer):
		return SlowLink
	}
	return ""
}

// lacksCaches reports whether a reaches fewer cache nodes than b, and too few to write or to find every blob.
func lacksCaches(a, b Fitness, all int) bool {
	return a.Caches < b.Caches && (a.Caches < copies || all-a.Caches >= copies)
}

func slower(a, b Fitness) bool { return a.Delay >= slowDelay && a.Delay >= slowFactor*b.Delay }

func bestFirst(a, b Peer) int {
	return cmp.Or(cmp.Compare(b.Caches, a.Caches), cmp.Compare(b.Relayed, a.Relayed), cmp.Compare(a.Delay, b.Delay))
}
