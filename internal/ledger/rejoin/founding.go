package rejoin

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// A Disk is what bears on a scheduler's consent to found a ledger.
type Disk struct {
	Doubt         provenance.Doubt
	Last, Applied raftlog.Position
}

// Founds reports whether a scheduler agrees to an election among disks that are in doubt.
func (g *Gate) Founds(permit cluster.Permit, d Disk) bool {
	switch {
	case d.Doubt == provenance.None:
		// It has had a leader. If that committed nothing, the founding was cut short, and the others have yet to be let in.
		return d.Applied.Term != d.Last.Term
	case permit == cluster.PermitMove:
		return true
	case !permit.TakesOver():
		return false
	case d.Doubt == provenance.Foreign: // a new key takes over any list of members
		return true
	case g.revision > 0:
		return false
	case d.Doubt == provenance.Empty:
		return d.Applied.Index == 0 && g.highWater.Index == 0
	}
	return d.Doubt == provenance.Restored
}

// ReadyToFound reports whether a permit that all the schedulers took now would bring a leader.
// If the disks were moved, or any brings a ledger along, most must hold it, or else its end may be on none of them.
func (g *Gate) ReadyToFound(permit cluster.Permit, v View) bool {
	written := func(p Peer) bool { return !p.last().Unwritten() }
	mostHoldOne := v.most(v.Last.Index > 0, func(p Peer) bool { return p.last().Index > 0 })
	switch {
	case !v.allAnswered() || !g.poll.allDoubted() || g.Outdated():
		return false
	case permit == cluster.PermitMove:
		return mostHoldOne
	case permit == cluster.PermitRekey && !mostHoldOne:
		return false
	}
	return v.Last.Unwritten() && !slices.ContainsFunc(v.Peers, written) || v.most(!v.Last.Unwritten(), written)
}

// firstTerm returns the term in which a new ledger begins, from which it has its identity.
// It is random, and yet the same for all founders, so that their first election need not reconcile them.
func (v View) firstTerm(after uint64) uint64 {
	random := v.Incarnation
	for _, p := range v.Peers {
		random ^= p.Answer.GetIncarnation()
	}
	return epochAfter(after, random)
}
