package rejoin

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// grace is the wait for the last peer or witness, after which a way without it is tried.
	grace = 500 * time.Millisecond
	// patience is how long a majority looks for a node that knows better. Promise 4 allows 60 s.
	patience = 51 * time.Second

	epochBits = 32 // a term is its epoch, then this many bits
	// An overrule begins a new era, which is so many epochs. A fence, which gives up nothing, takes one or two.
	// More would soon bring a ledger to the terms of one that was restored.
	epochsPerEra = 1024
)

// A View is what a scheduler knows at one moment.
type View struct {
	Now time.Duration
	// Incarnation is random, and new at each start.
	Incarnation uint64
	Doubt       provenance.Doubt
	Votes       bool
	Term        uint64
	Last        raftlog.Position
	// Founds says that this node agrees to an election among disks in doubt.
	Founds bool
	// HasLeader says that Raft knows of one here.
	HasLeader bool
	Peers     []Peer
}

// A Peer is another scheduler.
type Peer struct {
	Name  string
	Votes bool
	Heard bool // lately
	// Answer is its latest standing, if that is of this node's list and newer than any restart seen here.
	Answer *wire.PeerStanding
}

// A Gate stands between one start of a scheduler and Raft.
type Gate struct {
	random *rand.Rand

	joined   bool
	term     uint64
	position raftlog.Position
	// trusting says that a disk in doubt may vote, since no leader could come about without it.
	trusting bool

	highWater provenance.HighWater // the latest entry that a witness has told of
	overruled uint64               // entries before this term are given up
	revision  uint64               // of this node's list
	newest    uint64               // the highest revision that a witness has told of

	poll       poll
	ticked     time.Duration
	leaderless time.Duration // for how long
	stuck      time.Duration // for how long a majority was in touch, and this node could neither follow nor lead
	looking    bool          // that was so at the last tick
}

// New returns a closed gate. highWater is from the last start. call asks a witness, and must not block.
func New(highWater provenance.HighWater, random *rand.Rand, now time.Duration, call func(string, *wire.Attestation)) *Gate {
	return &Gate{highWater: highWater, random: random, ticked: now, poll: poll{call: call}}
}

// Arrange takes a list of members, and forgets what was asked under another.
func (g *Gate) Arrange(revision uint64, witnesses []string, doubt provenance.Doubt, now time.Duration) {
	if revision > g.revision && g.trusting && doubt != provenance.None {
		g.joined, g.trusting = false, false // the cluster had gone on without those who let this disk in
	}
	g.revision, g.stuck = revision, 0
	g.poll = poll{call: g.poll.call, names: witnesses, began: now}
	if !g.joined {
		g.poll.ask(now)
	}
}

// Joined reports whether the node may exchange Raft's messages.
func (g *Gate) Joined() bool { return g.joined }

// Term returns the term that the node must move to.
func (g *Gate) Term() uint64 { return g.term }

// HighWater returns the latest entry that is known to have been committed. It must outlast a restart while the log lacks it.
func (g *Gate) HighWater() provenance.HighWater { return g.highWater }

// Belong says which ledger the node has, so that it waits for no entry of another.
func (g *Gate) Belong(ledger raftlog.Identity) {
	if g.highWater.Ledger.Differs(ledger) {
		g.highWater = provenance.HighWater{}
	}
}

// Outdated reports whether a witness knows of a newer list of members. Only a scheduler can give it, short of an overrule.
func (g *Gate) Outdated() bool { return g.newest > g.revision }

// Reached reports whether the node has joined, and a log is long enough for its vote.
func (g *Gate) Reached(last raftlog.Position) bool {
	return g.joined && !g.Outdated() && !last.Before(g.position.Max(g.highWater.Position))
}

// Supports reports whether the node may want a candidate with that log to lead, itself included.
func (g *Gate) Supports(last raftlog.Position, doubt provenance.Doubt) bool {
	return g.Reached(last) && (doubt == provenance.None || g.trusting)
}

// MayHaveVoted reports whether the node may have voted in a term, and forgotten.
func (g *Gate) MayHaveVoted(term uint64) bool { return term <= g.term }

// ForgetVote says that the node no longer knows how it voted in a term.
func (g *Gate) ForgetVote(term uint64) { g.term = max(g.term, term) }

// Admit takes a leader's word that it has applied an entry which the others committed after this start.
func (g *Gate) Admit(applied raftlog.Position) {
	if !g.joined {
		g.join(applied.Term, applied)
	}
}

// join keeps the lowest position. Each is safe, and a high one may be an entry that died with its leader.
func (g *Gate) join(term uint64, position raftlog.Position) {
	if !g.joined || position.Before(g.position) {
		g.position = position
	}
	g.joined, g.term = true, max(g.term, term)
}

// Note takes a witness's reply. Even one in doubt tells only of what has happened.
func (g *Gate) Note(witness string, reply *wire.Attestation) {
	if reply.GetRevision() > max(g.newest, g.revision) {
		slog.Warn("a cache node knows of a newer list of members; waiting for a scheduler that has it", "revision", reply.GetRevision(), "own", g.revision)
		g.newest = reply.GetRevision()
	}
	if position := raftlog.PositionOf(reply.GetPosition()); position.Term >= g.overruled && g.highWater.Before(position) {
		g.highWater = provenance.HighWater{Position: position, Ledger: raftlog.Identity(reply.GetLedger())}
	}
	g.poll.note(witness, reply)
}

// Tick advances the time. Decide comes next.
func (g *Gate) Tick(v View) {
	elapsed := v.Now - g.ticked
	g.ticked, g.leaderless = v.Now, g.leaderless+elapsed
	g.looking = !v.HasLeader && !g.Supports(v.Last, v.Doubt) && v.Doubt == provenance.None && v.mayElect()
	switch {
	case v.HasLeader:
		g.leaderless, g.stuck = 0, 0
		g.poll.endFence()
	case g.looking:
		g.stuck += elapsed
	}
	// A node that never stopped asks too: it may be the only one that reaches a witness which knows better.
	if !g.joined || g.leaderless >= grace {
		g.poll.repeat(v.Now)
	}
}

// Decide opens the gate, or lowers its position, if it can.
func (g *Gate) Decide(v View) {
	if v.HasLeader || g.Outdated() || g.joined && !v.Last.Before(g.position) {
		return
	}
	term, last, sound := v.gather(g.highWater.Position)
	if !sound {
		return
	}
	if v.allAnswered() && g.peersSuffice(v) {
		g.trusting = g.trusting || v.Doubt != provenance.None
		if !g.joined {
			if longest := last.Max(v.Last); longest.Unwritten() && term == longest.Term {
				term = v.firstTerm(term)
			}
			g.join(term, last)
			return
		}
		if g.join(0, last); !v.Last.Before(g.position) { // every vote since it joined is remembered
			return
		}
	}
	// The witnesses also help a node whose position only a peer has that cannot lead.
	// They do not know what a leader told while it could not reach them, and any disk may be old, so it looks around first.
	switch {
	case v.Doubt != provenance.None || g.stuck < patience-2*grace || !v.mayElect():
	case g.poll.fenced():
		slog.Info("not every scheduler answers, so the cache nodes have vouched for the ledger", "term", g.poll.fence, "index", g.highWater.Index)
		g.join(g.poll.term(), raftlog.Position{})
	case g.stuck >= patience:
		slog.Warn("going on with a disk that could not be checked", "silent", g.Silent(v))
		g.join(g.nextEpoch(term), raftlog.Position{})
	case g.poll.readyToFence():
		g.poll.startFence(g.nextEpoch(term), v.Now)
	}
}

// Lag counts time that passed beside the ticks, so that a busy machine too ends its look around within the minute.
// The last of that time, in which the witnesses are asked, is left to the ticks.
func (g *Gate) Lag(lag time.Duration) {
	if g.looking {
		g.stuck = max(g.stuck, min(g.stuck+lag, patience-2*grace))
	}
}

// peersSuffice reports whether the answers of all the peers may be taken for all that there is to know.
func (g *Gate) peersSuffice(v View) bool {
	if v.Doubt == provenance.None {
		return g.joined || g.poll.allReplied() || g.poll.mostVouch() && v.Now-g.poll.began >= grace
	}
	if v.most(false, func(p Peer) bool { return !p.Answer.GetDoubted() }) {
		return false // they can elect a leader, who will admit this node
	}
	// Without witnesses that vouch, this list may be an old one, and the cluster elsewhere. Only permits say that it is not.
	return g.poll.conclusive() ||
		g.poll.allDoubted() && v.Founds && !slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.Votes && !p.Answer.GetFounds() })
}

// gather returns the highest term that is known to have been reached, and the longest log of a peer that has answered.
// A backup never overrules a ledger, so beside one it does not count, and is not sound if it is this node's.
func (v View) gather(witnessed raftlog.Position) (term uint64, last raftlog.Position, sound bool) {
	live := witnessed.Unrestored() || v.Last.Unrestored() ||
		slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.last().Unrestored() })
	for _, p := range v.Peers {
		if !live || !p.last().Restored() {
			term, last = max(term, p.Answer.GetTerm()), last.Max(p.last())
		}
	}
	return max(term, v.Term, witnessed.Term), last, !live || !v.Last.Restored()
}

// nextEpoch returns a term above all that are known, and above any that elections reach from those.
// It is random, so that two histories never share a term, and show themselves when they meet.
func (g *Gate) nextEpoch(term uint64) uint64 {
	return epochAfter(max(term, g.poll.term()), g.random.Uint64())
}

// epochAfter leaves the top bit of the random part clear, as room for elections.
func epochAfter(term, random uint64) uint64 {
	return (term>>epochBits+1)<<epochBits | random>>(64-epochBits+1)
}

// Era returns the same for two terms of one ledger only if no overrule lies between them.
func Era(term uint64) uint64 { return term >> epochBits / epochsPerEra }

// ErrOtherLog refuses an overrule that would not keep the log that the operator was told of.
var ErrOtherLog = errors.New("it would go on with another ledger than the longest that this command reaches: " +
	"connect the schedulers to each other, or stop those whose ledger is not wanted")

// WouldKeep returns the end of the log that Overrule would go on with, or its refusal.
func (g *Gate) WouldKeep(v View) (longest raftlog.Position, refusal error) {
	_, _, sound := v.gather(raftlog.Position{})
	_, longest, _ = v.among(func(p Peer) bool { return p.inTouch() && p.Votes }).gather(raftlog.Position{})
	if v.Votes {
		longest = longest.Max(v.Last)
	}
	keeper := slices.IndexFunc(v.Peers, func(p Peer) bool { return p.inTouch() && !p.Votes && longest.Before(p.last()) })
	switch {
	case v.HasLeader:
	case g.Outdated():
		refusal = errors.New("its list of members is outdated, and no cache node in reach has given the present one: " +
			"start more of them, or use a file that has it")
	case !sound:
		refusal = errors.New(backupBesideLedger)
	case !v.most(true, Peer.inTouch):
		refusal = errors.New("it reaches no majority of the schedulers: " +
			"start more of them, if need be with empty directories, or stop it to go on without it")
	case keeper >= 0:
		refusal = fmt.Errorf("%s has the longest ledger, and no vote: stop it and a voter, copy its directory over "+
			"that voter's, and start both; or leave it stopped, to give up what only it has", v.Peers[keeper].Name)
	}
	return longest, refusal
}

// Overrule goes on with the longest log in reach, and gives up whatever is known beyond it.
func (g *Gate) Overrule(v View) error {
	longest, err := g.WouldKeep(v)
	if err != nil || v.HasLeader {
		return err
	}
	term, _, _ := v.gather(raftlog.Position{})
	lastOfEra := Era(max(term, g.highWater.Term, g.poll.term()))*epochsPerEra + epochsPerEra - 1
	g.overruled = g.nextEpoch(lastOfEra << epochBits)
	slog.Warn("an operator has overruled the wait",
		"longest_log", longest.Index, "witnessed", g.highWater.Index, "silent", g.Silent(v))
	g.highWater, g.trusting = provenance.HighWater{}, true
	g.join(g.overruled, longest)
	g.position = longest // even if it had joined with less, since the operator counts on this log
	return nil
}

func (p Peer) last() raftlog.Position { return raftlog.PositionOf(p.Answer.GetLast()) }

func (p Peer) inTouch() bool { return p.Heard && p.Answer != nil }

// among returns the view without the peers that fail a test.
func (v View) among(test func(Peer) bool) View {
	v.Peers = slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool { return !test(p) })
	return v
}

func (v View) allAnswered() bool {
	return !slices.ContainsFunc(v.Peers, func(p Peer) bool { return !p.inTouch() })
}

// mayElect reports whether a majority that is above doubt is in touch, and has no leader to admit this node.
func (v View) mayElect() bool {
	return v.most(true, func(p Peer) bool { return p.inTouch() && !p.Answer.GetDoubted() }) &&
		!slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.inTouch() && p.Answer.GetLed() })
}

// most reports whether the peers that pass a test, with or without this node, are a majority of the voters.
func (v View) most(self bool, test func(Peer) bool) bool {
	voters, passed := 0, 0
	count := func(votes, passes bool) {
		if votes {
			voters++
		}
		if votes && passes {
			passed++
		}
	}
	count(v.Votes, self)
	for _, p := range v.Peers {
		count(p.Votes, test(p))
	}
	return 2*passed > voters
}
