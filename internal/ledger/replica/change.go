package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/election"
	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Changes are the changes of members that this node makes as a leader. Each passes through these stages.
// Any leader carries on from where the last one stopped.
//
//	decided   the list is applied, as an ordinary fact
//	in force  that fact is confirmed under the old list, and the leader switches
//	spread    most of its voters have it on disk
//	settled   most of its witnesses hold its revision, with the leader's term and position
type Changes struct {
	*base
	lead     *Lead
	election *election.Timer
	progress
}

// A progress lasts for one term.
type progress struct {
	proposed   uint64 // the last revision that this leader proposed
	asking     bool   // the voters, whether they are still there
	asked      raftnode.Tick
	trial      uint64 // an entry that they must have stored
	tried      raftnode.Tick
	confirming bool
	confirmed  *wire.MemberList // to be put in force at the end of the flush
	spare      string           // a cache node that answers, and could be a witness
}

func (c *Changes) noteAnswer(cache string) {
	if !slices.Contains(c.group.Members.Witnesses, cache) {
		c.spare = cache
	}
}

var (
	// ErrChanging means that an earlier change has yet to settle, that the lead is being handed over, or that the voters have yet to answer.
	ErrChanging = errors.New("another change of members is under way")
	// ErrUnsafe refuses a list most of whose voters or witnesses are not ready.
	ErrUnsafe = errors.New("the cluster would be left without a majority")
)

// Settled reports whether this node leads, and the last change of members is complete.
func (c *Changes) Settled() bool {
	if c.lead.term == 0 || max(c.proposed, c.store.State.Members().GetRevision()) > c.group.Members.Revision {
		return false
	}
	return c.group.Members.Revision == 0 || c.group.Spread() && c.lead.witnesses.MostHold(c.group.Members.Revision, c.store.State.Applied())
}

// Propose offers the list that Members().Next has made. It comes into force unless the lead is lost.
// A leader does not remove itself: it hands over, and its successor must be asked.
func (c *Changes) Propose(next cluster.Members) error {
	switch {
	case c.lead.term == 0:
		return commit.ErrNotLeader
	case !c.Settled() || next.Revision != c.group.Members.Revision+1:
		return ErrChanging
	case !c.group.Most(next, c.group.Fit):
		return fmt.Errorf("%w: most of its %d schedulers must be up and synced", ErrUnsafe, len(next.Voters()))
	case len(next.Witnesses) < len(c.group.Members.Witnesses) && !c.lead.witnesses.MostUp(next.Witnesses, c.group.Now.Duration()):
		return fmt.Errorf("%w: most of the cache nodes %q must be up", ErrUnsafe, next.Witnesses)
	case !c.group.In(next):
		c.election.HandOver()
		return ErrChanging
	case len(next.Voters()) != len(c.group.Members.Voters()) && !c.mostAnswer(next):
		return ErrChanging
	}
	c.record(next)
	return nil
}

func (c *Changes) record(list cluster.Members) {
	c.proposed, c.asking = list.Revision, false
	c.lead.Propose(c.lead.term, Encode(&wire.Fact{Kind: &wire.Fact_MembersChanged{MembersChanged: wire.FromMembers(list)}}))
}

// mostAnswer reports whether most of a list's voters have answered a question that its proposal raised, and stored an entry since.
// One that was heard lately may be gone, and one that has had nothing to write may have a dead disk.
func (c *Changes) mostAnswer(next cluster.Members) bool {
	g := c.group
	if !c.asking || g.Now-c.tried > quorumTicks {
		c.trial, c.tried = c.store.Log.Last().Index+1, g.Now
		_ = c.node.Propose(nil) // dropped during a hand-over, and then tried again
	}
	if !c.asking || g.Now-c.asked > group.Silence {
		c.asking, c.asked = true, g.Now
		g.Question++
		g.OweStandings()
	}
	return g.Most(next, func(p *group.Peer) bool {
		return g.Fit(p) && p.Standing.GetAnswer() == g.Question && c.node.Progress(p.ID).Match >= c.trial
	})
}

func (c *Changes) tick() {
	switch decided := c.store.State.Members(); {
	case c.lead.term == 0:
	case decided.GetRevision() > c.group.Members.Revision:
		c.confirmList(decided)
	case decided.GetRevision() < c.group.Members.Revision && c.proposed < c.group.Members.Revision:
		c.record(c.group.Members) // an overrule has given that fact up, and receipts are judged by it
	case c.Settled():
		c.promote()
	case c.group.Spread():
		c.lead.announce = true
	}
}

func (c *Changes) confirmList(decided *wire.MemberList) {
	if !c.group.In(wire.ToMembers(decided)) {
		c.election.HandOver()
	} else if !c.confirming {
		c.confirming = true
		c.lead.Confirm(c.lead.term, commit.Witnessed, func(err error) {
			if c.confirming = false; err == nil {
				c.confirmed = decided
			}
		})
	}
}

func (c *Changes) takeConfirmed() (list *wire.MemberList) {
	list, c.confirmed = c.confirmed, nil
	return list
}

// promote gives the vote to a scheduler that has caught up, makes a witness of a cache node that answers,
// or drops one from a zone that has too many: to make room for that node, or once there is no other to add.
func (c *Changes) promote() {
	learner := slices.IndexFunc(c.group.Members.Schedulers, func(m cluster.Member) bool {
		return m.State == cluster.Joining && c.group.Fit(c.group.Find(m.ID))
	})
	spares, spare := c.group.Members.SpareWitnesses(), c.spare
	surplus := c.group.Members.SurplusWitnesses()
	c.spare = ""
	switch {
	case learner >= 0:
		c.tryChange(func(m *cluster.Members) { m.Schedulers[learner].State = cluster.Serving })
	case slices.Contains(spares, spare) && len(c.group.Members.Witnesses) < c.group.Members.WitnessLimit():
		c.tryChange(func(m *cluster.Members) { m.Witnesses = append(m.Witnesses, spare) })
	case len(surplus) > 0 && (len(spares) == 0 || slices.Contains(spares, spare)):
		c.dropWitness(surplus)
	case c.group.Now%retryTicks == 0:
		for _, name := range spares {
			c.attest(name, &wire.Attestation{})
		}
	}
}

// dropWitness drops one that is down, or else the first.
func (c *Changes) dropWitness(names []string) {
	down := func(name string) bool { return !c.lead.witnesses.MostUp([]string{name}, c.group.Now.Duration()) }
	dropped := names[max(slices.IndexFunc(names, down), 0)]
	c.tryChange(func(m *cluster.Members) {
		m.Witnesses = slices.DeleteFunc(m.Witnesses, func(name string) bool { return name == dropped })
	})
}

// tryChange ignores a refusal, since the next tick tries again.
func (c *Changes) tryChange(edit func(*cluster.Members)) {
	if next, err := c.group.Members.Next(func(m *cluster.Members) error { edit(m); return nil }); err == nil {
		_ = c.Propose(next)
	}
}
