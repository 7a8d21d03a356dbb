package replica

import (
	"encoding/binary"
	"log/slog"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// MaxFactBytes bounds one encoded fact.
const MaxFactBytes = 128 << 20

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

// Within leaves out the fields that a protocol lacks.
func (p Proposal) Within(protocol int) Proposal {
	return Proposal{wire.Within(p.data, (*wire.Fact)(nil), protocol), p.last}
}

// A Lead joins package commit to Raft, for the terms that this node leads.
type Lead struct {
	*base
	term        uint64 // that the observer was told of, or 0
	proposals   commit.Queue
	barrier     commit.Barrier
	witnesses   *commit.Witnesses
	tickets     map[uint64]commit.Ticket // for the admission of peers
	shown, kept uint64                   // the last entry that a client may be told of, and the last whose application is known to be durable
	announce    bool                     // the witnesses are to be told of the list's revision at once
}

// Term returns the term that this node leads, or 0.
func (l *Lead) Term() uint64 { return l.term }

func (l *Lead) begin(term uint64) {
	l.term, l.tickets, l.shown, l.kept = term, map[uint64]commit.Ticket{}, 0, 0
	l.witnesses = commit.NewWitnesses(term, l.group.Members.Witnesses, l.group.Now.Duration(), l.attest)
	slog.Info("leading the ledger", "term", term)
	l.env.Lead(term)
}

func (l *Lead) end() {
	slog.Info("no longer leading the ledger", "term", l.term)
	l.term, l.witnesses, l.tickets, l.announce = 0, nil, nil, false
	l.proposals.Reset()
	l.env.Follow()
	l.barrier.Abandon()
}

// Propose adds a fact to the log, if this node leads term. It is applied, or else Follow is called.
// Facts keep their order, except that one of over commit.PartBytes may be overtaken, as may a quarantine that waits for it.
func (l *Lead) Propose(term uint64, proposal Proposal) {
	switch {
	case term == 0 || term != l.term:
	case proposal.last:
		l.proposals.AddLast(proposal.data)
	default:
		l.proposals.Add(proposal.data)
	}
}

// submit holds proposals back during a hand-over, in which Raft would drop them, since that may fail.
func (l *Lead) submit() {
	if l.term == 0 {
		return
	}
	if status := l.node.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != l.term || status.LeadTransferee != 0 {
		return
	}
	for entry := l.proposals.Next(); entry != nil; entry = l.proposals.Next() {
		_ = l.node.Propose(entry) // a leader that is not handing over drops nothing
	}
}

// Flow returns how far the proposals have come. On a node that does not lead, it is zero.
func (l *Lead) Flow() commit.Flow {
	if l.term == 0 {
		return commit.Flow{}
	}
	flow := l.proposals.Flow()
	flow.Term, flow.Logged, flow.Acknowledged = l.term, l.store.Log.Last().Index, l.store.State.Applied()
	return flow
}

// Confirm calls done with nil once it can give an assurance.
func (l *Lead) Confirm(term uint64, assurance commit.Assurance, done func(error)) {
	if term == 0 || term != l.term {
		done(commit.ErrNotLeader)
		return
	}
	if assurance > commit.Led {
		l.shown = l.store.State.Applied()
	}
	l.barrier.Add(assurance, l.store.State.Applied(), l.group.Now.Duration(), done)
}

func (l *Lead) issueTicket(p *group.Peer) {
	if l.term != 0 && !p.Standing.GetJoined() {
		ticket := l.tickets[p.ID]
		ticket.Issue(p.Standing.GetIncarnation(), l.store.Log.Last().Index)
		l.tickets[p.ID] = ticket
	}
}

// startBarriers starts the read index that the waiters need, and the entry that the tickets do.
func (l *Lead) startBarriers() {
	if l.term == 0 {
		return
	}
	if number := l.barrier.NextRead(); number != 0 {
		l.node.ReadIndex(binary.BigEndian.AppendUint64(nil, number))
	}
	needed := l.witnesses.Needed()
	for _, p := range l.group.Peers {
		needed = max(needed, l.tickets[p.ID].Index)
	}
	if needed > l.store.Log.Last().Index {
		_ = l.node.Propose(nil) // dropped during a hand-over, and then tried again
	}
}

func (l *Lead) noteReads(reads []raft.ReadState) {
	for _, read := range reads {
		l.barrier.NoteRead(binary.BigEndian.Uint64(read.RequestCtx))
	}
}

func (l *Lead) settleBarriers() {
	if l.term == 0 {
		return
	}
	applied, now := l.store.Applied(), l.group.Now.Duration()
	// Raft replaces an entry that is not applied without a word. Only one that is raises the alarm, should the ledger fork.
	if l.shown > l.kept {
		if l.kept = applied.Index; l.store.Fail(l.store.Disk.Sync()) {
			return
		}
	}
	var everywhere uint64
	if !l.barrier.Idle() {
		everywhere = l.store.Log.Last().Index
		for _, p := range l.group.Peers {
			everywhere = min(everywhere, l.node.Progress(p.ID).Match)
		}
	}
	wanted := l.barrier.Settle(l.witnesses.Progress(applied.Index, everywhere, now), now)
	if l.announce {
		l.announce, wanted = false, applied.Index+1
	}
	l.witnesses.Tell(commit.Report{Applied: applied, Spread: l.group.Members.Revision > 0 && l.group.Spread()}, wanted, now)
}

func (l *Lead) attested(witness string, reply *wire.Attestation) {
	if previous := raftlog.PositionOf(reply.GetPrevious()); previous.Term < l.term && l.store.Log.Lacks(previous) {
		l.store.Fail(l.store.Forks.Note(previous, witness+" has witnessed an entry that this ledger lacks"))
	}
	l.witnesses.Note(witness, reply, l.store.Log.Last().Index, l.group.Now.Duration())
	l.node.RaiseTerm(l.witnesses.Fence())
}
