package dispatcher

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Each run is compared with its step's history. That tells the fleet of stragglers, and gives an overdue step a backup:
// a second run beside the first. Invariants:
//   - A step gets one backup at most, and a rerun none, since its result is compared.
//   - The first result wins. A twin's failure is held until the other has ended, and its fault is passed over.
//   - A backup takes only a slot for which no step waits, but batch steps give way to that of a higher priority.
const (
	// Runs that usually take less than leastJudged are mostly noise.
	leastJudged = 100 * time.Millisecond
	// A run may take lateFactor times its usual time, and lateMargin more, before it upsets a build's pace. With that
	// margin, twice the time is enough to be looked at. It covers a start on busy processors, and a tick's error.
	lateFactor = 3
	lateMargin = 300 * time.Millisecond
	// Nor does so much more say anything of a builder.
	jitter = 200 * time.Millisecond
	// On a builder that seems well, a step may be slow by its nature. So it must pass its own longest run by far, and by
	// the margin of its kind. With fewer than enoughRuns it must do so by more, and a trivial one gets no backup.
	enoughRuns                   = 3
	overdueMargin, trivialMargin = time.Second, 10 * time.Second
	// Full processors excuse thrice what they have lately cost a run elsewhere, up to mostExcused. They excuse
	// leastExcused anyway. A straggler among others that are as full gets only stallExcused, since one stall can make
	// a straggler of any builder.
	stallExcused, leastExcused, mostExcused = 7 * time.Second, 10 * time.Second, time.Minute
	// A pool's overrun fades by one part in overrunFading each second.
	overrunFading = 16
	// starvedPatience is how long a step stays alone on a starved builder, at least. Most stalls pass sooner.
	starvedPatience = time.Minute
	// longStep is the time from which a step is worth a builder that has lasted.
	longStep = time.Minute
)

// A watchdog looks for late runs.
type watchdog struct {
	*estimator
	slots *assigner
}

// ranFor returns how long its process is known to have run. It may have ended since, and its report be on the way.
func (a *attempt) ranFor() time.Duration { return max(a.builder.Spoke-a.began, 0) }

// crowded returns for how much of a run its builder's processors were full.
func (a *attempt) crowded() time.Duration { return a.builder.Saturated - a.saturated }

// excuse returns how much of that it may have lost. The farm's own work may have filled them, and that hits some runs
// far harder than others.
func (a *attempt) excuse() time.Duration {
	w := &a.task.pool.Work
	others := max(w.overruns[count(w.overruns[0].builder == a.builder)].lost, w.overrunElsewhere)
	bound, least := min(lateFactor*others, mostExcused), leastExcused
	if a.builder.Straggling() && a.task.pool.Overloaded() {
		least = stallExcused
	}
	return min(a.crowded(), max(bound, least))
}

// judge takes the time that a run has had so far, or in all.
func (es *estimator) judge(a *attempt, took time.Duration, ended bool) {
	a.checkPace(took, ended)
	past, _ := es.history.Times(a.task.historyKey)
	overdue := took > 2*past.Usual+lateMargin
	if past.Usual < leastJudged || !overdue && !ended {
		return
	}
	if late := lateness(took, past); !a.isCommon(late) && (ended || !es.awaitsOtherCells(a)) {
		es.Fleet.Judge(a.builder, &a.vote, late, ended)
	}
	if overdue {
		a.builder.Work.overdue = es.now
		a.builder.Work.overrun = max(a.builder.Work.overrun, min(took-past.Usual, a.crowded()))
	} else if took < 2*past.Usual && !a.isBorrowed() {
		a.noteOnTime()
	}
}

// An overrun is the most that a run on some builder has lately lost, perhaps to full processors.
type overrun struct {
	builder *builder
	lost    time.Duration // beyond its usual time; it fades by overrunFading
}

// survey sums up a pool's members. It comes once a second.
func (ep *epoch) survey(p *pool) {
	var worst [2]overrun
	p.Work.untried = 0
	for _, b := range p.Members {
		p.Work.untried += count(b.Work.punctual == 0)
		b.Work.overrun -= b.Work.overrun / overrunFading
		switch own := (overrun{b, b.Work.overrun}); {
		case b.Straggling():
		case own.lost > worst[0].lost:
			worst = [2]overrun{own, worst[0]}
		case own.lost > worst[1].lost:
			worst[1] = own
		}
	}
	p.Work.overruns, p.Work.overrunElsewhere = worst, 0
	for _, peer := range ep.peers {
		p.Work.overrunElsewhere = max(p.Work.overrunElsewhere, peer.late.overrun)
	}
}

// recordRun keeps what a successful run says about later runs of its step.
func (es *estimator) recordRun(a *attempt, report *wire.Report, result *wire.StepSucceeded) {
	if a.task == nil || a.task.spec == nil {
		return
	}
	es.describe(a.task)
	took := time.Duration(report.GetSuccess().GetTiming().GetRun()) * time.Microsecond
	if es.judge(a, took, true); a.builder.Straggling() || a.builder.IsStarved() {
		took = 0
	}
	peak := min(report.GetPeakMemory(), step.MaxMemory)
	es.history.Add(a.task.historyKey, a.builder.Name, took, peak)
	if max(took, a.task.usual) >= leastJudged || max(peak, a.task.learnt) >= smallPeak {
		history.Attach(result, a.task.historyKey, took, peak)
	}
}

// watchRuns looks for late runs once a second, and at each tick while a straggler has any, or a paced build has had
// some.
func (wd *watchdog) watchRuns(everySecond bool) {
	pressing := func(b *builder) bool { return b.Straggling() && b.Used > 0 }
	if !everySecond && !slices.ContainsFunc(wd.Fleet.Roster(), pressing) &&
		!slices.ContainsFunc(wd.Fleet.Staffed, mispaces) {
		return
	}
	var long []*attempt
	for _, b := range wd.Fleet.Roster() {
		for a := range occupants(b) {
			t := a.task
			if t == nil || t.spec == nil || a.slots == 0 && (a.proposed || !b.IsStarved()) {
				continue
			}
			if t.fetch != nil { // its time says nothing of its builder
				continue
			}
			if wd.describe(t); wd.now-a.started > 2*t.usual+lateMargin {
				long = append(long, a)
			}
		}
	}
	slices.SortFunc(long, compareAttempts)
	wd.markWidespread(long)
	commands := wd.groupByCommand(long)
	for _, c := range commands {
		wd.compareByCommand(c)
	}
	for _, a := range long {
		if a.began > 0 {
			if a.foundLate < a.began {
				a.foundLate = wd.now
			}
			wd.judge(a, a.ranFor(), false)
		}
	}
	if everySecond {
		for _, p := range wd.Fleet.Staffed {
			wd.survey(p)
		}
		wd.tellLateness(commands)
	}
	for _, a := range long {
		switch {
		case !a.mayGetBackup() || !wd.isOverdue(a):
		case a.task.lent:
			home := a.task.loan.home.message()
			home.Overdue = append(home.Overdue, a.task.loan.onBuilder())
		default:
			wd.backUp(a)
		}
	}
}

func (a *attempt) mayGetBackup() bool {
	t := a.task
	return t != nil && t.spec != nil && !t.backedUp && !t.rerun && len(t.attempts) == 1
}

func (wd *watchdog) isOverdue(a *attempt) bool {
	b, took := a.builder, a.ranFor()-a.excuse()
	past, onlyNamed := wd.history.Times(a.task.historyKey)
	switch {
	case b.IsStarved(): // it may not have had the time to say that the step began, or has ended
		return wd.now-a.started > max(starvedPatience, 2*past.Longest)
	case a.began == 0 || past.Runs == 0:
		return false
	case a.isCommon(lateness(a.ranFor(), past)) || wd.awaitsOtherCells(a): // a backup may be as slow
		return false
	case b.Straggling():
		return !onlyNamed && took > 2*past.Usual+lateMargin
	case a.task.usual == 0 || b.Work.punctual >= a.started:
		return false
	case past.Usual < leastJudged:
		return past.Runs >= enoughRuns && took > lateFactor*past.Longest+trivialMargin
	}
	return took > time.Duration(lateFactor+max(enoughRuns-past.Runs, 0))*past.Longest+overdueMargin
}

// holdsUp reports whether a run that began now would still end b's path later than its steps on other builders do.
func (wd *watchdog) holdsUp(a *attempt, b *build) bool {
	return !b.dropped && !slices.ContainsFunc(b.started, func(other *task) bool {
		if other.state != running || len(other.attempts) == 0 {
			return false
		}
		first := other.attempts[0]
		past, _ := wd.history.Times(other.historyKey)
		return first.builder != a.builder && !first.builder.Straggling() &&
			first.started+min(other.remaining, 2*past.Longest) > wd.now+a.task.remaining
	})
}

func (wd *watchdog) backUp(a *attempt) {
	t := a.task
	line := &t.pool.Work.queue
	if _, next := line.Next(); line.WaitsAbove(wire.Batch) || next != nil && t.aboveBatch == 0 { // paced steps are not in turn
		return
	}
	if !t.hasBuild(func(b *build) bool { return wd.holdsUp(a, b) }) {
		return
	}
	share := t.topBuild().shareIn(t.pool)
	chosen := wd.idleFor(t)
	if chosen == nil {
		if chosen = wd.slots.room.preempt(t, share); chosen == nil {
			wd.borrowBackup(t)
			return
		}
	}
	wd.noteBackup(a)
	wd.slots.lease(t, share, chosen, false)
}

// noteBackup takes a run beside which a second is about to begin.
func (wd *watchdog) noteBackup(a *attempt) {
	slog.Info("running an overdue step a second time", "step", a.task.id, "slow", a.builder.Name)
	a.task.backedUp = true
	wd.Fleet.Judge(a.builder, &a.vote, math.Inf(1), false) // it may be stopped before it shows how slow it is
	wd.totals.backups++
}

// mayBackUpOn takes a step that is running.
func (t *task) mayBackUpOn(b *builder) bool {
	first := t.attempts[0]
	// Full processors may be slowing all alike, unless b has shown otherwise.
	overloaded := t.pool.Overloaded() && !first.builder.IsStarved() && !first.builder.Straggling()
	return b != first.builder && b.Outpaces(first.builder) && !b.IsStarved() && (!overloaded || isProven(b, first.started))
}

// idleFor returns a builder with room for t's backup, or nil.
func (wd *watchdog) idleFor(t *task) *builder {
	options := wd.options(t)
	options.Suits = func(candidate *placement.Builder) bool {
		b := wd.Fleet.Named(candidate.Name)
		return b != nil && t.startsOn(b) && t.mayBackUpOn(b) && !wd.mustAvoid(t, b)
	}
	free := slices.IndexFunc(t.pool.Free, func(b *builder) bool { return options.Suits(&b.Builder) })
	if free < 0 {
		return nil
	}
	options.Emptiest = &t.pool.Free[free].Builder
	chosen, _ := wd.placer.Choose(t.inputs, options)
	return wd.Fleet.Named(chosen.Name)
}

// hasTwin is for a task of which one attempt has just ended.
func (t *task) hasTwin() bool { return t.backedUp && len(t.attempts) > 0 }

// trial returns a straggler to try t on, if no build would suffer from that. Then none is tried with a step that matters.
func (t *task) trial(u urgency) *builder {
	if t.usual < leastJudged || t.inputs.Heavy() || u.stake > 0 {
		return nil
	}
	for _, b := range t.pool.Triable {
		if b.Pool == t.pool && b.Used == 0 && !b.Suspect() && !b.IsStarved() && t.isUntroubled() && t.fits(b) {
			return b
		}
	}
	return nil
}
