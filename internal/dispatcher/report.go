package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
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
	a.occupy(0)
	if b.Pool != nil {
		b.Pool.Work.line.noteEnded(d.now)
	}
	if a.task != nil {
		a.task.endRun(b, cmp.Or(report.GetSuccess().GetTiming(), report.GetTiming()))
	}
	if proto.Size(report) > wire.MaxResultBytes {
		report = &wire.Report{Outcome: &wire.Report_Failure{Failure: wire.FromFailure(wire.ResultTooLarge())}}
	}
	if success := report.GetSuccess(); success != nil {
		b.Absolve()
		d.learn(a, success)
		d.record(a, success)
		return
	}
	delete(b.Work.attempts, name)
	d.acknowledge(b, name, false)
	t := a.detach()
	switch failure := wire.ToFailure(report.GetFailure()); {
	case failure == nil:
		d.fault(a, t, report.GetFault())
	case t == nil:
	case a.doubted:
		t.losses += count(d.countsAgainst(t, b)) // or a step that stalls each builder would go round for ever
		d.retryIfIdle(t)
	case report.GetKilled() && d.survivesKill(t, b, report.GetHearsay()):
		d.retryIfIdle(t)
	case t.spec == nil:
		// Kept for the builds that were waiting under the last leader, until they ask again.
		failure.ID, failure.Builder, t.failure = t.id, b.Name, failure
		if len(t.attempts) == 0 {
			d.setState(t, idle)
		}
	default:
		d.conclude(t, step.Answer{Failure: failure})
	}
}

func (d *Dispatcher) survivesKill(t *task, b *builder, hearsay bool) bool {
	if d.countsAgainst(t, b) {
		t.kills, t.hearsay = t.kills+1, t.hearsay+count(hearsay)
	}
	return t.kills < MaxKills
}

func (d *Dispatcher) acknowledge(b *builder, name leaseName, stale bool) {
	outbox := d.Fleet.Outbox(b)
	outbox.Acknowledgements = append(outbox.Acknowledgements, &wire.Acknowledgement{Name: name.wire(), Stale: stale})
}

// learn keeps what a run says about where later steps should go, and how long they take.
func (d *Dispatcher) learn(a *attempt, success *wire.Success) {
	const smoothing = 64
	timing := success.GetTiming()
	d.meanRun += (time.Duration(timing.GetRun())*time.Microsecond - d.meanRun) / smoothing
	if a.task != nil {
		a.task.absolveFiles()
		a.task.lengthenChains(time.Duration(timing.GetRun()) * time.Microsecond)
	}
	if a.share != nil {
		a.share.Build.lastBuilder = a.builder
		a.share.Build.timing.Add(timing)
	}
	d.learnPlacement(a, success)
}

// record proposes a result. Its time of recording is for the proposer to stamp.
func (d *Dispatcher) record(a *attempt, success *wire.Success) {
	id := cmp.Or(a.key.against, a.key.id) // so the ledger compares a rerun, and makes no second entry of it
	entry := &wire.TraceEntry{
		Id: id[:], Outputs: success.GetOutputs(), Log: success.GetLog(), Observed: success.GetObserved(),
		Builder: a.builder.Name, Started: success.GetStarted(),
	}
	result := &wire.StepSucceeded{Entry: entry, Receipts: success.GetReceipts(), Tentative: a.key.tentative}
	if a.key.rerun || d.config.Hot(id) != nil {
		result.Origin = a.originNow()
		result.Origin.Started = success.GetStarted()
	}
	if slices.Contains(a.families, wire.ToDigest(success.GetFamily())) {
		result.Family, result.Fingerprint = success.GetFamily(), success.GetFingerprint()
	}
	d.proposeResult(a, result)
}

func (d *Dispatcher) proposeResult(a *attempt, result *wire.StepSucceeded) {
	proposal := d.nextSerial()
	a.proposed, d.proposals[proposal] = true, a
	d.propose(&wire.Fact{Proposal: proposal, Kind: &wire.Fact_StepSucceeded{StepSucceeded: result}})
}

// Applied tells of the ledger's verdict on a StepSucceeded fact. entry is what
// the trace now holds, or nil if the fact's receipts were stale.
func (d *Dispatcher) Applied(fact *wire.Fact, entry *step.Entry) {
	a := d.proposals[fact.GetProposal()]
	if a == nil {
		return
	}
	delete(d.proposals, fact.GetProposal())
	d.commits.current++
	if d.recordForJoiners(a, fact, entry) {
		return
	}
	a.proposed = false
	known := a.builder.Work.attempts[a.name] == a
	hopeless := entry == nil && a.outdated(fact.GetStepSucceeded().GetReceipts(), d.now)
	if known {
		d.acknowledge(a.builder, a.name, entry == nil && !hopeless)
	}
	if entry == nil && known && !hopeless {
		return // the builder uploads and reports again
	}
	if known {
		delete(a.builder.Work.attempts, a.name)
	}
	t := a.detach()
	if entry == nil {
		if t != nil && hopeless && t.spec != nil && len(t.attempts) == 0 {
			d.conclude(t, step.Answer{Failure: step.Fail(step.CacheUnavailable,
				"%d times, storing the step's outputs took so long that the first might have been collected; the retention time is too short for this cache", a.outdatings)})
		} else if t != nil {
			d.retryIfIdle(t)
		}
		return
	}
	first := t
	if key := (taskKey{id: entry.ID}); t == nil || t.taskKey != key {
		first = d.tasks[key]
	}
	if first != nil {
		d.conclude(first, step.Answer{Entry: entry})
	}
	if t != nil && t.rerun {
		d.conclude(t, compare(entry, wire.ToOutputs(fact.GetStepSucceeded().GetEntry().GetOutputs())))
	}
}

// Storing a step's outputs may take too long for their receipts to count MaxOutdated times, and for outdatedPatience, in which a fault may pass.
const (
	MaxOutdated      = 4
	outdatedPatience = 60 * time.Second
)

// outdated takes receipts that were refused, and reports whether that has happened too often for their age.
// Then each try is younger than the last by more than receipts last. Other refusals pass, and their tries are quick.
func (a *attempt) outdated(receipts []*wire.Receipt, now time.Duration) bool {
	if len(receipts) == 0 {
		return false
	}
	oldest := content.Period(slices.MinFunc(receipts, func(a, b *wire.Receipt) int { return cmp.Compare(a.GetPeriod(), b.GetPeriod()) }).GetPeriod())
	if a.refused == nil {
		a.firstRefused = now
	} else if *a.refused < oldest.Oldest() {
		a.outdatings++
	}
	a.refused = &oldest
	return a.outdatings >= MaxOutdated && now-a.firstRefused >= outdatedPatience
}

func compare(entry *step.Entry, outputs []content.Entry) step.Answer {
	if slices.Equal(entry.Outputs, outputs) {
		return step.Answer{Entry: entry}
	}
	return step.Answer{Failure: step.Fail(step.Nondeterministic, "%s", entry.DescribeDifference(outputs))}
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
	case t == nil:
	case stalled && d.Fleet.CacheDown():
		d.conclude(t, step.Answer{Failure: step.Fail(step.CacheUnavailable, "%s", fault.GetMessage())})
	case cause == wire.Fault_CAUSE_INPUTS_MISSING && len(fault.GetMissing()) > 0:
		d.conclude(t, step.Answer{Missing: wire.ToRefs(fault.GetMissing())})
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
