package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/quarrylabs/quarry/internal/ledger/checkpoint"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// lagTicks is how long a follower may trail its leader and still count as synced.
const lagTicks tick = 40

// A peer is another scheduler.
type peer struct {
	id           uint64
	name         string
	votes        bool
	heard        tick
	disconnected bool               // since it was last heard
	standing     *wire.PeerStanding // the latest, or nil
	seen         raftlog.Position   // the progress in the last standing of its previous start
	ticket       commit.Ticket      // for its admission, while this node leads
	admitted     uint64             // the last that it was told of that
	owed         bool               // it is to be sent this node's standing
	answeredBeat bool               // since Raft last ran
	needsUpload  bool
	upload       checkpoint.Upload
}

// peers are the other members of the list, in its order.
type peers []*peer

func (ps peers) find(id uint64) *peer {
	if i := slices.IndexFunc(ps, func(p *peer) bool { return p.id == id }); i >= 0 {
		return ps[i]
	}
	return nil
}

func (ps peers) oweStandings() {
	for _, p := range ps {
		p.owed = true
	}
}

func (r *Replica) newPeer(member cluster.Member) *peer {
	return &peer{id: member.ID, name: member.Name, heard: never, upload: checkpoint.Upload{
		Send:   func(message *wire.LedgerMessage) { r.send(member.ID, message) },
		Report: func(status raft.SnapshotStatus) { r.node.ReportSnapshot(member.ID, status) },
	}}
}

func (p *peer) revision() uint64 { return p.standing.GetMembers().GetRevision() }

func (r *Replica) send(to uint64, message *wire.LedgerMessage) {
	message.Revision, message.Ledger, message.Founded = r.members.Revision, uint64(r.log.Identity()), r.log.Founded() != 0
	r.env.Send(to, message)
}

func (r *Replica) hears(p *peer) bool { return r.now-p.heard <= silenceTicks }

// Disconnected says that a scheduler's connection broke. It only hastens what silence would bring about.
func (r *Replica) Disconnected(id uint64) {
	p := r.peers.find(id)
	if p == nil {
		return
	}
	if p.disconnected = true; r.node.Leader() == id {
		r.loseLeader(id)
	}
}

// sendStandings runs when all is on disk, so a standing covers every acknowledgement sent before it.
func (r *Replica) sendStandings() {
	for _, p := range r.peers {
		admits := p.ticket.Proven(r.state.Applied())
		if !p.owed && admits == p.admitted {
			continue
		}
		p.owed, p.admitted = false, admits
		standing := r.standing()
		standing.Answer, standing.Admits, standing.Seen = p.standing.GetQuestion(), admits, p.seen.Wire()
		r.send(p.id, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Standing{Standing: standing}})
	}
}

func (r *Replica) standing() *wire.PeerStanding {
	status, last, doubted := r.node.BasicStatus(), r.log.Last(), r.origin.Doubt() != provenance.None
	leads, led := status.Lead == r.id, false
	if leads {
		led = r.mostVoters(r.members, func(p *peer) bool { return r.hears(p) && p.standing.GetJoined() })
	} else if leader := r.peers.find(status.Lead); leader != nil {
		led = leader.standing.GetLed() || !leader.standing.GetLeads() // its word may be yet to come
	}
	return &wire.PeerStanding{
		Incarnation: r.incarnation, Question: r.question, Members: r.listed, Problem: r.problem,
		Term: status.GetTerm(), Last: last.Wire(), Applied: r.state.Applied(),
		Leads: leads, Synced: r.synced, Joined: r.gate.Joined(), Doubted: doubted,
		Foreign: r.origin.Doubt() == provenance.Foreign, Former: r.origin.Former(),
		Founds: r.founds(), Led: led, Forked: r.forkedIn != 0 && r.forkedIn == status.GetTerm(),
	}
}

// tickProblem works out what status is to say of this node.
func (r *Replica) tickProblem() {
	if len(r.forks.dirs) > 0 && r.now%retryTicks == 0 {
		r.forks.list()
	}
	if r.problem = r.gate.Waiting(r.view()); r.problem == "" {
		r.problem = r.forks.alarm()
	}
}

// Problems says, of each scheduler that has one, whom it waits for or what alarm it has raised.
func (r *Replica) Problems() map[string]string {
	problems := map[string]string{r.config.Name: r.problem}
	for _, p := range r.peers {
		if r.hears(p) {
			problems[p.name] = p.standing.GetProblem()
		}
	}
	maps.DeleteFunc(problems, func(_, problem string) bool { return problem == "" })
	return problems
}

// Forks counts the other histories of the ledger that this node keeps.
func (r *Replica) Forks() int { return len(r.forks.dirs) }

func (r *Replica) receiveStanding(p *peer, standing *wire.PeerStanding) {
	if last := p.standing; standing.GetIncarnation() != last.GetIncarnation() {
		r.question++
		r.peers.oweStandings()
		if last.GetJoined() && !last.GetDoubted() {
			p.seen = progressOf(last.GetTerm(), raftlog.PositionOf(last.GetLast()), last.GetApplied())
		}
	}
	p.owed = p.owed || standing.GetQuestion() != p.standing.GetQuestion()
	p.standing = standing
	if r.leading != 0 && !standing.GetJoined() {
		p.ticket.Issue(standing.GetIncarnation(), r.log.Last().Index)
	}
	if !r.gate.Joined() {
		r.receiveAdmission(p, standing)
	}
	r.decide()

	switch r.node.Leader() {
	case p.id:
		if !standing.GetLeads() {
			r.loseLeader(p.id)
		}
	case r.id:
		last, match := raftlog.PositionOf(standing.GetLast()), r.node.Progress(p.id).Match
		if last.Index < match || last.Before(r.log.At(match)) {
			r.node.ResetProgress(p.id, p.votes)
		}
		if standing.GetForked() && standing.GetTerm() == r.node.Term() {
			r.replaceStore(p)
		}
	}
}

func (r *Replica) updateSynced() {
	status := r.node.BasicStatus()
	if leader := r.peers.find(status.Lead); r.leading != 0 || leader != nil && r.matches(leader.standing) {
		r.caughtUp = r.now
	}
	synced := r.mayLead() && r.origin.Doubt() == provenance.None && r.now-r.caughtUp <= lagTicks
	if synced == r.synced {
		return
	}
	r.synced = synced
	r.peers.oweStandings()
	if synced {
		r.download.Clean()
	}
}

// matches reports whether this node has applied what a leader had.
func (r *Replica) matches(leader *wire.PeerStanding) bool {
	applied := r.log.At(r.state.Applied())
	return leader.GetLeads() && applied.Term == leader.GetTerm() && applied.Index >= leader.GetApplied()
}
