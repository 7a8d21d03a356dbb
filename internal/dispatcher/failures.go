package dispatcher

import (
	"slices"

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
func (d *Dispatcher) fail(t *task, a *attempt, failure *step.Failure) {
	if t.heldFailure = nil; t.hasTwin() {
		t.heldFailure = func() {
			t.endRun(a.builder, nil)
			d.fail(t, a, failure)
		}
		return
	}
	t.failed = max(t.failed, a.failedRuns+1) // the last leader may have counted it
	failure.ID, failure.Builder, failure.FailedRuns = t.id, a.builder.Name, t.failed-1
	if (d.takeover.unheard || a.name.term != d.config.Term) && !t.tentative {
		d.takeover.noteFailure(t, failure, d.now)
	}
	again := slices.ContainsFunc(t.waiters, func(w waiter) bool { return !w.build.dropped && t.failed <= w.retries() })
	for _, w := range slices.Clone(t.waiters) {
		if w.build.dropped || again && t.failed-int(w.missed) <= w.retries() {
			continue
		}
		if d.recordFailure(w.build, t.taskKey, w.label.Name, failure); again {
			d.failOne(w.build, t, failure)
		}
	}
	if again || t.spec == nil {
		a.attach(t)
		d.noteCounts(t, 0)
	} else {
		d.conclude(t, step.Answer{Failure: failure})
	}
	a.proposed, d.counts.unrecorded[d.proposeCounts(t.id)] = true, a
}

// failOne gives a failure to a build that allows no further attempt, while others do.
func (bd *board) failOne(b *build, t *task, failure *step.Failure) {
	if t.tentative {
		failure = nil
	}
	bd.withdraw(b, func(other *task) bool { return other == t }, failure)
	b.answers[len(b.answers)-1].Run = t.run
}

// recordFailure has later leaders give a build the same failure, whatever becomes of the step.
func (bd *board) recordFailure(b *build, key taskKey, name string, failure *step.Failure) {
	if !key.tentative && bd.config.KeepsFailure(b.id, key.rerun) {
		told := &wire.FailuresTold{Build: b.id, Failures: []*wire.Failure{wire.ToldFailure(key.id, name, failure)}}
		bd.propose(&wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}})
	}
}

// answerLate reports whether the runs that failed before b could ask again have used up its attempts.
func (bd *board) answerLate(b *build, want step.Want) bool {
	key := keyOf(want)
	late, t := bd.takeover.failures[key], bd.tasks.get(key)
	isTwin := func(a *attempt) bool {
		return !a.proposed && a.failedRuns == late.FailedRuns && a.name.term != bd.config.Term
	}
	if late.runs <= want.Command.Handling().Retries || t != nil && slices.ContainsFunc(t.attempts, isTwin) {
		return false
	}
	if t == nil || !t.isWantedBy(b) {
		bd.recordFailure(b, key, want.Name, late.Failure)
		bd.answer(b, &step.Answer{ID: want.ID, Failure: late.Failure})
	}
	return true
}

// settleFailures acknowledges the recorded failures, and lets their steps run again.
func (bd *board) settleFailures() {
	if bd.takeover.unheard && bd.now < orphanWait {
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
