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

// advance does all that Raft asks for. Afterwards its log is on disk, and all that is committed is applied.
func (r *Replica) advance() {
	for r.submitProposals(); r.disk.Failure() == nil && r.node.HasReady(); r.submitProposals() {
		ready := r.node.Ready()
		if !r.fail(r.handle(ready)) {
			r.node.Advance(ready)
			r.noteReads(ready.ReadStates)
			r.startUploads()
		}
	}
	for _, p := range r.peers {
		p.answeredBeat = false
	}
}

func (r *Replica) handle(ready raft.Ready) error {
	status := r.node.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if !leads || status.GetTerm() != r.leading {
		r.stopLeading()
	}
	if ready.SoftState != nil {
		r.peers.oweStandings()
	}
	// A new term is a sign of an election, unless the ledger is to begin in it.
	first := status.GetTerm() == r.gate.Term() && r.log.Last().Unwritten()
	if term, vote := r.log.Vote(); term != status.GetTerm() && !first || vote != status.GetVote() {
		r.awaitElection()
	}
	if r.leading != 0 && r.allSaved(ready.CommittedEntries) {
		// An established leader's messages promise nothing about its own disk, and what it
		// has committed does not depend on the new entries. So neither waits for the sync.
		r.sendRaft(ready.Messages)
		if err := r.apply(ready.CommittedEntries); err != nil {
			return err
		}
		return r.save(status, ready.Entries)
	}
	if err := r.save(status, ready.Entries); err != nil {
		return err
	}
	r.sendRaft(ready.Messages)
	if err := r.apply(ready.CommittedEntries); err != nil {
		return err
	}
	if leads && r.leading == 0 && r.log.At(r.state.Applied()).Term == status.GetTerm() {
		r.leading = status.GetTerm()
		r.witnesses = commit.NewWitnesses(r.leading, r.members.Witnesses, r.clock(), r.attest)
		slog.Info("leading the ledger", "term", r.leading)
		r.env.Lead(r.leading)
	}
	return nil
}

func (r *Replica) save(status raft.BasicStatus, entries []*raftpb.Entry) error {
	if err := r.log.Save(status.GetTerm(), status.GetVote(), entries); err != nil {
		return err
	}
	return r.noteSaved()
}

func (r *Replica) allSaved(entries []*raftpb.Entry) bool {
	return len(entries) == 0 || entries[len(entries)-1].GetIndex() <= r.log.Last().Index
}

func (r *Replica) stopLeading() {
	if r.leading == 0 {
		return
	}
	slog.Info("no longer leading the ledger", "term", r.leading)
	r.leading = 0
	r.proposals.Reset()
	r.env.Follow()
	r.barrier.Abandon()
	r.change, r.witnesses = change{}, nil
	for _, p := range r.peers {
		p.ticket = commit.Ticket{}
	}
}

func (r *Replica) sendRaft(messages []*raftpb.Message) {
	for _, message := range messages {
		p := r.peers.find(message.GetTo())
		if p == nil {
			continue // the stand-in of ResetProgress
		}
		if message.GetType() == raftpb.MsgSnap {
			p.needsUpload = true
			continue
		}
		if r.canWait(p, message) {
			continue
		}
		r.lightenProbe(message)
		if data, err := proto.Marshal(message); !r.fail(err) {
			r.send(p.id, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Raft{Raft: data}, Bulk: message.GetType() == raftpb.MsgApp})
		}
	}
}

// canWait reports whether a message only tells a follower what is committed. The next append
// or heartbeat does that too, and sending it now would double the messages of a commit.
// After a heartbeat, such a message is also how Raft finds out that an append was lost.
func (r *Replica) canWait(p *peer, message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.GetEntries()) == 0 &&
		!p.answeredBeat && r.node.Progress(p.id).State == tracker.StateReplicate
}

func (r *Replica) apply(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	var batch wire.FactBatch
	for _, entry := range entries {
		if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(entry.GetData(), &batch); err != nil {
			return r.disk.Damaged(err)
		}
	}
	r.proposals.Applied(len(entries))
	index := entries[len(entries)-1].GetIndex()
	outcomes, err := r.state.Apply(index, batch.GetFacts())
	if err != nil {
		return err
	}
	r.state.Reached(entries[len(entries)-1].GetTerm())
	if len(outcomes) > 0 {
		r.env.Applied(outcomes)
	}
	r.log.Applied(index)
	if r.log.Size() < r.config.LogBytes {
		return nil
	}
	return r.log.Trim(r.config.LogBytes, r.neededByFollowers())
}
