package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// quietBuilds is how many unfinished builds the leader still evaluates itself, which saves a hop for each step and
	// keeps one memo cache warm. On a busy cluster it has other work, and a failover repeats less the less it holds.
	quietBuilds = 2
	// startsPerProcessor paces builds that have lost their evaluator, so that new builds need not wait behind them.
	startsPerProcessor = 2
	// Builds that start together on an empty memo cache each do all the work. So the pace rises from firstStarts.
	firstStarts = 4
	// ownBuilds is the most that the leader goes on evaluating while others have time, since a failover repeats them all.
	ownBuilds = 64
	// A leader that orders busyFacts in a second has work that no other can take, and evaluations would slow that down.
	// It counts as busy for a while longer, since rebuilds come in bursts.
	busyFacts = 2000
	// busyFor spans the lull in which a rebuild's links run and the next one is configured.
	busyFor = 10 * time.Second
)

// A workload is what a leader has lately had to order.
type workload struct {
	applied   uint64        // a second ago, at most
	busyUntil time.Duration // on the leader's clock of ticks
	backedUp  bool          // builds are overdue even at the evaluator that would get the next
}

func (l *Leader) noteWorkload() {
	w := &l.workload
	// An overload may slow the facts down. The leader and the cells' hosts have no more time for that.
	if l.applied-w.applied >= cmp.Or(l.config.BusyFacts, busyFacts) || l.IsBusy() && w.backedUp {
		w.busyUntil = l.now + busyFor
	}
	if l.now%time.Second == 0 {
		w.applied = l.applied
	}
}

// IsBusy reports whether the leader has lately had so many facts to order that it should evaluate nothing.
func (l *Leader) IsBusy() bool { return l.now < l.workload.busyUntil }

// hasOtherJob reports whether every step of the farm may have to wait for the evaluator's scheduler.
func (l *Leader) hasOtherJob(e *Evaluator) bool { return e.own || l.keepsToCells(e.name) }

// isSpared reports whether an evaluator is busy with another job, and there is one without that can take builds.
func (l *Leader) isSpared(e *Evaluator) bool {
	return l.IsBusy() && l.hasOtherJob(e) && slices.ContainsFunc(l.evaluators, func(other *Evaluator) bool {
		return !other.own && (e.own || !l.hasOtherJob(other)) && other.serves() && l.isOnlyLate(other)
	})
}

func (l *Leader) needsEvaluator(b *Build) bool {
	return b.evaluator == nil && !b.finishing && !b.lapsing && !l.trial.holds(b)
}

// busy counts the builds that wait for no builder, and so may be fetching.
func (e *Evaluator) busy() int { return max(e.load.Busy, e.starting, e.line.builds) }

// strain is 0 while an evaluator has a processor and memory to spare.
func (e *Evaluator) strain() int {
	slow := e.load.Stalled > 0 || e.trouble > 0 || len(e.line.Overdue) > 0
	return max(e.busy()/max(e.load.Processors, 1), int(2*e.load.Memory)) + count(slow)
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (e *Evaluator) isFull() bool { return e.load.Memory >= 1 }

func (e *Evaluator) isWell() bool { return e.trouble == 0 && e.probation == 0 }

func (e *Evaluator) hasTime() bool { return e.isWell() && e.strain() == 0 }

// reluctance is the least that a follower costs. Fetching a recipe fills a slow link for seconds, and nothing shows
// beforehand that a link is slow. So the followers that commits depend on are left alone while others have time.
func (l *Leader) reluctance(e *Evaluator) int {
	if len(l.builds) > ownBuilds { // every processor is needed
		return 0
	}
	voters, well, idle, votes := 0, 0, 0, false
	for _, member := range l.config.Caches.members().Schedulers {
		if !member.State.Votes() {
			continue
		}
		voters, votes = voters+1, votes || member.Name == e.name
		if follower := l.evaluator(member.Name); follower != nil && !follower.own && follower.serves() && follower.isWell() {
			if well++; follower.busy() == 0 {
				idle++
			}
		}
	}
	switch needed := voters / 2; {
	case votes && well <= needed:
		return 5 // after a leader that has time
	case votes && idle <= needed && e.busy() == 0:
		return 2 // after a follower that has time
	}
	return 0
}

// cost ranks evaluators. On a busy cluster the leader takes a build only when the others have a line, or are on probation.
// A host of cells comes just before it.
func (l *Leader) cost(e *Evaluator) int {
	switch {
	case e.probation > 0:
		return 2*e.strain() + 5
	case !e.own && l.keepsToCells(e.name):
		return max(2*e.strain()+3, l.reluctance(e))
	case !e.own:
		return max(2*e.strain()+1, l.reluctance(e))
	case len(l.builds) <= quietBuilds:
		return 2 * e.strain()
	}
	return 2*e.strain() + 4
}

// suspicion is the trouble of an evaluator that may be broken. That of one that is only late is a part of its cost.
func (l *Leader) suspicion(e *Evaluator) time.Duration {
	if l.isOnlyLate(e) {
		return 0
	}
	return e.trouble
}

func anyEvaluator(*Evaluator) bool { return true }

// wouldGet returns the evaluator of a build that was accepted now, or nil.
func (l *Leader) wouldGet(request *wire.BuildRequest) *Evaluator {
	return l.choose(&Build{Record: &wire.Build{Request: request}}, anyEvaluator)
}

// choose returns the best of the evaluators that may have a build, or nil.
func (l *Leader) choose(b *Build, may func(*Evaluator) bool) (best *Evaluator) {
	for _, e := range l.evaluators {
		if !e.serves() || b.homeOnly && !e.own || !b.homeOnly && b.gaveUp.by == nil && l.isSpared(e) || !may(e) {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(b.gaveUp.by[e], b.gaveUp.by[best]), cmp.Compare(l.suspicion(e), l.suspicion(best)),
			cmp.Compare(count(e.isFull()), count(best.isFull())),
			cmp.Compare(e.diedUnder(b), best.diedUnder(b)), cmp.Compare(l.cost(e), l.cost(best)),
			l.compareRuns(e, best), cmp.Compare(len(e.builds)*best.load.Processors, len(best.builds)*e.load.Processors),
		) < 0 {
			best = e
		}
	}
	return best
}

// place gives a build an evaluator at once, if there is any.
func (l *Leader) place(b *Build) {
	if l.trial.holds(b) {
		return
	}
	if e := l.choose(b, anyEvaluator); e != nil {
		l.assign(b, e)
	} else {
		l.unassigned = append(l.unassigned, b)
	}
}

// assignWaiting hands out the builds that are in line, as fast as evaluators get through them.
func (l *Leader) assignWaiting() {
	for ; len(l.unassigned) > 0; l.unassigned = l.unassigned[1:] {
		b := l.unassigned[0]
		if !l.needsEvaluator(b) {
			continue
		}
		// One whose memory is full has soon started a build, which then only waits there. So it would take most of them.
		anyFit, anyRoom := false, false
		for _, e := range l.evaluators {
			if !b.homeOnly && e.serves() && e.trouble == 0 && !l.isSpared(e) {
				anyFit, anyRoom = true, anyRoom || !e.isFull()
			}
		}
		e := l.choose(b, func(e *Evaluator) bool {
			return (e.trouble == 0 || !anyFit) && (!e.isFull() || !anyRoom) &&
				e.starting < min(startsPerProcessor*e.load.Processors, firstStarts+e.started)
		})
		if e == nil {
			return
		}
		l.assign(b, e)
	}
}

func (l *Leader) assign(b *Build, e *Evaluator) {
	if len(b.owners) > 0 {
		l.counts.RepeatedEvaluations++
	}
	if l.counts.Evaluations++; e.own {
		l.counts.OwnEvaluations++
	}
	l.allow(e)
	l.runs.note(e)
	b.evaluator, b.starting, e.builds[b.handle()] = e, true, b
	b.since, b.waited = l.now, 0
	b.owners = append(slices.DeleteFunc(b.owners, func(c *connection) bool { return c == e.connection }), e.connection)
	was := b.Status
	b.setStatus(shard.Status{Progress: was.Progress, Wants: was.Wants, Running: was.Running, Storing: was.Storing})
	e.starting++
	failures := l.Failures(b)
	if e.assign(b); len(failures) > 0 {
		e.deliver(b, slices.Clone(failures))
	}
}

func (b *Build) started() {
	if b.starting {
		b.starting = false
		b.evaluator.starting--
		b.evaluator.started++
	}
}

// release takes a build from its evaluator. Its wants stay.
func (b *Build) release() {
	if b.evaluator != nil {
		b.started()
		b.evaluator.drop(b)
		b.evaluator = nil
	}
}
