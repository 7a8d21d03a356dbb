// Package group is what one scheduler knows of the others: the list of members in force, and what each has lately said.
package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Silence is the time after which a peer is taken for gone. Its 600 ms are six heartbeats, or four of the
// transport's pulses, and leave a paused leader's successor over a second of the 2 s that this may cost.
const Silence raftnode.Tick = 12

// A Peer is another scheduler.
type Peer struct {
	ID           uint64
	Name         string
	Votes        bool
	Heard        raftnode.Tick      // when its last message of any kind came
	Disconnected bool               // since it was last heard
	Standing     *wire.PeerStanding // the latest, or nil
	Seen         raftlog.Position   // the progress in the last standing of its previous start
	Owed         bool               // it is to be sent this node's standing
	Admitted     uint64             // the start of it that this node last said it admits

	stranger *wire.PeerStanding // the latest, if that was of another ledger
	met      raftnode.Tick      // when that came
}

// Revision returns that of the peer's list.
func (p *Peer) Revision() uint64 { return p.Standing.GetMembers().GetRevision() }

// A Group belongs to one goroutine.
type Group struct {
	ID      uint64 // of this node
	Name    string
	Now     raftnode.Tick // since this node started
	Members cluster.Members
	Listed  *wire.MemberList // Members, for standings
	Peers   []*Peer          // in the order of the list
	// Question changes whenever a peer is seen to have restarted. The answers to one question
	// are thus all newer than any loss of memory among those who give them.
	Question uint64
}

// Arrange puts a list in force, and keeps what is known of the peers that stay.
func (g *Group) Arrange(members cluster.Members) {
	var peers []*Peer
	for _, member := range members.Schedulers {
		if member.ID == g.ID {
			continue
		}
		p := g.Find(member.ID)
		if p == nil {
			p = &Peer{ID: member.ID, Name: member.Name, Heard: raftnode.Never}
		}
		p.Votes, p.Owed = member.State.Votes(), true
		peers = append(peers, p)
	}
	g.Members, g.Listed, g.Peers = members, wire.FromMembers(members), peers
}

// Find returns a peer, or nil.
func (g *Group) Find(id uint64) *Peer {
	if i := slices.IndexFunc(g.Peers, func(p *Peer) bool { return p.ID == id }); i >= 0 {
		return g.Peers[i]
	}
	return nil
}

// In reports whether this node is in a list.
func (g *Group) In(members cluster.Members) bool {
	return slices.ContainsFunc(members.Schedulers, g.isSelf)
}

// Votes reports whether this node is a voter.
func (g *Group) Votes() bool { return slices.ContainsFunc(g.Members.Voters(), g.isSelf) }

func (g *Group) isSelf(member cluster.Member) bool { return member.ID == g.ID }

// Note takes a peer's standing.
func (g *Group) Note(p *Peer, standing *wire.PeerStanding) {
	if last := p.Standing; standing.GetIncarnation() != last.GetIncarnation() {
		g.Question++
		g.OweStandings()
		if last.GetJoined() && !last.GetDoubted() {
			p.Seen = raftlog.Progress(last.GetTerm(), raftlog.PositionOf(last.GetLast()), last.GetApplied())
		}
	}
	p.Owed = p.Owed || standing.GetQuestion() != p.Standing.GetQuestion()
	p.Standing, p.stranger = standing, nil
}

// NoteStranger takes the standing, if any, of a scheduler that has another ledger. It serves only to tell operators.
func (g *Group) NoteStranger(id uint64, standing *wire.PeerStanding) {
	if p := g.Find(id); p != nil && standing != nil {
		p.stranger, p.met = standing, g.Now
	}
}

// Stranger returns a peer's standing if it has lately shown another ledger, and otherwise nil.
func (g *Group) Stranger(p *Peer) *wire.PeerStanding {
	if g.Now-p.met > Silence {
		return nil
	}
	return p.stranger
}

// OweStandings notes that every peer is to be sent this node's standing.
func (g *Group) OweStandings() {
	for _, p := range g.Peers {
		p.Owed = true
	}
}

// Hears reports whether a peer has been heard lately.
func (g *Group) Hears(p *Peer) bool { return g.Now-p.Heard <= Silence }

// Fit reports whether a peer could carry the group.
func (g *Group) Fit(p *Peer) bool { return g.Hears(p) && !p.Disconnected && p.Standing.GetSynced() }

// Most reports whether this node and the peers that pass a test are a majority of a list's voters.
func (g *Group) Most(members cluster.Members, test func(*Peer) bool) bool {
	voters, passed := members.Voters(), 0
	for _, voter := range voters {
		if p := g.Find(voter.ID); voter.ID == g.ID || p != nil && test(p) {
			passed++
		}
	}
	return 2*passed > len(voters)
}

// Spread reports whether most voters have the list that is in force.
func (g *Group) Spread() bool {
	return g.Most(g.Members, func(p *Peer) bool { return p.Revision() == g.Members.Revision && p.Standing.GetJoined() })
}

// ConfState returns the list as Raft's configuration.
func (g *Group) ConfState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, member := range g.Members.Schedulers {
		if member.State.Votes() {
			state.Voters = append(state.Voters, member.ID)
		} else {
			state.Learners = append(state.Learners, member.ID)
		}
	}
	return state
}
