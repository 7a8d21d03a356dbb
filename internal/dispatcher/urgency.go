package dispatcher

import (
	"math/bits"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// The queue says whose turn it is. A step's urgency says how it treats the others on that turn: whether it starts now,
// which slots it may take, and how its process shares the builder. Invariants:
//   - Only a step with slack, or of a bulky or a batch build, is ever held back from a free slot.
//   - Slack is spent only for the sake of a bystander: a build above batch that does not need the step.
//   - Slack is measured against a step that is running, and only between times that this leader has seen.
//     It counts only for the part of the build's paced runs that have kept to those times.
//   - A build's steps with slack start evenly, and fast enough for the last to start within it.
type urgency struct {
	slack time.Duration // for how long it can wait without holding up its build
	stake time.Duration // see risk.go
	bulky bool          // its build has enough in line to fill the farm by itself
	nice  int32         // of its process, from 0 to mostNice
	// unhurried says that only its build waits for it, and that has two more rounds in line for the whole pool.
	unhurried bool
}

const (
	// A build with at most fewSteps in line makes no burst, and one with over manySteps is bulky.
	fewSteps, manySteps = 16, 64
	// A step is to end before the longest does, by one part in marginParts of that one's time, and by leastMargin.
	marginParts = 5
	leastMargin = 300 * time.Millisecond
	// mostSlack bounds what a wrong estimate can cost, and how late a paced step's error can show.
	mostSlack = time.Minute
	// batchSlack is what every batch step has, since nobody waits for it by the second.
	batchSlack = 5 * time.Second
	// No build is paced below one step in longestGap, so that its first error comes soon.
	longestGap = 25 * time.Millisecond
	// paceCredit is how far the pace may fall behind, and be made up at once.
	// It is one tick, since steps that wait for their pace start only at ticks.
	paceCredit = 100 * time.Millisecond

	mostNice = 15
	// niceSlack is the most that a builder lets others pass a step of mostNice.
	niceSlack = 1500 * time.Millisecond
)

// A pacer gives steps their urgency, and holds back those that can wait.
type pacer struct {
	*estimator
	results *recorder // for the ledger's headroom
}

// A pace is what a build keeps for the urgency of its steps.
type pace struct {
	longest       *task         // of its running steps, the one that should end last
	started, ends time.Duration // when that one did, and should
	next          time.Duration // when its next step with slack may start
	kept, overran int           // of the runs that had slack, those known to have kept to their usual time, or not
}

// noteRunning takes a step that the build waits for, and that has just started or been joined.
func (p *pace) noteRunning(t *task) {
	if t.due > 0 && t.due <= p.ends && p.longest.state == running || t.usual == 0 || len(t.attempts) == 0 {
		return
	}
	if started := t.attempts[0].started; started+t.usual > p.ends || p.longest.state != running {
		p.longest, p.started, p.ends = t, started, started+t.usual
	}
}

// latestStart returns when t must start in order to end, with the path behind it, before the longest step does; or 0.
// Those paths are guesses where a generator is on them, so they can only make it earlier.
func (p *pace) latestStart(t *task) time.Duration {
	if t.usual == 0 || p.longest == nil || p.longest.state != running {
		return 0
	}
	shorter := min(p.longest.usual-t.usual, p.longest.remaining-t.remaining)
	return p.started + shorter - p.longest.usual/marginParts - leastMargin
}

func (pc *pacer) urgencyOf(t *task, s *share) urgency {
	const fewSlots, nicePerDoubling = 8, 2
	pc.describe(t)
	latest, p := min(s.Build.pace.latestStart(t), t.created+mostSlack), s.Build.pool
	if s.Priority() == wire.Batch && (!isContested(p) || p.Work.queued <= s.Len()) {
		latest = max(latest, t.created+batchSlack)
	}
	// Where slots are scarce, the wait for one uses up the slack.
	forSlots := pc.meanRun * time.Duration(max(p.Work.queued-p.Slots, 0)) / time.Duration(max(p.Slots, 1))
	u := urgency{slack: max(latest-forSlots-pc.now, 0), bulky: s.Len() > manySteps, nice: mostNice}
	u.stake = t.stake(u.slack)
	u.unhurried = u.bulky && u.stake == 0 && s.Len() > 2*p.Slots && t.needed == 1 && s.Priority() != wire.Urgent
	if t.lent || s.Priority() == wire.Urgent || s.Build.inLine.waiting <= fewSteps || t.aboveBatch == pc.aboveBatch {
		u.slack = 0
	}
	pace := &t.pacemaker(s).pace
	u.slack = u.slack * time.Duration(1+pace.kept) / time.Duration(1+pace.kept+pace.overran)
	if u.slack < niceSlack && s.Priority() != wire.Batch {
		// Fair shares go on to the processors: the more slots a build holds, the less its next step weighs.
		u.nice = int32(min(nicePerDoubling*bits.Len(uint(s.Held())/fewSlots), mostNice))
	}
	return u
}

// checkPace takes the time that a run has had so far, or in all.
func (a *attempt) checkPace(took time.Duration, ended bool) {
	if p, late := a.paced, took > lateFactor*a.task.usual+lateMargin+a.excuse()/2; p != nil && (late || ended) {
		a.paced, p.kept, p.overran = nil, p.kept+count(!late), p.overran+count(late)
	}
}

// mispaces reports whether a build is held back though most of its paced runs have overrun.
func mispaces(p *pool) bool {
	return slices.ContainsFunc(p.Work.paced, func(s *share) bool { return s.Build.pace.overran > s.Build.pace.kept })
}

// pacemaker returns the build that first wanted t. All that inherit its rebuild keep its pace, or they would multiply it.
func (t *task) pacemaker(s *share) *build {
	if len(t.listed) > 0 && !t.listed[0].build.dropped {
		return t.listed[0].build
	}
	return s.Build.build
}

// mustWait reports whether t should wait although a slot is free.
func (pc *pacer) mustWait(t *task, s *share, u urgency) bool {
	return u.bulky && pc.results.credit.short || u.slack > 0 && t.pacemaker(s).pace.next > pc.now || pc.lingers(t, s)
}

// holdBack takes a build that must wait out of turn. No time passes between ticks, so it need not be asked again.
func holdBack(p *pool, s *share) {
	s.PassOver(true)
	p.Work.paced = append(p.Work.paced, s)
}

// wakePaced comes at each tick, and when credit has returned or the window of starts has opened.
func wakePaced(p *pool) {
	for _, s := range p.Work.paced {
		s.PassOver(false)
	}
	p.Work.paced = nil
}

// isContested reports whether a build that waited could lose its turn, since others would fill the free slots.
func isContested(p *pool) bool { return p.Work.queued > p.Work.queue.Spare(0) }

// wakeContested is wakePaced for batch builds, if they have lost their slack since the last tick.
func wakeContested(p *pool) {
	if !p.Work.grown || !isContested(p) {
		return
	}
	p.Work.grown = false
	p.Work.paced = slices.DeleteFunc(p.Work.paced, func(s *share) bool {
		if s.Priority() == wire.Batch {
			s.PassOver(false)
		}
		return s.Priority() == wire.Batch
	})
}

// keepPace notes that t starts.
func (pc *pacer) keepPace(t *task, s *share, u urgency) {
	if b := t.pacemaker(s); u.slack > 0 {
		gap := min(u.slack/time.Duration(max(b.inLine.waiting, 1)), longestGap)
		b.pace.next = max(b.pace.next, pc.now-paceCredit) + t.pool.Work.speedup.shorten(gap)
	}
}

// A bulky build starts its longest steps first, so if they filled the pool, no slot would come free for
// seconds. In a large pool it therefore runs short steps in each builder's last slots. No slot is held
// idle for this, and none goes to another build: a free one belongs to whoever's turn it is.
const (
	minSlotsForShort = 512
	// slotsPerShort gives the part of a builder's slots that turn over quickly.
	slotsPerShort = 16
	// A short step is the shortest of shortSample.
	shortSample = 16
)

// shortStep returns a short step of the build if b's next slot should have one, or else nil.
func (pc *pacer) shortStep(s *share, u urgency, b *builder) *task {
	if !u.bulky || b.Resting() || b.Pool.Slots < minSlotsForShort || b.Free()+b.Work.short > b.Slots/slotsPerShort {
		return nil
	}
	var best claim
	for c := range s.Short(shortSample, pc.serial) {
		if t := c.Step; t.fits(b) && t.isUntroubled() && (best.Step == nil || c.Remaining < best.Remaining) {
			best = c
		}
	}
	if best.Step == nil || pc.describe(best.Step).Heavy() || !best.Step.fits(b) {
		return nil
	}
	return best.Step
}
