package dispatcher

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A failover must add no attempts. Invariant: until the ledger has a failed run's count, and its failure for each
// build that allows no more, the builder keeps its report and the step does not run again. After a failover, both
// also wait until the inherited builds have stated their wants, for orphanWait at most.

// A lateFailure is kept for the inherited builds that have yet to ask for its step again.
type lateFailure struct {
	*step.Failure
	runs int // that have failed for those builds
}

// fail takes a failure that is the step's own. The attempt has left the task.
func (bd *board) fail(t *task, a *attempt, failure *step.Failure) {
	bd.countFailure(t, a, failure, false)
}

// countFailure makes a failed attempt of a run. One that is forgiven, since it may not be the step's own, fails no
// build, but shows like any other.
func (bd *board) countFailure(t *task, a *attempt, failure *step.Failure, forgiven bool) {
	if t.heldFailure = nil; t.hasTwin() {
		t.heldFailure = func() {
			t.endRun(a.builder, nil)
			bd.countFailure(t, a, failure, forgiven)
		}
		return
	}
	t.failed = max(t.failed, a.failedRuns+1) // the last leader may have counted it
	failure.ID, failure.Builder, failure.FailedRuns = t.id, a.builder.Name, t.failed-1
	t.noteFailedRun(failure)
	if forgiven { // as after a hand-back, inherited builds get the counts and no failure
		bd.takeover.noteHandBack(t, bd.now)
	} else if (bd.takeover.wantsPending || !bd.gave(a.name)) && !t.tentative {
		bd.takeover.noteFailure(t, failure, bd.now)
	}
	waiters := t.waiters()
	again := forgiven ||
		slices.ContainsFunc(waiters, func(w waiter) bool { return !w.build.dropped && t.failed <= w.retries() })
	spent := slices.DeleteFunc(slices.Clone(waiters), func(w waiter) bool {
		return forgiven || w.build.dropped || again && t.failed-int(w.missed) <= w.retries()
	})
	bd.recordFailure(t.taskKey, failure, spent...)
	if again || t.spec == nil {
		for _, w := range spent {
			bd.failOne(w.build, t, failure)
		}
		a.attach(t)
		t.proven = fleet.Size{} // the next attempt may need less
		bd.require(t, t.least, t.most)
		bd.noteCounts(t, 0)
	} else {
		bd.conclude(t, step.Answer{Failure: failure})
	}
	a.proposed, bd.counts.unrecorded[bd.proposeCounts(t.id)] = true, a
}

// failOne gives a failure to a build that allows no further attempt, while others do.
func (bd *board) failOne(b *build, t *task, failure *step.Failure) {
	if t.tentative {
		failure = nil
	}
	bd.withdraw(b, func(other *task) bool { return other == t }, failure)
	b.answers[len(b.answers)-1].Run = t.run
}

// sparesOthers takes a failure that came of one user's share of the cache, or an empty user for any other. It reports
// whether other users wait for the step too. Then only that user's builds fail, and it runs again for the rest.
func (bd *board) sparesOthers(t *task, user []byte, failure *step.Failure) bool {
	isOther := func(w waiter) bool { return !w.build.dropped && w.build.user != string(user) }
	if len(user) == 0 || !slices.ContainsFunc(t.waiters(), isOther) {
		return false
	}
	for _, w := range slices.Clone(t.waiters()) {
		if !w.build.dropped && !isOther(w) {
			bd.failOne(w.build, t, failure)
		}
	}
	return true
}

// buildsPerFact keeps a failure's fact small enough for no later one to overtake it.
const buildsPerFact = 1000

// recordFailure has later leaders give some builds the same failure, whatever becomes of the step. Those that have
// one name for the step share a fact.
func (bd *board) recordFailure(key taskKey, failure *step.Failure, spent ...waiter) {
	byName := map[string][]string{}
	for _, w := range spent {
		if !key.tentative && bd.config.KeepsFailure(w.build.id, key.rerun) {
			byName[w.label.Name] = append(byName[w.label.Name], w.build.id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		failures := []*wire.Failure{wire.ToldFailure(key.id, name, failure)}
		for builds := range slices.Chunk(byName[name], buildsPerFact) {
			told := &wire.FailuresTold{Build: builds[0], MoreBuilds: builds[1:], Failures: failures}
			bd.propose(&wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}})
		}
	}
}

// answerLate reports whether the runs that failed before b could ask again have used up its attempts.
func (bd *board) answerLate(b *build, want step.Want) bool {
	key := keyOf(want)
	late, t := bd.takeover.failures[key], bd.tasks.get(key)
	isTwin := func(a *attempt) bool {
		return !a.proposed && a.failedRuns == late.FailedRuns && !bd.gave(a.name)
	}
	if late.runs <= want.Command.Handling().Retries || t != nil && slices.ContainsFunc(t.attempts, isTwin) {
		return false
	}
	if t == nil || !t.isWantedBy(b) {
		bd.recordFailure(key, late.Failure, waiter{build: b, label: want.Label()})
		bd.answer(b, &step.Answer{ID: want.ID, Failure: late.Failure})
	}
	return true
}

// settleFailures acknowledges the recorded failures, and lets their steps run again.
func (bd *board) settleFailures() {
	if bd.takeover.wantsPending && bd.now < orphanWait {
		return
	}
	for _, a := range bd.counts.recorded {
		a.proposed = false
		bd.dismiss(a)
		if t := a.detach(); t != nil {
			bd.retryIfIdle(t)
		}
	}
	bd.counts.recorded = nil
}
