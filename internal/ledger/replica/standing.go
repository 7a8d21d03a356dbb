package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/wire"
)

// lagTicks is how long a follower may trail its leader and still count as synced. Under load it always trails a
// little, and 2 s outlast a burst of results.
const lagTicks raftnode.Tick = 40

// A status is what operators are told of this node.
type status struct {
	caughtUp raftnode.Tick // when it last had all that the leader had applied
	synced   bool
	problem  string // whom it waits for, or what alarm it has raised
}

// sendStandings runs when all is on disk, so a standing covers every acknowledgement sent before it.
func (r *Replica) sendStandings() {
	for _, p := range r.group.Peers {
		admits := r.Lead.tickets[p.ID].Proven(r.store.State.Applied())
		if !p.Owed && admits == p.Admitted {
			continue
		}
		p.Owed, p.Admitted = false, admits
		standing := r.standing()
		standing.Answer, standing.Admits, standing.Seen = p.Standing.GetQuestion(), admits, p.Seen.Wire()
		standing.Stopwatch.Echo = p.Standing.GetStopwatch().GetUptime()
		r.send(p.ID, &wire.LedgerMessage{Kind: &wire.LedgerMessage_Standing{Standing: standing}})
	}
}

func (r *Replica) standing() *wire.PeerStanding {
	g, term, origin := r.group, r.node.Term(), r.store.Origin
	leads, led := r.node.Leader() == g.ID, false
	if leads {
		led = g.Most(g.Members, func(p *group.Peer) bool { return g.Hears(p) && p.Standing.GetSynced() })
	} else if leader := g.Find(r.node.Leader()); leader != nil {
		led = leader.Standing.GetLed() || !leader.Standing.GetLeads() // its word may be yet to come
	}
	return &wire.PeerStanding{
		Incarnation: r.incarnation, Question: g.Question, Members: g.Listed, Problem: r.status.problem,
		Term: term, Last: r.store.Log.Last().Wire(), Applied: r.store.State.Applied(),
		Leads: leads, Led: led, Synced: r.status.synced, Joined: r.joining.gate.Joined(), Founds: r.joining.founds(),
		Doubted: r.store.Doubted(), Foreign: origin.Doubt() == provenance.Foreign, Former: origin.Former(),
		Forked: term != 0 && term == r.shield.forkedIn, Stopwatch: r.stopwatch.Read(),
	}
}

func (r *Replica) receiveStanding(p *group.Peer, standing *wire.PeerStanding) {
	r.group.Note(p, standing)
	r.Lead.issueTicket(p)
	if !r.joining.gate.Joined() {
		r.joining.receiveAdmission(p)
	}
	r.joining.decide()
	if leader := r.node.Leader(); leader == p.ID || leader == 0 {
		r.stopwatch.Hear(standing.GetStopwatch(), r.node.Term(), standing.GetLeads())
	}

	switch r.node.Leader() {
	case p.ID:
		if !standing.GetLeads() {
			r.Election.LoseLeader(p.ID)
		}
	case r.group.ID:
		last, match := raftlog.PositionOf(standing.GetLast()), r.node.Progress(p.ID).Match
		if last.Index < match || last.Before(r.store.Log.At(match)) {
			r.node.ResetProgress(p.ID, p.Votes)
		}
		if standing.GetForked() && standing.GetTerm() == r.node.Term() {
			r.catchUp.replace(p)
		}
	}
}

func (r *Replica) updateSynced() {
	leader, applied := r.group.Find(r.node.Leader()), r.store.Applied()
	if r.Lead.term != 0 || leader != nil && leader.Standing.GetLeads() && applied.Term == leader.Standing.GetTerm() && applied.Index >= leader.Standing.GetApplied() {
		r.status.caughtUp = r.group.Now
	}
	synced := r.joining.mayLead() && !r.store.Doubted() && r.group.Now-r.status.caughtUp <= lagTicks
	if synced == r.status.synced {
		return
	}
	r.status.synced = synced
	r.group.OweStandings()
	if synced {
		r.catchUp.download.Clean()
	}
}

func (r *Replica) tickProblem() {
	if r.Forks() > 0 && r.group.Now%retryTicks == 0 {
		r.store.Forks.List()
	}
	problems := []string{r.store.Forks.Alarm(), r.estrangement(), r.joining.gate.Waiting(r.joining.view())}
	r.status.problem = strings.Join(slices.DeleteFunc(problems, func(problem string) bool { return problem == "" }), "; ")
}

// estrangement says why this node stays apart from some peers, unless it has a leader without them.
func (r *Replica) estrangement() string {
	var names []string
	for _, p := range r.group.Peers {
		if r.group.Stranger(p) != nil {
			names = append(names, p.Name)
		}
	}
	if len(names) == 0 || r.node.Leader() != 0 {
		return ""
	}
	return fmt.Sprintf("its ledger, of %d entries, is not that of %s: stop the schedulers whose ledger is not wanted, "+
		"and start them on their right directories, or on empty ones", r.store.Log.Last().Index, strings.Join(names, ", "))
}

// Synced reports whether this node votes and has caught up with a leader.
func (r *Replica) Synced() bool { return r.status.synced }

// Forks counts the other histories of the ledger that this node keeps.
func (r *Replica) Forks() int { return r.store.Forks.Count() }

// Problems says, of each scheduler that has one, whom it waits for or what alarm it has raised.
func (r *Replica) Problems() map[string]string {
	problems := map[string]string{r.group.Name: r.status.problem}
	for _, p := range r.group.Peers {
		if stranger := r.group.Stranger(p); stranger != nil {
			problems[p.Name] = stranger.GetProblem()
		} else if r.group.Hears(p) {
			problems[p.Name] = p.Standing.GetProblem()
		}
	}
	maps.DeleteFunc(problems, func(_, problem string) bool { return problem == "" })
	return problems
}
