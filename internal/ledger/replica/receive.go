package replica

import (
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Receive takes a message from another scheduler. From one that is not a peer it takes only a newer list.
func (r *Replica) Receive(from uint64, message *wire.LedgerMessage) {
	r.Learn(message.GetStanding().GetMembers())
	p := r.peer(from)
	if p == nil || r.self() == nil || r.disk.Failure() != nil {
		return
	}
	p.heard, p.disconnected = r.now, false
	if message.GetRevision() != r.members.Revision && message.GetStanding() == nil {
		return
	}
	switch kind := message.GetKind().(type) {
	case *wire.LedgerMessage_Standing:
		r.receiveStanding(p, kind.Standing)
	case *wire.LedgerMessage_Raft:
		r.receiveRaft(p, kind.Raft)
	case *wire.LedgerMessage_Offer:
		r.receiveOffer(p, kind.Offer)
	case *wire.LedgerMessage_Want:
		r.receiveWant(p, kind.Want)
	case *wire.LedgerMessage_Chunk:
		r.receiveChunk(kind.Chunk)
	}
}

// receiveRaft shields Raft from what it assumes cannot happen: that a member forgets.
func (r *Replica) receiveRaft(p *peer, data []byte) {
	m := new(raftpb.Message)
	if err := proto.Unmarshal(data, m); err != nil || m.GetFrom() != p.id || m.GetTo() != r.id {
		slog.Warn("ignoring a misaddressed or malformed ledger message", "from", p.id, "error", err)
		return
	}
	if !r.gate.Joined() {
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidate := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		if !r.gate.Supports(candidate, r.origin.Doubt()) || m.GetType() == raftpb.MsgVote && r.gate.MayHaveVoted(m.GetTerm()) {
			return
		}
	case raftpb.MsgHeartbeat:
		// The leader may count on entries that this node no longer has, or has in an older version.
		if last := r.log.Last(); last.Term == m.GetTerm() {
			m.Commit = new(min(m.GetCommit(), last.Index))
		} else {
			m.Commit = nil
		}
	case raftpb.MsgApp:
		if !r.checkHistory(m) {
			return
		}
	case raftpb.MsgAppResp:
		if m.GetReject() && m.GetTerm() == r.term() && m.GetRejectHint() < r.progress(p.id).Match {
			r.resetProgress(p.id)
		}
	case raftpb.MsgHeartbeatResp:
		p.answeredBeat = true
	case raftpb.MsgTimeoutNow:
		if !r.mayLead() {
			return
		}
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default:
		return
	}
	r.step(m)
}

// step ignores Raft's errors, which concern only proposals and unknown members.
func (r *Replica) step(m *raftpb.Message) { _ = r.node.Step(m) }

func (r *Replica) term() uint64 { return r.node.BasicStatus().GetTerm() }

// raiseTerm moves to a later term, as a follower of nobody.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.term() {
		r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(r.id), Term: new(term)})
	}
}

// checkHistory reports whether Raft may see an append.
//
// Committed entries can be lost with a disk that is rolled back unseen, and a
// node that applied them then holds a history that the group has left. Raft would
// acknowledge it unseen. So until the log has an entry from this leader, which
// proves all before it, what is applied is compared with the leader's log.
func (r *Replica) checkHistory(m *raftpb.Message) bool {
	if m.GetTerm() < r.term() || m.GetTerm() == r.log.Last().Term {
		return true
	}
	if r.advance(); r.disk.Failure() != nil {
		return false
	}
	applied := r.log.At(r.state.Applied())
	if m.GetIndex() > applied.Index {
		return true
	}
	// The last of the leader's entries, at or below the applied one, that the message shows.
	shown := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	for _, entry := range m.GetEntries() {
		if entry.GetIndex() <= applied.Index {
			shown = raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	}
	switch {
	case shown == applied:
		return true
	case shown.Index == applied.Index || shown.Term > applied.Term:
		r.giveUp(applied, leftBehind)
	default:
		r.acknowledge(m.GetFrom(), m.GetTerm(), shown.Index) // so that the leader shows more
	}
	return false
}

func (r *Replica) acknowledge(leader, term, index uint64) {
	r.sendRaft([]*raftpb.Message{{Type: raftpb.MsgAppResp.Enum(), From: new(r.id), To: &leader, Term: &term, Index: &index}})
}

// progress returns a leader's view of a follower, which is zero on other nodes.
func (r *Replica) progress(id uint64) (progress tracker.Progress) {
	r.node.WithProgress(func(member uint64, _ raft.ProgressType, its tracker.Progress) {
		if member == id {
			progress = its
		}
	})
	return progress
}

// resetProgress makes the leader forget what a follower has acknowledged, by removing
// and adding it in memory. A stand-in keeps the quorum from shrinking in between.
func (r *Replica) resetProgress(id uint64) {
	const standIn = math.MaxUint32
	r.reconfigure(raftpb.ConfChangeAddNode, standIn)
	r.reconfigure(raftpb.ConfChangeRemoveNode, id)
	r.reconfigure(r.peer(id).addition(), id)
	r.reconfigure(raftpb.ConfChangeRemoveNode, standIn)
}
