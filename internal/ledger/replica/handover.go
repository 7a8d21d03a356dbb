package replica

import "log/slog"

const (
	// handOverTicks bounds the time for which a hand-over holds up proposals.
	handOverTicks tick = 30
	// resignedTicks is how long the others have to notice a resignation. Its longer log would win any election.
	resignedTicks = maxSlowTicks + silenceTicks
)

// HandOver asks the voter that is furthest along to take the lead at once, if this node has it.
// It reports whether there is no more to wait for: another leads, or no other can.
func (r *Replica) HandOver() (done bool) {
	var heir *peer
	for _, p := range r.peers {
		if p.votes && r.fit(p) && (heir == nil || r.node.Progress(p.id).Match > r.node.Progress(heir.id).Match) {
			heir = p
		}
	}
	status := r.node.BasicStatus()
	if heir == nil || !r.mostVoters(r.members, r.fit) {
		return true
	}
	if status.Lead != r.id {
		return status.Lead != 0 // until then the heir may need this node's vote
	}
	if p := r.peers.find(status.LeadTransferee); p == nil || !r.fit(p) {
		r.transfer(heir.id)
	}
	return false
}

// GiveWay asks a voter to take the lead, if this node has it and is not handing it over already.
func (r *Replica) GiveWay(heir uint64) {
	if p, status := r.peers.find(heir), r.node.BasicStatus(); p != nil && p.votes && status.Lead == r.id && status.LeadTransferee == 0 {
		r.transfer(heir)
	}
}

// Resign gives up the lead, if this node has it, and lets the others campaign first.
func (r *Replica) Resign() {
	if r.leading != 0 {
		slog.Warn("the hand-over is not getting through, so this leader resigns")
		r.stepDown()
		r.election.due = r.now + resignedTicks
	}
}

// stepDown makes this node a follower of nobody, in the same term.
func (r *Replica) stepDown() {
	r.advance()
	r.stop()
	r.fail(r.startRaft())
}

func (r *Replica) transfer(heir uint64) {
	slog.Info("handing over the lead", "to", heir)
	r.submitProposals()
	r.node.TransferLeader(heir)
	r.election.handOver = r.now
}

func (r *Replica) tickHandOver() {
	if r.node.BasicStatus().LeadTransferee != 0 && r.now-r.election.handOver > handOverTicks {
		r.node.TransferLeader(r.id) // which calls the other off
	}
}
