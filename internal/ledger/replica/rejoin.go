package replica

import (
	"fmt"
	"log/slog"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file joins package rejoin to Raft and the disk.

func (r *Replica) view() rejoin.View {
	status := r.node.BasicStatus()
	v := rejoin.View{
		Now: r.clock(), Incarnation: r.incarnation, Doubt: r.origin.Doubt(), Votes: r.votes(),
		Term: status.GetTerm(), Last: r.log.Last(), HasLeader: status.Lead != 0, Founds: r.founds(),
	}
	for _, p := range r.peers {
		peer := rejoin.Peer{Name: p.name, Votes: p.votes, Heard: r.hears(p)}
		if p.standing.GetAnswer() == r.question && p.revision() == r.members.Revision {
			peer.Answer = p.standing
		}
		v.Peers = append(v.Peers, peer)
	}
	return v
}

func (r *Replica) founds() bool {
	return r.gate.Founds(r.config.Permit, rejoin.Disk{Doubt: r.origin.Doubt(), Last: r.log.Last(), Applied: r.log.At(r.state.Applied())})
}

func (r *Replica) mayLead() bool { return r.gate.Supports(r.log.Last(), r.origin.Doubt()) }

func (r *Replica) decide() {
	if r.disk.Failure() == nil && r.node.Leader() == 0 {
		r.moveGate(func() { r.gate.Decide(r.view()) })
	}
}

// moveGate has Raft follow a change of the gate.
func (r *Replica) moveGate(change func()) {
	joined := r.gate.Joined()
	if change(); r.gate.Joined() && !joined {
		r.loseLeader(0)
		r.peers.oweStandings()
	}
	r.node.RaiseTerm(r.gate.Term())
}

// progressOf returns a pair that never falls on one disk. Entries of an earlier term may yet be replaced.
func progressOf(term uint64, last raftlog.Position, applied uint64) raftlog.Position {
	if last.Term == term {
		return last
	}
	return raftlog.Position{Term: term, Index: applied}
}

// reach returns the most that progressOf can have given for this disk.
func (r *Replica) reach() raftlog.Position {
	term, _ := r.log.Vote()
	return raftlog.Position{Term: term, Index: r.log.Last().Index}
}

// checkOrigin looks for signs of forgetting on a disk that has just been opened.
func (r *Replica) checkOrigin() error {
	found := provenance.None
	if last := r.log.Last(); last.Restored() {
		found = provenance.Restored
	} else if last.Index == 0 {
		found = provenance.Empty
	}
	if found != provenance.None && r.origin.Doubt() == provenance.Foreign {
		r.origin.Disown()
	}
	if r.origin.Doubt() == provenance.Foreign && r.members.Revision > 0 {
		// That cluster's list of members would spread through this one.
		return fmt.Errorf("%s is of another cluster, and members have changed: use an empty directory, or restore a backup into one", r.config.Dir)
	}
	if err := r.origin.Check(found, r.reach()); err != nil {
		return err
	}
	// A loss of power has erased the mark, and the first write may be long in coming.
	term, _ := r.log.Vote()
	r.origin.Advance(progressOf(term, r.log.Last(), r.state.Applied()).Max(r.config.Machine.Recall()))
	r.spendPermit()
	return nil
}

// spendPermit runs before a disk that is above doubt acknowledges anything.
func (r *Replica) spendPermit() {
	if r.config.Permit == cluster.NoPermit || r.origin.Doubt() != provenance.None {
		return
	}
	r.config.Permit = cluster.NoPermit
	if err := r.config.SpendPermit(); err != nil {
		slog.Warn(`take "permit" out of this scheduler's file, or empty disks could found a second cluster`, "error", err)
	}
}

// meetLedger reports whether a message is from a scheduler that has another ledger for good. One whose ledger has a
// newer list, or the same list and a leader, makes this node give up its own: the others cannot count on what it forgot.
func (r *Replica) meetLedger(message *wire.LedgerMessage) (other bool) {
	theirs, standing := raftlog.Identity(message.GetLedger()), message.GetStanding()
	if !message.GetFounded() || !r.log.Founded().Differs(theirs) {
		return false
	}
	if revision := message.GetRevision(); standing != nil && (revision > r.members.Revision || revision == r.members.Revision && standing.GetLed()) {
		r.Learn(standing.GetMembers())
		r.giveUp(r.log.Last(), "this scheduler's ledger was founded separately from the cluster's")
	} else if standing != nil {
		r.fail(r.forks.noteOnce(raftlog.Position{Term: uint64(theirs)}, "another scheduler has a ledger that was founded separately"))
	}
	return true
}

// meetForeign reports whether a standing is of unrelated data. A whole cluster may take its disks along to new
// credentials. But one disk that strays into another cluster may have its very terms and indexes, and must go.
func (r *Replica) meetForeign(standing *wire.PeerStanding) (unrelated bool) {
	if standing.GetLast().GetIndex() == 0 || standing.GetFormer() == r.origin.Former() {
		return false
	}
	if r.origin.Doubt() == provenance.Foreign {
		r.giveUp(r.log.Last(), "this data directory was another cluster's")
		return true
	}
	return standing.GetForeign()
}

// receiveAdmission takes what a peer says of this node, which has yet to join.
func (r *Replica) receiveAdmission(p *peer, standing *wire.PeerStanding) {
	if r.origin.Doubt() == provenance.None && r.reach().Before(raftlog.PositionOf(standing.GetSeen())) {
		r.fail(r.origin.Distrust(provenance.Contradicted))
	}
	if standing.GetAdmits() != r.incarnation || p.revision() != r.members.Revision {
		return
	}
	applied := raftlog.Position{Term: standing.GetTerm(), Index: standing.GetApplied()}
	if r.log.Last().Restored() && applied.Unrestored() {
		r.giveUp(r.log.Last(), "a backup was restored into a cluster that has a ledger")
		return
	}
	r.moveGate(func() { r.gate.Admit(applied) })
}

// noteSaved runs after each write of the log, and before anyone is told of it.
func (r *Replica) noteSaved() error {
	status, last := r.node.BasicStatus(), r.log.Last()
	if r.origin.Doubt() != provenance.None && status.Lead != 0 && last.Term == status.GetTerm() && r.gate.Reached(last) {
		r.peers.oweStandings()
		if err := r.origin.Trust(); err != nil {
			return err
		}
		r.spendPermit()
	}
	term, _ := r.log.Vote()
	r.origin.Advance(progressOf(term, last, r.state.Applied()))
	return nil
}

// keepHighWater stores a witness's word while it is all that holds this node back, so that a restart does not end the wait.
func (r *Replica) keepHighWater() {
	r.gate.Belong(r.log.Founded())
	mark := r.gate.HighWater()
	if mark.Before(r.origin.HighWater().Position) || r.node.Leader() == 0 && r.log.Last().Before(mark.Position) {
		r.fail(r.origin.SetHighWater(mark))
	}
}

// Overrule says what this node waits for. With force, it stops waiting.
func (r *Replica) Overrule(force bool) (report *wire.RejoinReport, err error) {
	v := r.view()
	report = &wire.RejoinReport{
		Led: v.HasLeader, Waiting: r.gate.Waiting(v), Silent: r.gate.Silent(v), Last: v.Last.Wire(), HighWater: r.gate.HighWater().Wire(),
	}
	if force {
		r.moveGate(func() { err = r.gate.Overrule(v) })
	}
	return report, err
}
