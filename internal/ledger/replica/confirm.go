package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file joins package commit to Raft.

// An Assurance is what Confirm waits for.
type Assurance = commit.Assurance

// The assurances.
const (
	Led       = commit.Led
	Durable   = commit.Durable
	Witnessed = commit.Witnessed
)

// The errors of Confirm.
var (
	ErrNotLeader   = commit.ErrNotLeader
	ErrUnconfirmed = commit.ErrUnconfirmed
)

// Confirm calls done with nil once it can give an assurance.
func (r *Replica) Confirm(term uint64, assurance Assurance, done func(error)) {
	if term == 0 || term != r.leading {
		done(ErrNotLeader)
		return
	}
	r.barrier.Add(assurance, r.state.Applied(), r.clock(), done)
}

// startBarriers starts the read index that the waiters need, and the entry that the tickets do.
func (r *Replica) startBarriers() {
	if r.leading == 0 {
		return
	}
	if number := r.barrier.NextRead(); number != 0 {
		r.node.ReadIndex(binary.BigEndian.AppendUint64(nil, number))
	}
	needed := r.witnesses.Needed()
	for _, p := range r.peers {
		needed = max(needed, p.ticket.Index)
	}
	if needed > r.log.Last().Index {
		_ = r.node.Propose(nil) // dropped during a hand-over, and then tried again
	}
}

func (r *Replica) noteReads(reads []raft.ReadState) {
	for _, read := range reads {
		r.barrier.NoteRead(binary.BigEndian.Uint64(read.RequestCtx))
	}
}

func (r *Replica) settleBarriers() {
	if r.leading == 0 {
		return
	}
	applied := r.log.At(r.state.Applied())
	var everywhere uint64
	if !r.barrier.Idle() {
		everywhere = r.log.Last().Index
		for _, p := range r.peers {
			everywhere = min(everywhere, r.node.Progress(p.id).Match)
		}
	}
	wanted := r.barrier.Settle(r.witnesses.Progress(applied.Index, everywhere, r.clock()), r.clock())
	spread := r.members.Revision > 0 && r.spread()
	if r.change.announce {
		r.change.announce, wanted = false, applied.Index+1
	}
	r.witnesses.Tell(commit.Report{Applied: applied, Spread: spread}, wanted, r.clock())
}

func (r *Replica) attest(witness string, told *wire.Attestation) {
	told.Asker, told.Revision, told.Ledger = r.incarnation, r.members.Revision, uint64(r.log.Founded())
	r.env.Attest(witness, told)
}

// Attested takes a cache node's reply.
func (r *Replica) Attested(witness string, reply *wire.Attestation) {
	if reply.GetAsker() != r.incarnation || r.disk.Failure() != nil {
		return
	}
	if theirs := reply.GetLedger(); r.log.Founded().Differs(raftlog.Identity(theirs)) {
		r.fail(r.forks.noteOnce(raftlog.Position{Term: theirs}, witness+" has witnessed a ledger that was founded separately"))
		reply = &wire.Attestation{Incarnation: reply.GetIncarnation(), Revision: reply.GetRevision(), Doubted: true}
	}
	if r.gate.Note(witness, reply); r.gate.Outdated() {
		if r.node.BasicStatus().RaftState != raft.StateFollower {
			r.stepDown()
		}
		return
	}
	if r.leading == 0 {
		r.decide()
		return
	}
	if previous := raftlog.PositionOf(reply.GetPrevious()); previous.Term < r.leading && r.log.Lacks(previous) {
		r.fail(r.forks.noteOnce(previous, witness+" has witnessed an entry that this ledger lacks"))
	}
	r.change.noteSpare(r.members, witness)
	r.witnesses.Note(witness, reply, r.log.Last().Index, r.clock())
	r.node.RaiseTerm(r.witnesses.Fence())
}
