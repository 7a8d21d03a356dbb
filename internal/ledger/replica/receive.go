package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Receive takes a message from another scheduler. From one that is not a peer it takes only a newer list.
func (r *Replica) Receive(from uint64, message *wire.LedgerMessage) {
	if r.store.Failed() {
		return
	}
	if r.meetForeign(message) || r.meetLedger(message) {
		r.group.NoteStranger(from, message.GetStanding())
		return
	}
	r.Learn(message.GetStanding().GetMembers())
	p := r.group.Find(from)
	if p == nil || !r.group.In(r.group.Members) || r.store.Failed() {
		return
	}
	p.Heard, p.Disconnected = r.group.Now, false
	if message.GetRevision() != r.group.Members.Revision && message.GetStanding() == nil {
		return
	}
	switch kind := message.GetKind().(type) {
	case *wire.LedgerMessage_Standing:
		r.receiveStanding(p, kind.Standing)
	case *wire.LedgerMessage_Raft:
		r.shield.receive(p, kind.Raft, raftlog.Identity(message.GetLedger()))
	case *wire.LedgerMessage_Stored:
		r.pairing.hear(p, kind.Stored)
	case *wire.LedgerMessage_Offer:
		if r.joining.gate.Joined() && !r.store.Log.Unrelated(raftlog.Identity(message.GetLedger())) {
			r.catchUp.receiveOffer(from, kind.Offer)
		}
	case *wire.LedgerMessage_Want:
		r.catchUp.uploadTo(from).Serve(kind.Want)
	case *wire.LedgerMessage_Chunk:
		r.catchUp.download.Receive(kind.Chunk)
	}
}

// meetForeign reports whether a message is a standing, and one of the two disks has strayed from another cluster.
// A whole cluster may take its disks along to new credentials. They know each other by the key that they come from, or
// until they have a leader, by their ledger's identity. Later that proves too little, since copies of one ledger
// may have gone on under two keys. An empty disk hears anybody.
func (r *Replica) meetForeign(message *wire.LedgerMessage) (unrelated bool) {
	standing, own := message.GetStanding(), r.store.Log.Identity()
	switch {
	case standing.GetLast().GetIndex() == 0, r.store.Log.Last().Index == 0:
		return false
	case standing.GetFormer() == r.store.Origin.Former():
		return false
	case own != 0 && own == raftlog.Identity(message.GetLedger()) && r.store.Doubted() && standing.GetDoubted():
		return false
	case r.store.Foreign() && standing.GetLed():
		r.store.GiveUp("this data directory was another cluster's")
	}
	return r.store.Foreign() || standing.GetForeign()
}

// meetLedger reports whether a message is from a scheduler that has another ledger for good. One whose ledger has a newer
// list, or the same list and a leader, makes this node give up its own, unless that has builds: only an operator can weigh those.
func (r *Replica) meetLedger(message *wire.LedgerMessage) (other bool) {
	if !message.GetFounded() || !r.store.Log.Unrelated(raftlog.Identity(message.GetLedger())) {
		return false
	}
	standing, theirs, own := message.GetStanding(), message.GetRevision(), r.group.Members.Revision
	if standing == nil {
		return true
	}
	if (theirs > own || theirs == own && standing.GetLed()) && r.store.Dispensable() {
		r.Learn(standing.GetMembers())
		r.store.GiveUp("this scheduler's ledger was founded separately from the cluster's")
	} else {
		r.store.Fail(r.store.Forks.Note(raftlog.Position{Term: message.GetLedger()},
			"another scheduler has a ledger that was founded separately; empty the directories of the schedulers whose ledger is to be given up"))
	}
	return true
}

// Disconnected says that a scheduler's connection broke. It only hastens what silence would bring about.
func (r *Replica) Disconnected(id uint64) {
	p := r.group.Find(id)
	if p == nil {
		return
	}
	if p.Disconnected = true; r.node.Leader() == id {
		r.Election.LoseLeader(id)
	}
}

// Attested takes a cache node's reply.
func (r *Replica) Attested(witness string, reply *wire.Attestation) {
	if reply.GetAsker() != r.incarnation || r.store.Failed() {
		return
	}
	if theirs := reply.GetLedger(); r.store.Log.Unrelated(raftlog.Identity(theirs)) {
		r.store.Fail(r.store.Forks.Note(raftlog.Position{Term: theirs}, witness+" has witnessed a ledger that was founded separately"))
		reply = &wire.Attestation{Incarnation: reply.GetIncarnation(), Revision: reply.GetRevision(), Doubted: true}
	}
	if list := reply.GetMembers(); list.GetRevision() > r.witnessed.GetRevision() {
		r.witnessed = list
	}
	switch r.joining.gate.Note(witness, reply); {
	case r.joining.gate.Outdated():
		if r.node.BasicStatus().RaftState != raft.StateFollower {
			r.stepDown()
		}
	case r.Lead.term == 0:
		r.joining.decide()
	default:
		r.Changes.noteAnswer(witness)
		r.Lead.attested(witness, reply)
	}
}

// Overrule says what this node waits for. With force, it stops waiting, and goes on with the longest log in reach.
func (r *Replica) Overrule(force bool) (*wire.RejoinReport, error) { return r.OverruleFor(nil, force) }

// OverruleFor is Overrule that refuses unless that log ends at keep, if that is given.
func (r *Replica) OverruleFor(keep *wire.LogPosition, force bool) (*wire.RejoinReport, error) {
	return r.joining.overrule(keep, force)
}

// Relist takes the newest list that a witness has told of, and reports whether this node's was outdated.
// Only an operator has it do so, before an overrule: while a scheduler that has that list may return, so may its ledger.
func (r *Replica) Relist() (outdated bool) {
	if outdated = r.joining.gate.Outdated(); outdated {
		r.Learn(r.witnessed)
	}
	return outdated
}

// Found says whether a permit would found a ledger now. It takes one that names this start.
func (r *Replica) Found(request *wire.FoundRequest) *wire.FoundReport {
	return r.joining.found(request)
}
