package election

import (
	"log/slog"

	"github.com/quarrylabs/quarry/internal/ledger/group"
)

const (
	// handOverTicks bounds the time for which a hand-over holds up proposals. One takes a round trip and two syncs, so
	// 1.5 s allow for slow disks.
	handOverTicks tick = 30
	// ResignedTicks is how long the others have to notice a resignation. The last leader's longer log would win any election.
	ResignedTicks = maxSlowTicks + group.Silence
)

// HandOver asks the voter that is furthest along to take the lead at once, if this node has it.
// It reports whether there is no more to wait for: another leads, or no other can.
func (t *Timer) HandOver() (done bool) {
	g := t.Group
	var heir *group.Peer
	for _, p := range g.Peers {
		if p.Votes && g.Fit(p) && (heir == nil || t.Node.Progress(p.ID).Match > t.Node.Progress(heir.ID).Match) {
			heir = p
		}
	}
	status := t.Node.BasicStatus()
	if heir == nil || !g.Most(g.Members, g.Fit) {
		return true
	}
	if status.Lead != g.ID {
		return status.Lead != 0 // until then the heir may need this node's vote
	}
	if p := g.Find(status.LeadTransferee); p == nil || !g.Fit(p) {
		t.transfer(heir.ID)
	}
	return false
}

// GiveWay asks a voter to take the lead, if this node has it and is not handing it over already.
func (t *Timer) GiveWay(heir uint64) {
	if p, status := t.Group.Find(heir), t.Node.BasicStatus(); p != nil && p.Votes && status.Lead == t.Group.ID && status.LeadTransferee == 0 {
		t.transfer(heir)
	}
}

func (t *Timer) transfer(heir uint64) {
	slog.Info("handing over the lead", "to", heir)
	t.Submit()
	t.Node.TransferLeader(heir)
	t.handOver = t.Group.Now
}

func (t *Timer) tickHandOver() {
	if t.Node.BasicStatus().LeadTransferee != 0 && t.Group.Now-t.handOver > handOverTicks {
		t.Node.TransferLeader(t.Group.ID) // which calls the other off
	}
}
