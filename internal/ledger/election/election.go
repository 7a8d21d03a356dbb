// Package election decides when a scheduler campaigns, and passes the lead on.
//
// Raft is ticked only while it leads. Its own timer draws from an unseeded source, and cannot hear of a broken connection.
package election

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/raftnode"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

type tick = raftnode.Tick

const (
	// staggerTicks separates the candidates, so that votes seldom split.
	staggerTicks tick = 2
	// A follower bears a silence of pauseFactor times the leader's longest pause
	// in the last pauseMemory, and from group.Silence to maxSilenceTicks.
	pauseFactor = 3
	// pauseMemory is 10 s, which spans the lull between two bursts of load.
	pauseMemory tick = 200
	// maxSilenceTicks is 1.5 s, so that even a loaded leader is replaced within 2 s.
	maxSilenceTicks tick = 30
	// Over a slow link it bears delayFactor times the delay, up to maxSlowTicks.
	delayFactor = 4
	// maxSlowTicks is 4 s, which is less than a leader bears the silence of its followers.
	maxSlowTicks tick = 80
	// Behind a narrow link of its own it bears narrowTicks. A leader then bears narrowFactor times its usual silence.
	narrowTicks  tick = 160
	narrowFactor tick = 4
	// A vote may take narrowVoteTicks there, so candidates take turns of that length, or their votes would cross.
	narrowVoteTicks tick = 60
)

// A Timer is one scheduler's. It belongs to one goroutine.
type Timer struct {
	Node   *raftnode.Node
	Group  *group.Group
	Random *rand.Rand
	// Submit gives Raft the proposals that a hand-over would hold up.
	Submit func()

	due      tick // when to campaign, if there is no leader by then
	attempts int  // terms and votes since there last was a leader
	handOver tick // when the last hand-over began
	pauses   pauses
	blockage blockage
	// slowLink is the silence that a slow link may cause, and counts until slowUntil.
	slowLink, slowUntil tick
	narrowUntil         tick // see ExpectStalls
}

// pauses tells a leader that is loaded, and so often late, from one that has stopped.
type pauses struct {
	term           uint64
	heard          tick // when that term's leader last spoke
	longest, noted tick // its longest recent pause, and when that ended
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
	return min(max(pauseFactor*p.longest, group.Silence), maxSilenceTicks)
}

// ExpectDelay says that leaders' links have lately been this slow. It counts for a second.
func (t *Timer) ExpectDelay(delay time.Duration) {
	t.slowLink = min(tick(delayFactor*delay/raftnode.TickInterval), maxSlowTicks)
	t.slowUntil = t.Group.Now + tick(time.Second/raftnode.TickInterval)
}

// ExpectStalls says that this node's own link is narrow. It counts for a second.
func (t *Timer) ExpectStalls() { t.narrowUntil = t.Group.Now + tick(time.Second/raftnode.TickInterval) }

func (t *Timer) narrow() bool { return t.Group.Now < t.narrowUntil }

// turn counts the voters that come before this one, and have been heard behind a narrow link.
func (t *Timer) turn() (turn tick) {
	for _, p := range t.Group.Peers {
		if p.Votes && p.ID < t.Group.ID && !p.Disconnected && t.Group.Now-p.Heard < narrowTicks {
			turn++
		}
	}
	return turn
}

// Tick acts on the time that has passed.
func (t *Timer) Tick(mayLead bool) {
	now := t.Group.Now
	if now > t.slowUntil {
		t.slowLink = 0
	}
	if t.narrow() {
		t.slowLink = narrowTicks
	}
	switch leader := t.Node.Leader(); {
	case leader == t.Group.ID:
		t.attempts = 0
		if !t.narrow() || now%narrowFactor == 0 {
			t.Node.Tick()
		}
		t.tickHandOver()
	case leader != 0:
		t.attempts = 0
		if heard := t.Group.Find(leader).Heard; now-heard > max(t.pauses.limit(t.Node.Term(), heard), t.slowLink) {
			slog.Warn("the leader is silent", "leader", leader, "for", (now - heard).Duration())
			t.LoseLeader(leader)
		}
	case now >= t.due && mayLead && t.Group.Votes():
		t.due = now + staggerTicks + t.jitter(2*staggerTicks)
		_ = t.Node.Campaign() // fails only for a message from an unknown member
	}
}

// LoseLeader frees this node to vote, and sets it to campaign in turn after the lost one.
func (t *Timer) LoseLeader(lost uint64) {
	_ = t.Node.ForgetLeader() // as Campaign
	if t.narrow() {
		t.Postpone(narrowVoteTicks * t.turn())
		return
	}
	voters := t.Group.Members.Voters()
	place := func(id uint64) int {
		return slices.IndexFunc(voters, func(m cluster.Member) bool { return m.ID == id })
	}
	t.Postpone(staggerTicks * tick((place(t.Group.ID)+len(voters)-place(lost)-1)%len(voters)))
}

// AwaitVote gives a vote the time to finish: longer each time, for the sake of slow disks.
func (t *Timer) AwaitVote() {
	patience := group.Silence / 2 << min(t.attempts, 4)
	t.attempts++
	if t.narrow() {
		t.Postpone(max(patience, narrowVoteTicks) * (1 + t.turn()))
		return
	}
	t.Postpone(patience + t.jitter(patience))
}

// Postpone sets the time until the next campaign.
func (t *Timer) Postpone(ticks raftnode.Tick) { t.due = t.Group.Now + ticks }

func (t *Timer) jitter(most tick) tick { return tick(t.Random.Int64N(int64(most) + 1)) }
