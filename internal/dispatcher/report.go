package dispatcher

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (d *Dispatcher) report(b *builder, report *wire.Report) {
	name := toLeaseName(report.GetLease().GetName())
	a := b.Work.attempts[name]
	if a == nil {
		a = d.adopt(b, report.GetLease())
	}
	if a == nil {
		d.acknowledge(b, name, false)
		return
	}
	if a.proposed {
		return
	}
	d.vacate(a)
	if b.Pool != nil {
		b.Pool.Work.line.noteEnded(d.now)
	}
	if a.task != nil {
		a.task.endRun(b, cmp.Or(report.GetSuccess().GetTiming(), report.GetTiming()))
		a.task.run.Listing = string(report.GetSuccess().GetListing())
	}
	if success := report.GetSuccess(); success != nil {
		b.Absolve()
		result := d.resultOf(a, success)
		d.learn(a, report, result)
		d.proposeResult(a, result)
		return
	}
	delete(b.Work.attempts, name)
	d.acknowledge(b, name, false)
	t := a.detach()
	switch failure := wire.ToFailure(report.GetFailure()); {
	case failure == nil:
		d.fault(a, t, report.GetFault())
	case t == nil:
	case report.GetLease().GetGuessed(): // see speculator
		d.retryIfIdle(t)
	case d.giveMore(t, a, report):
		d.retryIfIdle(t)
	case b.Leaving() && (a.doubted || report.GetKilled()):
		d.handBack(t)
	case a.doubted:
		t.losses += count(d.countsAgainst(t, b)) // or a step that stalls each builder would go round for ever
		d.retryIfIdle(t)
	case report.GetKilled() && d.survivesKill(t, b, report.GetHearsay()):
		d.retryIfIdle(t)
	default:
		d.fail(t, b, failure)
	}
}

// fail takes a failure that is the step's own.
func (d *Dispatcher) fail(t *task, b *builder, failure *step.Failure) {
	if t.heldFailure = nil; t.hasTwin() {
		t.heldFailure = func() {
			t.endRun(b, nil)
			d.fail(t, b, failure)
		}
		return
	}
	failure.FailedRuns = t.failed
	switch t.failed++; {
	case t.spec == nil:
		// Kept for the builds that were waiting under the last leader, until they ask again.
		failure.ID, failure.Builder, t.failure = t.id, b.Name, failure
		if len(t.attempts) == 0 {
			d.setState(t, idle)
		}
	case slices.ContainsFunc(t.waiters, func(w waiter) bool { return !w.build.dropped && t.failed <= w.retries }):
		d.failExhausted(t, b, failure)
		d.retryIfIdle(t)
	default:
		d.conclude(t, step.Answer{Failure: failure})
	}
}

// failExhausted gives a failure to those builds that allow no further attempt, while others do.
func (bd *board) failExhausted(t *task, b *builder, failure *step.Failure) {
	failure.Builder = b.Name
	for _, w := range slices.Clone(t.waiters) {
		if !w.build.dropped && t.failed-w.missed > w.retries {
			bd.withdraw(w.build, func(other *task) bool { return other == t }, failure)
			w.build.answers[len(w.build.answers)-1].Run = t.run
		}
	}
}

func (tm *term) survivesKill(t *task, b *builder, hearsay bool) bool {
	if tm.countsAgainst(t, b) {
		t.kills, t.hearsay = t.kills+1, t.hearsay+count(hearsay)
	}
	return t.kills < MaxKills
}

func (tm *term) acknowledge(b *builder, name leaseName, stale bool) {
	outbox := tm.Fleet.Outbox(b)
	outbox.Acknowledgements = append(outbox.Acknowledgements, &wire.Acknowledgement{Name: name.wire(), Stale: stale})
}

// fault deals with an attempt that the farm spoiled. t is nil if nobody waits for it.
func (d *Dispatcher) fault(a *attempt, t *task, fault *wire.Fault) {
	b, cause := a.builder, fault.GetCause()
	stalled := cause == wire.Fault_CAUSE_CACHE_UNAVAILABLE
	// A builder with a sound link has waited for a silent cache node, as any other would.
	if cause == wire.Fault_CAUSE_BUILDER || stalled && !d.Fleet.CacheDown() && b.Impaired() {
		d.Fleet.Blame(b)
	}
	switch {
	case t == nil || t.hasTwin():
	case stalled && d.Fleet.CacheDown():
		d.conclude(t, step.Answer{Failure: step.Fail(step.CacheUnavailable, "%s", fault.GetMessage())})
	case cause == wire.Fault_CAUSE_INPUTS_MISSING && len(fault.GetMissing()) > 0:
		d.conclude(t, step.Answer{Missing: wire.ToRefs(fault.GetMissing())})
	case b.Leaving():
		d.handBack(t)
	case cause == wire.Fault_CAUSE_IMAGE_CHANGED:
		if d.now-a.started >= calmRun {
			t.absolveFiles()
		}
		d.imageChanged(t, b)
	case !stalled && cause != wire.Fault_CAUSE_BUILDER || t.pool == nil:
		t.recalls += count(cause == wire.Fault_CAUSE_ABORTED)
		d.retryIfIdle(t)
	default:
		spoiled, name := &t.losses, step.BuilderLost
		if stalled {
			spoiled, name = &t.stalls, step.CacheUnavailable
		}
		// A builder that was known to be sick says nothing about the step, unless there are no others.
		*spoiled += count(d.countsAgainst(t, b) && (!a.onSuspect || !slices.ContainsFunc(t.pool.Members, func(b *builder) bool { return !b.Suspect() })))
		if *spoiled >= MaxLosses {
			d.conclude(t, step.Answer{Failure: step.Fail(name, "%d builders in turn could not see this step through; the last said: %s", MaxLosses, fault.GetMessage())})
		} else {
			d.retryIfIdle(t)
		}
	}
}
