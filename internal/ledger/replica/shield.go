package replica

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// probeBytes is the most that Raft may send to find out where a follower's log ends.
const probeBytes = 16 << 10

// A shield keeps from Raft what it assumes cannot happen, that a member forgets, and from the network what Raft need not send.
type shield struct {
	*base
	joining *joining
	catchUp *catchUp
	pairing *pairing
	advance func() // has Raft finish its work

	forkedIn uint64          // a term whose leader lacks an entry that this store has applied, or 0
	answered map[uint64]bool // the peers that have answered a heartbeat since Raft last ran
}

func (s *shield) receive(p *group.Peer, data []byte, ledger raftlog.Identity) {
	m := new(raftpb.Message)
	if err := proto.Unmarshal(data, m); err != nil || m.GetFrom() != p.ID || m.GetTo() != s.group.ID {
		slog.Warn("ignoring a misaddressed or malformed ledger message", "from", p.ID, "error", err)
		return
	}
	if s.joining.gate.Joined() && s.passes(p, m, ledger) {
		s.node.Receive(m)
	}
}

func (s *shield) passes(p *group.Peer, m *raftpb.Message, ledger raftlog.Identity) bool {
	switch gate := s.joining.gate; m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidate := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		return !s.store.Log.Unrelated(ledger) && gate.Supports(candidate, s.store.Origin.Doubt()) &&
			(m.GetType() == raftpb.MsgPreVote || !gate.MayHaveVoted(m.GetTerm()))
	case raftpb.MsgHeartbeat:
		// The leader may count on entries that this node no longer has, or has in an older version.
		if last := s.store.Log.Last(); last.Term == m.GetTerm() {
			m.Commit = new(min(m.GetCommit(), last.Index))
		} else {
			m.Commit = nil
		}
	case raftpb.MsgApp:
		return !s.store.Log.Unrelated(ledger) && s.checkHistory(p, m)
	case raftpb.MsgAppResp:
		if m.GetReject() && m.GetTerm() == s.node.Term() && m.GetRejectHint() < s.node.Progress(p.ID).Match {
			s.node.ResetProgress(p.ID, p.Votes)
		}
	case raftpb.MsgHeartbeatResp:
		s.answered[p.ID] = true
	case raftpb.MsgTimeoutNow:
		return s.joining.mayLead()
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
	default:
		return false
	}
	return true
}

// checkHistory reports whether Raft may see an append.
//
// Committed entries can be lost with a disk that is rolled back unseen, and a
// node that applied them then holds a history that the group has left. Raft would
// acknowledge it unseen. So until the log has an entry from this leader, which
// proves all before it, what is applied is compared with the leader's log.
//
// A node that finds a fork keeps its store, and so its vote, until a checkpoint replaces it.
func (s *shield) checkHistory(p *group.Peer, m *raftpb.Message) bool {
	if m.GetTerm() < s.node.Term() || m.GetTerm() == s.store.Log.Last().Term {
		return true
	}
	if s.advance(); s.store.Failed() || m.GetTerm() == s.forkedIn {
		return false
	}
	applied := s.store.Applied()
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
		s.forkedIn, p.Owed = m.GetTerm(), true
	default:
		s.acknowledge(m.GetFrom(), m.GetTerm(), shown.Index) // so that the leader shows more
	}
	return false
}

func (s *shield) sendAll(messages []*raftpb.Message) {
	for i, m := range messages {
		switch to := m.GetTo(); {
		case s.group.Find(to) == nil: // the stand-in of ResetProgress
		case isOwnEcho(m):
		case m.GetType() == raftpb.MsgSnap:
			s.catchUp.wanted[to] = true
		case !s.canWait(m, messages[i+1:]):
			s.lightenProbe(m)
			s.sendRaft(m)
		}
	}
}

// canWait reports whether a message only tells a follower what is committed. The next append
// or heartbeat does that too, and sending it now would double the messages of a commit. But a cell answers its builds
// only once its host has applied their results, so a host is told at once, unless an append follows, or it can see that
// for itself.
// After a heartbeat, such a message is also how Raft finds out that an append was lost.
func (s *shield) canWait(m *raftpb.Message, following []*raftpb.Message) bool {
	to := m.GetTo()
	if m.GetType() != raftpb.MsgApp || len(m.GetEntries()) > 0 || s.answered[to] ||
		s.node.Progress(to).State != tracker.StateReplicate {
		return false
	}
	p := s.group.Find(to)
	isAppend := func(m *raftpb.Message) bool { return m.GetTo() == to && m.GetType() == raftpb.MsgApp }
	return !s.store.State.HostsCell(p.Name) || s.pairing.spares(p) || slices.ContainsFunc(following, isAppend)
}

// lightenProbe takes large entries out of a probe. Raft repeats it after every heartbeat, and
// heartbeats overtake it, so on a slow link the copies would pile up.
func (s *shield) lightenProbe(m *raftpb.Message) {
	size := 0
	for _, entry := range m.GetEntries() {
		size += len(entry.GetData())
	}
	if size > probeBytes && s.node.Progress(m.GetTo()).State == tracker.StateProbe {
		m.Entries = nil
	}
}

func (b *base) sendRaft(m *raftpb.Message) {
	if data, err := proto.Marshal(m); !b.store.Fail(err) {
		b.send(m.GetTo(), &wire.LedgerMessage{Kind: &wire.LedgerMessage_Raft{Raft: data}, Bulk: m.GetType() == raftpb.MsgApp})
	}
}

// acknowledge tells a leader, in Raft's stead, that the log matches up to an index.
func (b *base) acknowledge(leader, term, index uint64) {
	if b.group.Find(leader) != nil {
		b.sendRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(b.group.ID), To: &leader, Term: &term, Index: &index})
	}
}
