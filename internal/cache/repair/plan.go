package repair

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// A Plan is one node's part under one list of cache nodes.
type Plan struct {
	// Peers are all the others, draining or not.
	Peers []cluster.Member
	// Serving says that the node is listed and not draining. Only then does it own blobs.
	Serving bool
	// Zone is the one for which the node's copies count, or "" if the list is not zoned.
	Zone string

	serving   []cluster.Member
	table     placement.Table // of those
	share     placement.Share
	self      int
	zoned     bool
	steady    bool
	spreading bool
	revision  uint64
}

// NewPlan returns the part of the node with that name, among caches that are not drained.
func NewPlan(members cluster.Members, name string) Plan {
	isSelf, serving := func(member cluster.Member) bool { return member.Name == name }, members.ServingCaches()
	p := Plan{
		Peers: slices.DeleteFunc(members.HoldingCaches(), isSelf), Zone: quorum.ZoneOf(members, name),
		table: placement.New(serving, members.Zoned()), self: slices.IndexFunc(serving, isSelf), zoned: members.Zoned(),
	}
	p.Serving, p.serving, p.share = p.self >= 0, serving, p.table.Share(placement.ID(name))
	p.steady, p.spreading, p.revision = isSteady(members), p.zoned && !members.Spread, members.Revision
	return p
}

// Heirs returns the peers that are not draining. Only their copies will stay.
func (p Plan) Heirs() []cluster.Member { return cluster.Members{Caches: p.Peers}.ServingCaches() }

// Owns reports whether the node should hold a blob.
func (p Plan) Owns(digest content.Digest) bool { return p.Serving && p.table.Owns(p.self, digest) }

// Adopt moves to another plan. No task of the last may still be running. Every peer goes through
// its log again, since the node may now own what it passed over.
func (s *State) Adopt(now time.Time, plan Plan) {
	// A node that has made good its own loss does not lose that to a newcomer's log.
	whole := s.Recorded && !slices.ContainsFunc(s.Followers, func(f Follower) bool { return !f.scanned })
	followers, coverages := make([]Follower, len(plan.Peers)), s.coverages()
	for i, peer := range plan.Peers {
		followers[i] = Follower{pause: min(time.Duration(len(plan.Peers))*pausePerPeer, maxPause), due: now, scanned: whole, currentAt: now, peerIntact: whole}
		followers[i].present.Share, followers[i].known = plan.share, coverages[peer.Name]
		if plan.spreading || peer.State != cluster.Leaving { // a leaver may hang, and vouches for its blobs itself
			followers[i].since = plan.revision
		}
		if last := slices.IndexFunc(s.Plan.Peers, func(m cluster.Member) bool { return m.Name == peer.Name }); last >= 0 {
			followers[i].scanned, followers[i].peerIntact = s.Followers[last].scanned, s.Followers[last].peerIntact
		}
	}
	s.Plan, s.Followers, s.Vacated = plan, followers, false
}

// Settled reports whether the node has done what its plan asks. A serving node has taken its share from every
// peer, but for those that go and do not answer. A draining node has found a quorum of others for all that it holds.
func (s *State) Settled() bool {
	if !s.Plan.Serving {
		return s.Vacated
	}
	for i, f := range s.Followers {
		if excused := f.unreachable && s.mayPassOver(s.Plan.Peers[i]); !f.swept && !excused {
			return false
		}
	}
	return s.Recorded
}

// mayPassOver is true of a draining peer. It is true of its whole zone, if that alone is drained from: all that the
// draining nodes hold is then in another zone too.
func (s *State) mayPassOver(peer cluster.Member) bool {
	staying := func(m cluster.Member) bool { return m.State != cluster.Leaving }
	zones := cluster.Domains(slices.DeleteFunc(slices.Clone(s.Plan.Peers), staying), true)
	return !staying(peer) || s.Spread && len(zones) == 1 && zones[peer.Zone] > 0
}

// RecoveringPeers names the peers that were not intact when their logs were last read. Such a log
// may have lacked a blob that the peer has since got back from a draining node.
func (s *State) RecoveringPeers() (names []string) {
	for i, f := range s.Followers {
		if !f.peerIntact {
			names = append(names, s.Plan.Peers[i].Name)
		}
	}
	return names
}

// SameCaches reports whether a plan outlasts a newer list. A revision in between may have changed the cache nodes.
func SameCaches(last, next cluster.Members) bool {
	return next.Revision <= last.Revision+1 && slices.Equal(last.Caches, next.Caches)
}
