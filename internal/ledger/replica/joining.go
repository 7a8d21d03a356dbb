package replica

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/election"
	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A joining shows package rejoin's gate what the node knows, and has Raft and the disk follow its decisions.
type joining struct {
	*base
	gate     *rejoin.Gate
	election *election.Timer
}

func (j *joining) view() rejoin.View {
	status := j.node.BasicStatus()
	v := rejoin.View{
		Now: j.group.Now.Duration(), Incarnation: j.incarnation, Doubt: j.store.Origin.Doubt(), Votes: j.group.Votes(),
		Term: status.GetTerm(), Last: j.store.Log.Last(), HasLeader: status.Lead != 0, Founds: j.founds(),
	}
	for _, p := range j.group.Peers {
		peer := rejoin.Peer{Name: p.Name, Votes: p.Votes, Heard: j.group.Hears(p)}
		if p.Standing.GetAnswer() == j.group.Question && p.Revision() == j.group.Members.Revision {
			peer.Answer = p.Standing
		}
		v.Peers = append(v.Peers, peer)
	}
	return v
}

func (j *joining) founds() bool { return j.covers(j.store.Origin.Permit()) }

func (j *joining) covers(permit cluster.Permit) bool {
	d := rejoin.Disk{Doubt: j.store.Origin.Doubt(), Last: j.store.Log.Last(), Applied: j.store.Applied()}
	foreign := func(p *group.Peer) bool { return p.Standing.GetForeign() }
	switch blank := d.Doubt == provenance.Empty && d.Applied.Index == 0; {
	case !permit.TakesOver():
	case blank && slices.ContainsFunc(j.group.Peers, foreign):
		return true // it goes along with a change of key, for which most disks must have the ledger
	case blank && j.store.HasSetAside(), j.store.Origin.Forgot():
		return false
	}
	return j.gate.Founds(permit, d)
}

func (j *joining) found(request *wire.FoundRequest) *wire.FoundReport {
	permit := cluster.Permit(request.GetPermit())
	report := &wire.FoundReport{Incarnation: j.incarnation, Begun: j.gate.Joined() || !j.store.Doubted()}
	report.Ready = !report.Begun && j.covers(permit) && j.gate.ReadyToFound(permit, j.view())
	if report.Ready && request.GetIncarnation() == j.incarnation && !j.store.Fail(j.store.Origin.Grant(permit)) {
		j.group.OweStandings()
		j.decide()
	}
	report.Agreed = j.founds() && !j.store.Failed()
	return report
}

func (j *joining) mayLead() bool { return j.gate.Supports(j.store.Log.Last(), j.store.Origin.Doubt()) }

func (j *joining) tick() {
	j.gate.Tick(j.view())
	j.decide()
	// A witness's word is stored while it is all that holds this node back, so that a restart does not end the wait.
	j.gate.Belong(j.store.Log.Founded())
	mark := j.gate.HighWater()
	if mark.Before(j.store.Origin.HighWater().Position) || j.node.Leader() == 0 && j.store.Log.Last().Before(mark.Position) {
		j.store.Fail(j.store.Origin.SetHighWater(mark))
	}
}

func (j *joining) decide() {
	if !j.store.Failed() && j.node.Leader() == 0 {
		j.moveGate(func() { j.gate.Decide(j.view()) })
	}
}

// moveGate has Raft follow a change of the gate.
func (j *joining) moveGate(change func()) {
	joined := j.gate.Joined()
	if change(); j.gate.Joined() && !joined {
		j.election.LoseLeader(0)
		j.group.OweStandings()
	}
	j.node.RaiseTerm(j.gate.Term())
}

// receiveAdmission takes what a peer says of this node, which has yet to join.
func (j *joining) receiveAdmission(p *group.Peer) {
	j.store.CheckSeen(raftlog.PositionOf(p.Standing.GetSeen()))
	if p.Standing.GetAdmits() != j.incarnation || p.Revision() != j.group.Members.Revision {
		return
	}
	applied := raftlog.Position{Term: p.Standing.GetTerm(), Index: p.Standing.GetApplied()}
	if j.store.Log.Last().Restored() && applied.Unrestored() {
		j.store.GiveUp("a backup was restored into a cluster that has a ledger")
		return
	}
	j.moveGate(func() { j.gate.Admit(applied) })
}

// noteSaved runs after each write of the log, and before anyone is told of it.
func (j *joining) noteSaved() error {
	if last := j.store.Log.Last(); j.store.Doubted() && j.node.Leader() != 0 && last.Term == j.node.Term() && j.gate.Reached(last) {
		j.group.OweStandings()
		if err := j.store.Trust(j.group.Listed); err != nil {
			return err
		}
	}
	j.store.Bookmark()
	return nil
}

func (j *joining) overrule(keep *wire.LogPosition, force bool) (report *wire.RejoinReport, err error) {
	v := j.view()
	report = &wire.RejoinReport{
		Led: v.HasLeader, Waiting: j.gate.Waiting(v), Silent: j.gate.Silent(v), Last: v.Last.Wire(), HighWater: j.gate.HighWater().Wire(),
	}
	kept, err := j.gate.WouldKeep(v)
	if err == nil && !v.HasLeader && keep != nil && kept != raftlog.PositionOf(keep) {
		err = rejoin.ErrOtherLog
	}
	switch {
	case force && err == nil:
		j.moveGate(func() { err = j.gate.Overrule(v) })
	case !force && err != nil:
		report.Refusal, err = err.Error(), nil
	}
	return report, err
}
