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
// also wait until the inherited builds have stated their wants. The step does so for orphanWait at most. The report
// stays for as long as that takes, since it is all by which yet another epoch could know of the failure.

// A lateFailure is kept for the inherited builds that have yet to ask for its step again.
type lateFailure struct {
	*step.Failure
	runs int    // that have failed for those builds
	user string // unless it is empty, the failure is only for that user's builds: see sparesOthers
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
		bd.takeover.noteFailure(t, a, failure, bd.now)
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
// whether it has failed only that user's builds, so that the step runs again for the rest. That is so unless the step
// has failed by itself too, and no other user waits. After a failover one may yet come.
func (bd *board) sparesOthers(t *task, a *attempt, user []byte, failure *step.Failure) bool {
	a.overShare = string(user)
	isOther := func(w waiter) bool { return !w.build.dropped && w.build.user != string(user) }
	if len(user) == 0 || failure.Name != step.CacheUnavailable && !slices.ContainsFunc(t.waiters(), isOther) {
		return false
	}
	failure.Builder = a.builder.Name
	for _, w := range slices.Clone(t.waiters()) {
		if !w.build.dropped && !isOther(w) {
			bd.recordFailure(t.taskKey, failure, w)
			bd.failOne(w.build, t, failure)
		}
	}
	return true
}

// buildsPerFact bounds the size of a failure's fact.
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
			fact := &wire.Fact{Kind: &wire.Fact_FailuresTold{FailuresTold: told}}
			bd.propose(fact)
			bd.counts.telling[fact.GetProposal()] = key.id
			bd.counts.untold[key.id]++
		}
	}
}

// FailureRecorded tells of an applied FailuresTold fact. A large one is applied after facts that were proposed later.
func (bd *board) FailureRecorded(fact *wire.Fact) {
	id, own := bd.counts.telling[fact.GetProposal()]
	if !own {
		return
	}
	delete(bd.counts.telling, fact.GetProposal())
	if bd.counts.untold[id]--; bd.counts.untold[id] == 0 {
		delete(bd.counts.untold, id)
		bd.settleFailures()
	}
}

// answerLate reports whether the runs that failed before b could ask again have used up its attempts.
func (bd *board) answerLate(b *build, want step.Want) bool {
	key := keyOf(want)
	late, t := bd.takeover.failures[key], bd.tasks.get(key)
	isTwin := func(a *attempt) bool {
		return !a.proposed && a.failedRuns == late.FailedRuns && !bd.gave(a.name)
	}
	if late.user != "" && late.user != b.user {
		return false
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
	recorded := bd.counts.recorded
	bd.counts.recorded = nil
	for _, a := range recorded {
		if bd.counts.untold[a.key.id] > 0 {
			bd.counts.recorded = append(bd.counts.recorded, a)
			continue
		}
		if a.keptLate && bd.takeover.awaitsWants(bd.now) {
			bd.counts.recorded = append(bd.counts.recorded, a)
		} else {
			a.proposed = false
			bd.dismiss(a)
		}
		if t := a.detach(); t != nil {
			bd.retryIfIdle(t)
		}
	}
}
