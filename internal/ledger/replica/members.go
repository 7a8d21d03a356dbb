package replica

import (
	"errors"
	"log/slog"

	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Raft's configuration is the newest list of members that this node has heard of, wherever
// its own log ends: an old disk would take a configuration that follows the log back in time.
//
//   - Only confirmed lists circulate, so a revision has one list, and anyone's word for it is good.
//   - Nodes of different revisions exchange nothing but standings, which carry the list.
//   - A list differs from the last by one vote or witness, so their majorities overlap.
//   - A list is followed by another only once most of its voters and witnesses have it. So no
//     majority is ever two behind, and a node that starts two behind is told so. See package rejoin.
//
// change.go is the leader's part.

// ErrRemoved means that this scheduler is no longer a member.
var ErrRemoved = errors.New("this scheduler has been removed from the cluster")

// Members returns the list that is in force here, which must not be modified.
func (r *Replica) Members() cluster.Members { return r.group.Members }

// Learn takes a list that another node has in force, if it is newer.
func (r *Replica) Learn(list *wire.MemberList) {
	if list.GetRevision() <= r.group.Members.Revision {
		return
	}
	if r.advance(); r.store.Failed() {
		return
	}
	// Raft starts again as a follower: what a leader or candidate has counted belongs to the old list.
	r.stop()
	if !r.store.Fail(r.enforce(wire.ToMembers(list))) && !r.store.Fail(r.startRaft()) {
		r.Election.Postpone(group.Silence)
	}
}

// enforce stores a list, and makes its members this node's peers and witnesses. It leaves Raft alone.
func (r *Replica) enforce(members cluster.Members) error {
	if members.Revision != r.group.Members.Revision {
		slog.Info("the cluster's members have changed", "revision", members.Revision)
	}
	r.group.Arrange(members)
	if err := r.store.SaveMembers(r.group.Listed); err != nil {
		return err
	}
	r.env.Enforce(members)
	r.catchUp.dropRemoved()
	if r.Lead.term != 0 {
		r.Lead.witnesses.Arrange(members.Witnesses)
	}
	r.joining.gate.Arrange(members.Revision, members.Witnesses, r.store.Origin.Doubt(), r.group.Now.Duration())
	return nil
}

// enforceConfirmed switches a leader to the list that it has confirmed.
func (r *Replica) enforceConfirmed(list *wire.MemberList) {
	last := r.group.Peers
	if list.GetRevision() != r.group.Members.Revision+1 {
		r.Learn(list)
		return
	}
	if r.store.Fail(r.enforce(wire.ToMembers(list))) {
		return
	}
	r.sendStandings() // or the peers would ignore what Raft sends next
	for _, p := range last {
		if r.group.Find(p.ID) == nil {
			r.node.Remove(p.ID)
		}
	}
	for _, p := range r.group.Peers {
		r.node.Add(p.ID, p.Votes)
	}
	r.Lead.barrier.RepeatReads()
}
