package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxFactBytes bounds one encoded fact.
	MaxFactBytes = 128 << 20
	// probeBytes is the most that Raft may send to find out where a follower's log ends.
	probeBytes = 16 << 10
)

// A Proposal is one encoded fact.
type Proposal struct {
	data []byte
	last bool // it may overtake no other
}

// Encode prepares a fact for Propose, in any goroutine. A fact that is too large, or whose
// text is not UTF-8, becomes an empty one, so that its proposer still gets an outcome: Unknown.
func Encode(fact *wire.Fact) Proposal {
	data, err := proto.Marshal(fact)
	if err != nil || len(data) > MaxFactBytes {
		slog.Error("the ledger cannot hold a fact", "bytes", len(data), "error", err)
		return Encode(&wire.Fact{Proposal: fact.GetProposal()})
	}
	return Proposal{data, fact.GetQuarantined() != nil} // a rule covers only the entries before it
}

// Propose adds a fact to the log, if this node leads term. It is applied, or else Follow is called.
// Facts keep their order, except that one of over commit.PartBytes may be overtaken, as may a quarantine that waits for it.
func (r *Replica) Propose(term uint64, proposal Proposal) {
	switch {
	case term == 0 || term != r.leading:
	case proposal.last:
		r.proposals.AddLast(proposal.data)
	default:
		r.proposals.Add(proposal.data)
	}
}

// submitProposals holds them back during a hand-over, in which Raft would drop them, since that may fail.
func (r *Replica) submitProposals() {
	if r.leading == 0 {
		return
	}
	if status := r.node.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != r.leading || status.LeadTransferee != 0 {
		return
	}
	for entry := r.proposals.Next(); entry != nil; entry = r.proposals.Next() {
		_ = r.node.Propose(entry) // a leader that is not handing over drops nothing
	}
}

// lightenProbe takes large entries out of a probe. Raft repeats it after every heartbeat, and
// heartbeats overtake it, so on a slow link the copies would pile up.
func (r *Replica) lightenProbe(message *raftpb.Message) {
	size := 0
	for _, entry := range message.GetEntries() {
		size += len(entry.GetData())
	}
	if size > probeBytes && r.node.Progress(message.GetTo()).State == tracker.StateProbe {
		message.Entries = nil
	}
}

// Flow returns how far the proposals have come. On a node that does not lead, it is zero.
func (r *Replica) Flow() commit.Flow {
	if r.leading == 0 {
		return commit.Flow{}
	}
	flow := r.proposals.Flow()
	flow.Term, flow.Logged, flow.Acknowledged = r.leading, r.log.Last().Index, r.state.Applied()
	return flow
}
