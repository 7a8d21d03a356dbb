// Package succession decides when a leader that is alive should give way, because another
// scheduler can do the job and it cannot. It has no I/O or clock.
//
// It compares, and never judges a leader alone: if nobody is clearly better placed, nothing changes.
// A wrong decision costs a hand-over, and no answer depends on it.
//
// A leader whose link is only full of its own work stays, because that work would follow the lead. A scheduler whose
// link has recovered can take 5 s to count as better placed.
package succession

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// TickInterval is the time that one Tick stands for.
const TickInterval = 100 * time.Millisecond

const (
	// patience is how long another must have been better placed without a break. Its 1.2 s are twice the silence that
	// replaces a leader, so that no stall is taken for a bad place.
	patience = 12
	// resignTicks is how long a hand-over may take, if the others could do without one. On a sound link it takes a few
	// milliseconds.
	resignTicks = 4
	// loneResignTicks is how long it may take if the others could hold an election, but only a minority is better placed.
	loneResignTicks = 10
	// newsTicks is how long a peer's last word stands, since a bad link also holds up the next.
	newsTicks = 50
	// A scheduler is slow from a CacheDelay of slowDelay on. Another is better placed if both its delays are
	// at most a slowFactor-th. All probe the cache nodes alike, so neither busy ones nor slow followers single one out.
	slowDelay  = 20 * time.Millisecond
	slowFactor = 5
	// uselessDelay is that of a peer which hears the others only now and then.
	uselessDelay = 500 * time.Millisecond
	// If a leader turns slow soon after its predecessor was, the work came with the lead, and would
	// fill any link. For loadTicks, it then gives way for no reason while its link is, or just was, slow.
	recentTicks = 50
	// loadTicks are ten minutes, which bounds how often such work can drive the lead round the group.
	loadTicks = 6000
	// memoryTicks is how long a leader's slowness makes followers more patient.
	memoryTicks = 300
	// copies is how many cache nodes confirm a write, and so how many may be the only ones that have a blob.
	copies = 2
)

// Fitness says how well one scheduler is placed.
type Fitness struct {
	Leads    bool
	Quorum   bool // it hears most voters, and its entries get through to them
	Caches   int  // the cache nodes that answer it
	Builders int  // those that reach it with no relay
	Relayed  int  // the builders that reach the leader through it
	// Delay is the network's part of a round trip to most voters, plus CacheDelay, which is that of one to two cache nodes.
	Delay, CacheDelay time.Duration
	Disk              Disk
}

// A Peer is another voter that has just told its fitness.
type Peer struct {
	ID     uint64
	Synced bool
	Fitness
}

// A View is what one scheduler knows at a tick.
type View struct {
	Own            Fitness
	Traffic        Sample
	Peers          []Peer
	Voters, Caches int // in the cluster
}

// A Reason says what a leader lacks.
type Reason string

// The reasons, gravest first.
const (
	NoQuorum   Reason = "it does not reach most schedulers"
	NoCaches   Reason = "it does not reach the cache nodes"
	NoBuilders Reason = "most builders do not reach it"
	SlowDisk   Reason = "its disk is slow"
	SlowLink   Reason = "its link is slow, or loses packets"
)

// A Judge belongs to one scheduler, and gets a Tick whether or not that leads. Its zero value is ready.
type Judge struct {
	news      map[uint64]news // of each peer that was heard lately
	better    map[uint64]int  // the ticks for which each peer has been better placed
	rivals    []Peer          // those that are better placed by their last word
	offered   int             // the ticks since it first gave way to one of those
	leading   int             // the ticks for which this scheduler has led
	leader    uint64          // the last peer that led
	slowDisks map[uint64]int  // the ticks for which each peer still counts as having one
	link      throughput
	distance  distance
	delay     time.Duration // the most that a leading peer has lately had

	// Ticks for which each still counts: that peer's lead; its slowness; delay; this
	// scheduler's own slowness; and the finding that slowness comes with the lead.
	led, relief, memory, slow, load int
}

type news struct {
	Peer
	age int // in ticks
}

// Tick returns the scheduler to give way to, or 0.
func (j *Judge) Tick(view View) (heir uint64, reason Reason) {
	j.link.note(view.Traffic, view.Own)
	j.noteLoad(view)
	j.noteNews(view.Peers)
	j.noteDisks(view.Peers)
	if j.rivals, j.leading = nil, j.leading+1; !view.Own.Leads {
		j.leading = 0
	}
	if stays := !view.Own.Leads || j.load > 0 && j.slow > 0; stays || j.better == nil {
		j.better, j.offered = map[uint64]int{}, 0
		if stays {
			return 0, ""
		}
	}
	for _, peer := range slices.SortedFunc(maps.Values(j.news), bestFirst) {
		why := compare(view, peer.Fitness)
		if why == "" || !peer.Synced || why == SlowLink && j.link.busy() || why == SlowDisk && j.slowDisks[peer.ID] > 0 {
			delete(j.better, peer.ID)
			continue
		}
		j.rivals = append(j.rivals, peer.Peer)
		if peer.age > 0 && j.offered == 0 {
			continue // it may be dead, so old news alone begin nothing
		}
		if j.better[peer.ID]++; heir == 0 && j.better[peer.ID] >= patience {
			heir, reason = peer.ID, why
		}
	}
	if heir != 0 {
		j.better = map[uint64]int{heir: -1} // if it does not take over, another is tried first
	}
	if len(j.rivals) == 0 {
		j.offered = 0
	} else if heir != 0 || j.offered > 0 {
		j.offered++
	}
	return heir, reason
}

// Resigns reports, after a Tick, whether the leader should step down and leave the others to hold an election.
// A hand-over needs the very link that is bad, and a majority of the others does not.
func (j *Judge) Resigns(view View) bool {
	var electors, rivals int
	for _, peer := range j.news {
		if peer.age >= j.leading {
			continue // it may be the predecessor, whose death gave this one the lead
		}
		if electors++; slices.Contains(j.rivals, peer.Peer) {
			rivals++
		}
	}
	if j.offered > resignTicks && 2*rivals > view.Voters {
		return true
	}
	// Slow followers hold up a hand-over too, so only the cache nodes can show that the fault is the leader's.
	return j.offered > loneResignTicks && 2*electors > view.Voters && slices.ContainsFunc(j.rivals, func(rival Peer) bool {
		return lacksCaches(view.Own, rival.Fitness, view.Caches) || slower(view.Own, rival.Fitness)
	})
}

func (j *Judge) noteNews(peers []Peer) {
	kept := map[uint64]news{}
	for id, last := range j.news {
		if last.age++; last.age <= newsTicks {
			kept[id] = last
		}
	}
	for _, peer := range peers {
		kept[peer.ID] = news{Peer: peer}
	}
	j.news = kept
}

func (j *Judge) noteLoad(view View) {
	for _, left := range []*int{&j.led, &j.relief, &j.memory, &j.slow, &j.load} {
		*left = max(*left-1, 0)
	}
	for _, peer := range view.Peers {
		if peer.Leads {
			j.leader, j.led = peer.ID, recentTicks
		}
		// One that was replaced for its silence may learn only afterwards how slow it was.
		if peer.ID == j.leader && j.led > 0 && peer.Delay >= slowDelay {
			if j.relief = recentTicks; peer.Delay >= j.LeaderDelay() {
				j.delay, j.memory = peer.Delay, memoryTicks
			}
		}
	}
	j.distance.note(view)
	if toVoters, toCaches := j.distance.beyond(view.Own); view.Own.Leads && toVoters+toCaches >= slowDelay {
		// The trip to the followers alone proves nothing: the last leader is one of them, and a busy one acknowledges late.
		if j.slow = recentTicks; j.relief > 0 && (toCaches >= slowDelay || view.Own.Caches == 0) {
			j.load = loadTicks
		}
	}
}

// LeaderDelay returns the longest delay that a slow leader has lately had, or 0. A full link also holds
// up what the leader sends, so a follower should bear several times that much silence.
func (j *Judge) LeaderDelay() time.Duration {
	if j.memory == 0 {
		return 0
	}
	return j.delay
}

// compare returns why a peer is better placed, or "". The gravest difference decides, whomever it favours.
func compare(view View, peer Fitness) Reason {
	own := view.Own
	switch {
	case !peer.Quorum, peer.Delay > uselessDelay:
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
	case slowerDisk(own, peer):
		return SlowDisk
	case slowerDisk(peer, own):
		return ""
	case slower(own, peer):
		return SlowLink
	}
	return ""
}

// lacksCaches reports whether a reaches fewer cache nodes than b, and too few to write or to find every blob.
func lacksCaches(a, b Fitness, all int) bool {
	return a.Caches < b.Caches && (a.Caches < copies || all-a.Caches >= copies)
}

func slower(a, b Fitness) bool {
	return a.CacheDelay >= max(slowDelay, slowFactor*b.CacheDelay) && a.Delay >= slowFactor*b.Delay
}

func bestFirst(a, b news) int {
	return cmp.Or(cmp.Compare(b.Caches, a.Caches), cmp.Compare(b.Relayed, a.Relayed), cmp.Compare(a.Delay, b.Delay), cmp.Compare(a.ID, b.ID))
}
