package replica

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// The replica keeps the election timer itself, and ticks Raft only while it leads.
// Raft's own timer draws from an unseeded source, and cannot hear of a broken connection.
type election struct {
	due      tick // when to campaign, if there is no leader by then
	attempts int  // terms and votes since there last was a leader
	handOver tick // when the last hand-over began
	pauses   pauses
	// slowLink is the silence that a slow link may cause, and counts until slowUntil.
	slowLink, slowUntil tick
}

const (
	// staggerTicks separates the candidates, so that votes seldom split.
	staggerTicks tick = 2
	// A follower bears a silence of pauseFactor times the leader's longest pause
	// in the last pauseMemory, and from silenceTicks to maxSilenceTicks.
	pauseFactor          = 3
	pauseMemory     tick = 200
	maxSilenceTicks tick = 30
	// Over a slow link it bears delayFactor times the delay, up to maxSlowTicks.
	delayFactor       = 4
	maxSlowTicks tick = 80
)

// pauses tells a leader that is loaded, and so often late, from one that has stopped.
type pauses struct {
	term           uint64
	heard          tick
	longest, noted tick
}

// limit takes the time at which a term's leader was last heard, and returns the silence to bear.
func (p *pauses) limit(term uint64, heard tick) tick {
	if term != p.term {
		*p = pauses{term: term, heard: heard}
	}
	if pause := heard - p.heard; pause >= p.longest || heard-p.noted > pauseMemory {
		p.longest, p.noted = pause, heard
	}
	p.heard = heard
	return min(max(pauseFactor*p.longest, silenceTicks), maxSilenceTicks)
}

// ExpectDelay says that leaders' links have lately been this slow. It counts for a second.
func (r *Replica) ExpectDelay(delay time.Duration) {
	r.election.slowLink, r.election.slowUntil = min(tick(delayFactor*delay/TickInterval), maxSlowTicks), r.now+tick(time.Second/TickInterval)
}

func (r *Replica) slowLinkTicks() tick {
	if r.now > r.election.slowUntil {
		return 0
	}
	return r.election.slowLink
}

func (r *Replica) tickElection() {
	switch leader := r.node.Leader(); {
	case leader == r.id:
		r.election.attempts = 0
		r.node.Tick()
		r.tickHandOver()
	case leader != 0:
		r.election.attempts = 0
		if heard := r.peers.find(leader).heard; r.now-heard > max(r.election.pauses.limit(r.node.Term(), heard), r.slowLinkTicks()) {
			r.loseLeader(leader)
		}
	case r.now >= r.election.due && r.mayLead() && r.votes():
		r.election.due = r.now + staggerTicks + r.jitter(2*staggerTicks)
		_ = r.node.Campaign() // fails only for a message from an unknown member
	}
}

// loseLeader frees this node to vote, and sets it to campaign in turn after the lost one.
func (r *Replica) loseLeader(lost uint64) {
	_ = r.node.ForgetLeader() // as Campaign
	voters := r.members.Voters()
	place := func(id uint64) int {
		return slices.IndexFunc(voters, func(m cluster.Member) bool { return m.ID == id })
	}
	r.election.due = r.now + staggerTicks*tick((place(r.id)+len(voters)-place(lost)-1)%len(voters))
}

// awaitElection gives a vote the time to finish: longer each time, for the sake of slow disks.
func (r *Replica) awaitElection() {
	patience := silenceTicks / 2 << min(r.election.attempts, 4)
	r.election.attempts++
	r.election.due = r.now + patience + r.jitter(patience)
}

func (r *Replica) jitter(most tick) tick { return tick(r.random.Int64N(int64(most) + 1)) }

// Leader returns the scheduler that this node follows or is, or 0.
func (r *Replica) Leader() uint64 { return r.node.Leader() }
