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
		if a = d.adopt(b, report.GetLease()); a == nil {
			d.acknowledge(b, name, false)
			return
		}
		a.repeats = true
	}
	if a.proposed {
		return
	}
	d.vacate(a)
	if b.Pool != nil {
		d.noteEnded(b.Pool)
	}
	if a.task != nil {
		a.task.endRun(b, cmp.Or(report.GetSuccess().GetTiming(), report.GetTiming()))
		a.task.run.Listing = string(report.GetSuccess().GetListing())
	}
	if success := report.GetSuccess(); success != nil {
		b.NoteGoodRun()
		result := d.resultOf(a, success)
		d.learn(a, report, result)
		d.noteHeat(a.task, wire.Micros(success.GetTiming().GetRun()))
		if a.task != nil {
			d.judgeFailures(a.task, b)
			d.preview(a.task, success)
		}
		d.proposeResult(a, result)
		return
	}
	t := a.detach()
	switch failure := wire.ToFailure(report.GetFailure()); {
	case failure == nil:
		d.fault(a, t, report.GetFault())
	case t == nil:
	case report.GetLease().GetGuessed(): // see speculator
		d.retryIfIdle(t)
	case len(report.GetFailedFetch()) > 0:
		d.failFetch(t, a, report.GetFailedFetch(), failure)
	case d.sparesOthers(t, a, report.GetOverShare(), failure), d.seekDisk(t, a, report), d.giveMore(t, a, report):
		d.retryIfIdle(t)
	case b.Leaving() && (a.doubted || report.GetKilled()):
		d.handBack(t, a)
	case a.doubted:
		t.losses += count(d.countsAgainst(t, b)) // or a step that stalls each builder would go round for ever
		d.retryIfIdle(t)
	case report.GetKilled() && report.GetSmallDisk() == 0 && d.survivesKill(t, b, report.GetByLogAlone()):
		// The last number that a failed run can have is kept for the failure that counts.
		if report.GetByLogAlone() && t.failed < step.MaxAttempts-1 {
			d.countFailure(t, a, failure, true)
		} else {
			d.retryIfIdle(t)
		}
	default:
		t.failedOn = append(slices.Clip(t.failedOn), b.Name)
		d.fail(t, a, failure)
	}
	if !a.proposed {
		d.dismiss(a)
	}
}

// dismiss acknowledges an attempt's report, unless its builder has been given up.
func (ep *epoch) dismiss(a *attempt) {
	if a.builder.Work.attempts[a.name] == a {
		delete(a.builder.Work.attempts, a.name)
		ep.acknowledge(a.builder, a.name, false)
	}
}

func (ep *epoch) survivesKill(t *task, b *builder, inferredKills bool) bool {
	if ep.countsAgainst(t, b) {
		t.kills, t.inferredKills = t.kills+1, t.inferredKills+count(inferredKills)
	}
	return t.kills < MaxKills
}

func (ep *epoch) acknowledge(b *builder, name leaseName, stale bool) {
	outbox := ep.Fleet.Outbox(b)
	outbox.Acknowledgements = append(outbox.Acknowledgements, &wire.Acknowledgement{Name: name.wire(), Stale: stale})
}

// blameFor rests a builder if a fault is its own. One with a sound link has waited for a silent cache node, as any
// other would.
func (ep *epoch) blameFor(b *builder, fault *wire.Fault) {
	stalled := fault.GetCause() == wire.Fault_CAUSE_CACHE_UNAVAILABLE
	if fault.GetCause() == wire.Fault_CAUSE_BUILDER || stalled && !ep.Fleet.CacheDown() && b.Impaired() {
		ep.Fleet.Blame(b)
	}
}

// fault deals with an attempt that the farm spoiled. t is nil if nobody waits for it.
func (d *Dispatcher) fault(a *attempt, t *task, fault *wire.Fault) {
	b, cause := a.builder, fault.GetCause()
	stalled := cause == wire.Fault_CAUSE_CACHE_UNAVAILABLE
	d.blameFor(b, fault)
	switch {
	case t == nil || t.hasTwin():
	case stalled && d.Fleet.CacheDown():
		d.conclude(t, step.Answer{Failure: step.Fail(step.CacheUnavailable, "%s", fault.GetMessage())})
	case cause == wire.Fault_CAUSE_INPUTS_MISSING && len(fault.GetMissing()) > 0:
		d.conclude(t, step.Answer{Missing: wire.ToRefs(fault.GetMissing())})
	case b.Leaving():
		d.handBack(t, a)
	case cause == wire.Fault_CAUSE_IMAGE_CHANGED:
		if d.now-a.started >= calmRun {
			d.forgetFileDelays(t)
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
		// A builder that was known to be sick says nothing about the step, unless no other could run it.
		mayDoBetter := func(other *builder) bool { return !other.Suspect() && other.Size().Holds(t.size()) }
		*spoiled += count(d.countsAgainst(t, b) && (!a.onSuspect || !slices.ContainsFunc(t.pool.Members, mayDoBetter)))
		if *spoiled >= MaxLosses {
			d.conclude(t, step.Answer{Failure: step.Fail(name, "%d builders in turn could not see this step through; the last said: %s", MaxLosses, fault.GetMessage())})
		} else {
			d.retryIfIdle(t)
		}
	}
}
