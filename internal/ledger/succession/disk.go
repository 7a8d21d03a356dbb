package succession

import (
	"slices"
	"time"
)

const (
	// A build waits for about ten syncs of the leader's disk, so from slowSync on it loses half a second.
	slowSync = 50 * time.Millisecond
	// slowSeconds is for how long a disk must be that slow, so that a burst of other writes changes nothing.
	slowSeconds = 5
)

// A Disk says how long the syncs of a scheduler's ledger have lately taken.
type Disk struct {
	Sync time.Duration // on average, or 0 if that is not known
	Slow bool          // in each of those seconds
}

// SlowerThan reports whether a disk is slow, and another shows that it need not be.
func (d Disk) SlowerThan(other Disk) bool {
	return d.Slow && other.Sync > 0 && d.Sync >= slowFactor*other.Sync
}

// A DiskGauge goes by the last seconds in which any sync ended. Its zero value has seen none.
type DiskGauge struct{ seconds []syncsOf }

type syncsOf struct {
	second, total time.Duration
	count         int
}

// Note takes a sync that has just ended.
func (g *DiskGauge) Note(now, took time.Duration) {
	if second := now.Truncate(time.Second); len(g.seconds) == 0 || g.seconds[len(g.seconds)-1].second != second {
		g.seconds = append(g.seconds[max(len(g.seconds)-slowSeconds+1, 0):], syncsOf{second: second})
	}
	last := &g.seconds[len(g.seconds)-1]
	last.total, last.count = last.total+took, last.count+1
}

// Read returns what the syncs so far show.
func (g *DiskGauge) Read() (disk Disk) {
	for _, s := range g.seconds {
		disk.Sync += s.mean() / time.Duration(len(g.seconds))
	}
	disk.Slow = len(g.seconds) == slowSeconds &&
		!slices.ContainsFunc(g.seconds, func(s syncsOf) bool { return s.mean() < slowSync })
	return disk
}

func (s syncsOf) mean() time.Duration { return s.total / time.Duration(s.count) }

// slowerDisk reports whether a loses more by its disk than b does by its link.
func slowerDisk(a, b Fitness) bool { return a.Disk.SlowerThan(b.Disk) && a.Disk.Sync > b.Delay-a.Delay }

// noteDisks keeps each peer whose disk was slow from taking over for loadTicks. The lead's own writes may be what
// slows a disk, and then the lead would go round for ever.
func (j *Judge) noteDisks(peers []Peer) {
	kept := map[uint64]int{}
	for id, left := range j.slowDisks {
		if left > 1 {
			kept[id] = left - 1
		}
	}
	for _, peer := range peers {
		if peer.Disk.Slow && peer.Leads {
			kept[peer.ID] = loadTicks
		}
	}
	j.slowDisks = kept
}
