package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Receive takes a message from another scheduler. From one that is not a peer it takes only a newer list.
func (r *Replica) Receive(from uint64, message *wire.LedgerMessage) {
	if r.disk.Failure() != nil || r.meetForeign(message.GetStanding()) || r.meetLedger(message) {
		return
	}
	r.Learn(message.GetStanding().GetMembers())
	p := r.peers.find(from)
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
		r.receiveRaft(p, kind.Raft, raftlog.Identity(message.GetLedger()))
	case *wire.LedgerMessage_Offer:
		r.receiveOffer(p, kind.Offer)
	case *wire.LedgerMessage_Want:
		p.upload.Serve(kind.Want)
	case *wire.LedgerMessage_Chunk:
		r.download.Receive(kind.Chunk)
	}
}

// receiveRaft shields Raft from what it assumes cannot happen: that a member forgets.
func (r *Replica) receiveRaft(p *peer, data []byte, ledger raftlog.Identity) {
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
		if r.log.Founded().Differs(ledger) || !r.gate.Supports(candidate, r.origin.Doubt()) ||
			m.GetType() == raftpb.MsgVote && r.gate.MayHaveVoted(m.GetTerm()) {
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
		if !r.checkHistory(p, m) {
			return
		}
	case raftpb.MsgAppResp:
		if m.GetReject() && m.GetTerm() == r.node.Term() && m.GetRejectHint() < r.node.Progress(p.id).Match {
			r.node.ResetProgress(p.id, p.votes)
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
	r.node.Receive(m)
}

// checkHistory reports whether Raft may see an append.
//
// Committed entries can be lost with a disk that is rolled back unseen, and a
// node that applied them then holds a history that the group has left. Raft would
// acknowledge it unseen. So until the log has an entry from this leader, which
// proves all before it, what is applied is compared with the leader's log.
//
// A node that finds a fork keeps its store, and so its vote, until a checkpoint replaces it.
func (r *Replica) checkHistory(p *peer, m *raftpb.Message) bool {
	if m.GetTerm() < r.node.Term() || m.GetTerm() == r.log.Last().Term {
		return true
	}
	if r.advance(); r.disk.Failure() != nil || m.GetTerm() == r.forkedIn {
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
		r.forkedIn, p.owed = m.GetTerm(), true
	default:
		r.acknowledge(m.GetFrom(), m.GetTerm(), shown.Index) // so that the leader shows more
	}
	return false
}

func (r *Replica) acknowledge(leader, term, index uint64) {
	r.sendRaft([]*raftpb.Message{{Type: raftpb.MsgAppResp.Enum(), From: new(r.id), To: &leader, Term: &term, Index: &index}})
}
