package replica

import (
	"errors"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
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

var membersKey = disk.MetaKey("members")

// Members returns the list that is in force here, which must not be modified.
func (r *Replica) Members() cluster.Members { return r.members }

// self returns this node's entry in the list, or nil.
func (r *Replica) self() *cluster.Member { return r.members.Find(trust.RoleScheduler, r.config.Name) }

// Learn takes a list that another node has in force, if it is newer.
func (r *Replica) Learn(list *wire.MemberList) {
	if list.GetRevision() <= r.members.Revision {
		return
	}
	if r.advance(); r.disk.Failure() != nil {
		return
	}
	// Raft starts again as a follower: what a leader or candidate has counted belongs to the old list.
	r.stop()
	if r.fail(r.enforce(wire.ToMembers(list))) || r.fail(r.startRaft()) {
		return
	}
	r.election.due = r.now + silenceTicks
}

// loadMembers keeps the newer of the list in memory and the one on the disk, which has just been opened.
func (r *Replica) loadMembers() error {
	value, err := r.disk.Get(membersKey)
	if err != nil {
		return err
	}
	stored := new(wire.MemberList)
	if err := proto.Unmarshal(value, stored); err != nil {
		return r.disk.Damaged(err)
	}
	if stored.GetRevision() > r.members.Revision {
		return r.enforce(wire.ToMembers(stored))
	}
	return r.enforce(r.members)
}

// enforce stores a list, and makes its members this node's peers and witnesses. It leaves Raft alone.
func (r *Replica) enforce(members cluster.Members) error {
	if members.Revision != r.members.Revision {
		slog.Info("the cluster's members have changed", "revision", members.Revision)
	}
	r.members, r.listed = members, wire.FromMembers(members)
	if members.Revision > 0 {
		value, err := proto.Marshal(r.listed)
		if err != nil {
			return err
		}
		batch := r.disk.NewBatch()
		batch.Set(membersKey, value)
		if err := r.disk.Commit(batch, true); err != nil {
			return err
		}
	}
	r.env.Enforce(members)
	r.arrangePeers()
	if r.leading != 0 {
		r.witnesses.Arrange(members.Witnesses)
	}
	r.gate.Arrange(members.Revision, members.Witnesses, r.origin.Doubt(), r.clock())
	return nil
}

func (r *Replica) arrangePeers() {
	var peers []*peer
	for _, member := range r.members.Schedulers {
		if member.ID == r.id {
			continue
		}
		p := r.peers.find(member.ID)
		if p == nil {
			p = r.newPeer(member)
		}
		p.votes, p.owed = member.State.Votes(), true
		peers = append(peers, p)
	}
	for _, p := range r.peers {
		if !slices.Contains(peers, p) {
			p.upload.Drop()
		}
	}
	r.peers = peers
}

// votes reports whether this node is a voter.
func (r *Replica) votes() bool { return r.self() != nil && r.self().State.Votes() }

// mostVoters reports whether this node and the peers that pass a test are a majority of a list's voters.
func (r *Replica) mostVoters(members cluster.Members, test func(*peer) bool) bool {
	voters, passed := members.Voters(), 0
	for _, voter := range voters {
		if p := r.peers.find(voter.ID); voter.ID == r.id || p != nil && test(p) {
			passed++
		}
	}
	return passed >= majority(len(voters))
}

func confState(members cluster.Members) *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, member := range members.Schedulers {
		if !member.State.Votes() {
			state.Learners = append(state.Learners, member.ID)
		} else {
			state.Voters = append(state.Voters, member.ID)
		}
	}
	return state
}
