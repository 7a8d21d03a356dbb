// Package admission decides whether a new build is accepted now, or refused
// with a time after which to try again. It has no I/O, clock or goroutine.
//
// It goes by what is measured, and a user who floods is refused first. Many builds that
// only wait are no overload: they cost little, and fair shares let a newcomer's steps go ahead.
package admission

import (
	"fmt"
	"time"
)

const (
	// MaxUnfinished bounds the builds in flight, whatever else is true.
	MaxUnfinished = 20_000
	// A user floods who has at least HeavyBuilds builds, and a tenth of all.
	HeavyBuilds = 8
	heavyPart   = 10
	// heavyShare is the part of any limit that a flooding user may fill.
	heavyShare = 0.75

	// maxLedgerWait is a hundred ordinary commits. Each step on a build's critical path would wait as long.
	maxLedgerWait = time.Second
	// maxTurn is the longest wait for a first slot. From half of it, only users with nothing in line get in. So an
	// accepted build's first step starts within seconds, and a client that is refused need not wait long either.
	maxTurn = 8 * time.Second

	// maxBehind is how much longer a build may wait for the rebuilds that it inherits, since others share the builders.
	maxBehind = 5 * time.Second

	// A line is a backlog once it has stood this long, and would take this long to drain.
	standingBacklog = 15 * time.Second
	drainingBacklog = 30 * time.Second

	// A refusal's retry-after is in whole seconds. A longer one than a minute would leave a recovered farm idle.
	shortestWait = time.Second
	longestWait  = time.Minute
)

// Pressure is what is measured at the moment of a submission.
type Pressure struct {
	NoRoom     string        // why the cache takes no new bytes of this user, if so
	Memory     float64       // the part of the schedulers' budget that cannot be freed
	Line       Line          // of the evaluator that would get the build
	LedgerWait time.Duration // of its oldest proposal
	// The user's builds that have steps waiting for a slot, and the line that they are in.
	WaitingBuilds   int
	Standing, Drain time.Duration // how long that line has stood, and would take to drain
	Turn            time.Duration // until a newcomer gets a slot
	PerTurn         time.Duration // what each user ahead of it adds to that
	Behind          time.Duration // see message.Line
}

// A Refusal says why, and for how long.
type Refusal struct {
	Reason     string
	RetryAfter time.Duration // whole seconds, from shortestWait to longestWait
	ForSlots   bool          // a build that is all hits would have entered
}

// A Gate counts unfinished builds. It is not safe for concurrent use.
type Gate struct {
	limit      int               // of unfinished builds, up to MaxUnfinished
	total      int               // unfinished builds
	pace       pace              // of admissions, while the schedulers are overloaded
	unfinished map[string]int    // by user
	tickets    map[string]ticket // of refused builds, by id; up to maxTickets
	lastLeft   time.Time         // when a build last ended
	gap        time.Duration     // between two builds' ends, smoothed
}

// NewGate returns a Gate that also refuses at maxBuilds unfinished builds, unless that is 0.
func NewGate(maxBuilds int) *Gate {
	if maxBuilds <= 0 {
		maxBuilds = MaxUnfinished
	}
	return &Gate{limit: min(maxBuilds, MaxUnfinished), unfinished: map[string]int{}, tickets: map[string]ticket{}}
}

// Enter counts a build that is accepted, or is about to be.
func (g *Gate) Enter(user string) {
	g.total++
	g.unfinished[user]++
}

// Leave undoes Enter.
func (g *Gate) Leave(user string) {
	g.total--
	if g.unfinished[user]--; g.unfinished[user] == 0 {
		delete(g.unfinished, user)
	}
}

// Finished notes a build's end, from which the Gate learns how soon places come free.
func (g *Gate) Finished(now time.Time) {
	const smoothing = 8
	if !g.lastLeft.IsZero() {
		g.gap += (min(now.Sub(g.lastLeft), longestWait) - g.gap) / smoothing
	}
	g.lastLeft = now
	g.pace.noteEnded()
}

// Check returns nil if a build may enter.
func (g *Gate) Check(applicant Applicant, pressure Pressure, now time.Time) *Refusal {
	t := g.ticketOf(applicant, now)
	ahead := g.ahead(t, now, true)
	// It is as if the refused builds had been in line, up to a bound that keeps the real line short.
	pressure.Turn += time.Duration(ahead)*pressure.PerTurn - min(now.Sub(t.since), maxTurn)
	if g.total+ahead >= g.limit || ahead > 0 && g.IsPacing() {
		ahead = g.ahead(t, now, false)
	}
	refusal := g.judge(applicant, ahead, pressure)
	if refusal == nil {
		delete(g.tickets, t.ID)
		g.pace.take()
	} else {
		g.keep(t, refusal, now)
	}
	return refusal
}

func (g *Gate) floods(user string) bool {
	own := g.unfinished[user]
	return own >= HeavyBuilds && own*heavyPart >= g.total
}

func (g *Gate) judge(applicant Applicant, ahead int, pressure Pressure) *Refusal {
	own := g.unfinished[applicant.User]
	floods, limit := g.floods(applicant.User), 1.0
	if floods {
		limit = heavyShare
	}
	switch {
	case g.pace.isAtCeiling(applicant.Priority, pressure.Line.Delay, g.total),
		g.IsOverdue(pressure.Line, Class{applicant.User, applicant.Priority}),
		g.pace.lacksPlace(applicant.Priority, ahead, floods):
		g.pace.impose(applicant.Priority, g.total)
		return refuse("the schedulers carry all the builds that they can", g.pace.timeFor(1+ahead))
	case g.total+ahead >= g.limit:
		return refuse(fmt.Sprintf("the limit on unfinished builds, %d, is reached", g.limit), g.gap*time.Duration(1+own/HeavyBuilds))
	case max(pressure.Memory, float64(g.total)/MaxUnfinished) >= limit:
		return refuse("the schedulers have no room for more builds", g.gap*time.Duration(1+own))
	case float64(pressure.LedgerWait)/float64(maxLedgerWait) >= limit:
		return refuse("the schedulers are behind in recording results", pressure.LedgerWait)
	case applicant.AllHits:
		return nil
	case pressure.NoRoom != "":
		return refuse(pressure.NoRoom, longestWait/2).forSlots()
	case pressure.Turn >= maxTurn, pressure.Turn >= maxTurn/2 && pressure.WaitingBuilds > 0:
		return refuse("too many users are waiting for builders", pressure.Turn/2).forSlots()
	case pressure.Behind >= maxBehind:
		return refuse("the builders are behind", pressure.Behind/2).forSlots()
	case floods && pressure.WaitingBuilds >= HeavyBuilds && pressure.Standing >= standingBacklog && pressure.Drain >= drainingBacklog:
		return refuse(fmt.Sprintf("%d of your builds are waiting for builders", pressure.WaitingBuilds),
			pressure.Drain-drainingBacklog).forSlots()
	}
	return nil
}

func (r *Refusal) forSlots() *Refusal {
	r.ForSlots = true
	return r
}

func refuse(reason string, wait time.Duration) *Refusal {
	return &Refusal{Reason: reason, RetryAfter: min(max(wait, shortestWait), longestWait).Round(time.Second)}
}
