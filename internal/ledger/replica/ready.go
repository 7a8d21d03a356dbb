package replica

import (
	"errors"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// advance does all that Raft asks for. Afterwards its log is on disk, and all that is committed is applied.
func (r *Replica) advance() {
	prompt := func() {
		r.Lead.submit()
		r.pairing.commit()
	}
	for prompt(); !r.store.Failed() && r.node.HasReady(); prompt() {
		ready := r.node.Ready()
		if !r.store.Fail(r.handle(ready)) {
			r.node.Advance(ready)
			r.Lead.noteReads(ready.ReadStates)
			r.catchUp.startUploads()
		}
	}
	clear(r.shield.answered)
}

func (r *Replica) handle(ready raft.Ready) error {
	for _, entry := range ready.Entries { // while the disks sync them
		r.State().Prepare(entry.GetData())
	}
	status, log := r.node.BasicStatus(), r.store.Log
	leads := status.RaftState == raft.StateLeader
	if !leads || status.GetTerm() != r.Lead.term {
		r.stopLeading()
	}
	if ready.SoftState != nil {
		if r.group.OweStandings(); leads && r.stopwatch.Read().GetTerm() != status.GetTerm() {
			r.stopwatch.Elected(status.GetTerm(), log.Last().Term)
		}
	}
	// A new term is a sign of an election, unless the ledger is to begin in it.
	first := status.GetTerm() == r.joining.gate.Term() && log.Last().Unwritten()
	if term, vote := log.Vote(); term != status.GetTerm() && !first || vote != status.GetVote() {
		r.Election.AwaitVote()
	}
	if committed := ready.CommittedEntries; r.Lead.term != 0 && (len(committed) == 0 || committed[len(committed)-1].GetIndex() <= log.Last().Index) {
		// An established leader's messages promise nothing about its own disk, and what it
		// has committed does not depend on the new entries. So neither waits for the sync.
		r.shield.sendAll(ready.Messages)
		if err := r.apply(committed); err != nil {
			return err
		}
		return r.save(status, ready.Entries)
	}
	committed := ready.CommittedEntries
	if term, _ := log.Vote(); term == status.GetTerm() && precede(committed, ready.Entries) {
		// They are on this disk already, so a cell's results need not wait for the sync of later ones.
		if err := r.apply(committed); err != nil {
			return err
		}
		committed = nil
	}
	if err := r.save(status, ready.Entries); err != nil {
		return err
	}
	r.shield.sendAll(ready.Messages)
	if err := r.apply(committed); err != nil {
		return err
	}
	if leads && r.Lead.term == 0 && r.store.Applied().Term == status.GetTerm() {
		r.stopwatch.Lead(step.Ticks(r.State().Calendar().GetTicks()), r.State().Position().Facts)
		r.Lead.begin(status.GetTerm())
	}
	return nil
}

// precede reports whether there are entries of both kinds, and all that are committed come before those to be saved.
func precede(committed, unsaved []*raftpb.Entry) bool {
	return len(committed) > 0 && len(unsaved) > 0 && committed[len(committed)-1].GetIndex() < unsaved[0].GetIndex()
}

func (r *Replica) save(status raft.BasicStatus, entries []*raftpb.Entry) error {
	if err := r.store.Log.Save(status.GetTerm(), status.GetVote(), entries); err != nil {
		return err
	}
	if status.RaftState == raft.StateLeader && len(entries) > 0 {
		r.pairing.tell()
	}
	return r.joining.noteSaved()
}

func (r *Replica) apply(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	outcomes, err := r.store.Apply(entries)
	if err != nil {
		return err
	}
	r.Lead.proposals.Applied(len(entries))
	if len(outcomes) > 0 {
		r.env.Applied(outcomes)
	}
	if r.store.Log.Size() < r.logBytes {
		return nil
	}
	return r.store.Log.Trim(r.logBytes, r.catchUp.needed())
}

// installDownload swaps in a checkpoint that has arrived whole.
func (r *Replica) installDownload() {
	dir, last, from := r.catchUp.take()
	if dir == "" {
		return
	}
	if err := r.store.Install(dir, last, r.load); errors.Is(err, disk.ErrBadCheckpoint) {
		slog.Warn("asking the leader for another checkpoint", "error", err)
		r.catchUp.download.Refuse()
		return
	} else if r.store.Fail(err) {
		return
	}
	r.shield.forkedIn = 0
	r.joining.gate.ForgetVote(last.Term) // the store holds the leader's vote, in place of any that this node cast
	r.Election.AwaitVote()
	r.acknowledge(from, last.Term, last.Index)
}
