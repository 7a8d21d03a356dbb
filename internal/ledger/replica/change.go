package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A change of members passes through these stages. Any leader carries on from where the last one stopped.
//
//	decided   the list is applied, as an ordinary fact
//	in force  that fact is confirmed under the old list, and the leader switches
//	spread    most of its voters have it on disk
//	settled   most of its witnesses hold its revision, with the leader's term and position
type change struct {
	proposed   uint64 // the last revision that this leader proposed
	confirming bool
	confirmed  *wire.MemberList // to be put in force at the end of the flush
	spare      string           // a cache node that answers, and could be a witness
	announce   bool             // the witnesses are to be told of the revision at once
}

func (c *change) noteSpare(members cluster.Members, cache string) {
	if !slices.Contains(members.Witnesses, cache) {
		c.spare = cache
	}
}

var (
	// ErrChanging means that an earlier change has yet to settle, or that the lead is being handed over.
	ErrChanging = errors.New("another change of members is under way")
	// ErrUnsafe refuses a list most of whose voters or witnesses are not ready.
	ErrUnsafe = errors.New("the cluster would be left without a majority")
)

// Settled reports whether this node leads, and the last change of members is complete.
func (r *Replica) Settled() bool {
	if r.leading == 0 || max(r.change.proposed, r.state.Members().GetRevision()) > r.members.Revision {
		return false
	}
	return r.members.Revision == 0 || r.spread() && r.witnesses.MostHold(r.members.Revision, r.state.Applied())
}

func (r *Replica) spread() bool {
	return r.mostVoters(r.members, func(p *peer) bool { return p.revision() == r.members.Revision && p.standing.GetJoined() })
}

// Change proposes the list that Members().Next has made. It comes into force unless the lead is lost.
// A leader does not remove itself: it hands over, and its successor must be asked.
func (r *Replica) Change(next cluster.Members) error {
	switch {
	case r.leading == 0:
		return ErrNotLeader
	case !r.Settled() || next.Revision != r.members.Revision+1:
		return ErrChanging
	case !r.mostVoters(next, r.fit):
		return fmt.Errorf("%w: most of its %d schedulers must be up and synced", ErrUnsafe, len(next.Voters()))
	case len(next.Witnesses) < len(r.members.Witnesses) && !r.witnesses.MostUp(next.Witnesses, r.clock()):
		return fmt.Errorf("%w: most of the cache nodes %q must be up", ErrUnsafe, next.Witnesses)
	case next.Find(trust.RoleScheduler, r.config.Name) == nil:
		r.HandOver()
		return ErrChanging
	}
	r.change.proposed = next.Revision
	r.Propose(r.leading, Encode(&wire.Fact{Kind: &wire.Fact_MembersChanged{MembersChanged: wire.FromMembers(next)}}))
	return nil
}

// fit reports whether a peer could carry the group.
func (r *Replica) fit(p *peer) bool {
	return r.hears(p) && !p.disconnected && p.standing.GetSynced()
}

func (r *Replica) tickChange() {
	switch decided := r.state.Members(); {
	case r.leading == 0:
	case decided.GetRevision() > r.members.Revision:
		r.confirmList(decided)
	case r.Settled():
		r.promote()
	case r.spread():
		r.change.announce = true
	}
}

func (r *Replica) confirmList(decided *wire.MemberList) {
	if wire.ToMembers(decided).Find(trust.RoleScheduler, r.config.Name) == nil {
		r.HandOver()
	} else if !r.change.confirming {
		r.change.confirming = true
		r.Confirm(r.leading, Witnessed, func(err error) {
			if r.change.confirming = false; err == nil {
				r.change.confirmed = decided
			}
		})
	}
}

// enforceConfirmed switches a leader to the list that it has confirmed.
func (r *Replica) enforceConfirmed() {
	list, last := r.change.confirmed, r.peers
	if r.change.confirmed = nil; list == nil {
		return
	}
	if list.GetRevision() != r.members.Revision+1 {
		r.Learn(list)
		return
	}
	if r.fail(r.enforce(wire.ToMembers(list))) {
		return
	}
	r.sendStandings() // or the peers would ignore what Raft sends next
	for _, p := range last {
		if r.peers.find(p.id) == nil {
			r.node.Remove(p.id)
		}
	}
	for _, p := range r.peers {
		r.node.Add(p.id, p.votes)
	}
	r.barrier.RepeatReads()
}

// promote gives the vote to a scheduler that has caught up, or makes a witness of a cache node that answers.
func (r *Replica) promote() {
	learner := slices.IndexFunc(r.members.Schedulers, func(m cluster.Member) bool {
		return m.State == cluster.Joining && r.fit(r.peers.find(m.ID))
	})
	spares, spare := r.members.SpareWitnesses(), r.change.spare
	r.change.spare = ""
	switch {
	case learner >= 0:
		r.tryChange(func(m *cluster.Members) { m.Schedulers[learner].State = cluster.Serving })
	case slices.Contains(spares, spare):
		r.tryChange(func(m *cluster.Members) { m.Witnesses = append(m.Witnesses, spare) })
	case r.now%retryTicks == 0:
		for _, name := range spares {
			r.attest(name, &wire.Attestation{})
		}
	}
}

// tryChange ignores a refusal, since the next tick tries again.
func (r *Replica) tryChange(edit func(*cluster.Members)) {
	if next, err := r.members.Next(func(m *cluster.Members) error { edit(m); return nil }); err == nil {
		_ = r.Change(next)
	}
}
