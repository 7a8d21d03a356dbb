package repair

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// State is what a node knows of its own completeness.
type State struct {
	// Recorded says that the ledger has this incarnation. No Follower may start before.
	Recorded bool
	// FirstStart says that the ledger has had no other.
	FirstStart bool
	// Inspected says that the node has read back what a start calls for.
	Inspected bool
	// Period and Horizon are the latest that the node has heard of.
	Period, Horizon content.Period
	// Plan is set by Adopt, and Followers has one for each of its peers.
	Plan      Plan
	Followers []Follower
	// Spread is that of the latest list, whose cache nodes are those of Plan.
	Spread bool
	// Vacated says that a quorum of serving nodes has each blob of this node, which is draining.
	Vacated bool
	// Unharmed says that the node has been intact, perhaps before it started, and that its disk has shown no sign of loss
	// since. That is all that it can know until it has read every peer's log, and a dead peer's is never read.
	Unharmed bool

	disk     string // see Recall
	recalled map[string]Coverage
}

// Intact reports whether the node has made good all that it may have lost, given how many of its blobs
// it knows to be damaged. Then a blob that it ever confirmed is here, or on a quorum of others. It may still lag.
func (s *State) Intact(damaged int) bool {
	scanned := func(f *Follower) bool { return f.scanned }
	// A newcomer has lost nothing. But a lone peer has had no second copies, so that one must be scanned.
	return s.Recorded && s.Inspected && damaged == 0 &&
		(s.all(scanned) || s.FirstStart && len(s.Followers) >= placement.Quorum && s.covered(scanned))
}

// Synced reports whether the node holds all that it should.
func (s *State) Synced(now time.Time, damaged int) bool {
	current := func(f *Follower) bool { return !f.unreachable && f.swept && now.Sub(f.currentAt) < MaxLag }
	return s.Intact(damaged) && s.covered(current) && s.all(func(f *Follower) bool { return f.hindered(now) || current(f) })
}

func (s *State) all(holds func(*Follower) bool) bool {
	for i := range s.Followers {
		if !holds(&s.Followers[i]) {
			return false
		}
	}
	return true
}

// covered reports whether the logs that have been read name every durable blob. Each is in two failure
// domains, so the logs of one may be left out, unless another peer may have lost its copy.
func (s *State) covered(read func(*Follower) bool) bool {
	unread, doubted := map[string]bool{}, map[string]bool{}
	for i := range s.Followers {
		f, domain := &s.Followers[i], s.Plan.Peers[i].Domain(s.Spread)
		if !read(f) {
			unread[domain], doubted[domain] = true, true
		} else if !f.peerIntact {
			doubted[domain] = true
		}
	}
	return len(unread) == 0 || len(doubted) < placement.Quorum
}

// Hear takes word of the ledger's period and horizon, which may be out of date.
func (s *State) Hear(period, horizon content.Period) {
	s.Period, s.Horizon = max(s.Period, period, horizon), max(s.Horizon, horizon)
}

// Lacking returns those of refs that a store has not given the size of.
func Lacking(refs []content.Ref, sizes []int64) (lacking []content.Ref) {
	for i, ref := range refs {
		if sizes[i] != ref.Size {
			lacking = append(lacking, ref)
		}
	}
	return lacking
}

// Sort divides the blobs of a task that the node lacks. It must copy those that
// it owns. Of the doubtful ones, it must copy those that Endangered returns.
func (p Plan) Sort(task Task, lacking []content.Ref) (owned, doubtful []content.Ref) {
	for _, ref := range lacking {
		if p.Owns(ref.Digest) {
			owned = append(owned, ref)
		} else if task.Recovering {
			doubtful = append(doubtful, ref)
		}
	}
	return owned, doubtful
}

// Endangered returns the blobs that the loss of one failure domain might destroy, given which peers hold each.
// A serving node leaves out those that are in its own zone twice, where a third copy would not help.
func (p Plan) Endangered(refs []content.Ref, holders []placement.Holders) []content.Ref {
	var endangered []content.Ref
	for i, ref := range refs {
		h := holders[i]
		if h.Nodes < placement.Quorum || p.zoned && h.Zone != "" && (h.Zone != p.Zone || !p.Serving) {
			endangered = append(endangered, ref)
		}
	}
	return endangered
}
