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

// A recorder takes results into the ledger, and answers their builds once it has applied them.
type recorder struct {
	*board

	proposals map[uint64]*attempt // whose results are on the way into the ledger, by their numbers
	credit    credit
}

// resultOf leaves the time of recording for the proposer to stamp.
func (rc *recorder) resultOf(a *attempt, success *wire.Success) *wire.StepSucceeded {
	id := cmp.Or(a.key.against, a.key.id) // so the ledger compares a rerun, and makes no second entry of it
	entry := &wire.TraceEntry{
		Id: id[:], Outputs: success.GetOutputs(), Log: success.GetLog(), Observed: success.GetObserved(),
		Builder: a.builder.Name, Started: success.GetStarted(), FailedRuns: uint32(a.failedRuns),
		Reports: success.GetReports(), Unreproducible: success.GetUnreproducible(),
	}
	result := &wire.StepSucceeded{Entry: entry, Receipts: success.GetReceipts(), Tentative: a.key.tentative}
	if a.key.rerun || a.task == nil && rc.mayBeRecorded(id) { // a first run's task ends when its step is recorded
		result.Origin = a.originNow()
		result.Origin.Started = success.GetStarted()
	}
	if slices.Contains(a.families, wire.ToDigest(success.GetFamily())) {
		result.Family, result.Fingerprint = success.GetFamily(), success.GetFingerprint()
	}
	return result
}

func (rc *recorder) proposeResult(a *attempt, result *wire.StepSucceeded) {
	proposal := rc.nextSerial()
	a.proposed, a.charged, rc.proposals[proposal] = true, rc.credit.take(proto.Size(result)), a
	rc.propose(&wire.Fact{Proposal: proposal, Kind: &wire.Fact_StepSucceeded{StepSucceeded: result}})
}

// Applied tells of the ledger's verdict on a StepSucceeded fact. entry is what
// the trace now holds, or nil if the fact's receipts were stale.
func (rc *recorder) Applied(fact *wire.Fact, entry *step.Entry) {
	a := rc.proposals[fact.GetProposal()]
	if a == nil { // another epoch has proposed it, as when this one is replaced and has yet to hear of that
		if entry != nil {
			if t := rc.tasks.get(taskKey{id: entry.ID}); t != nil {
				rc.conclude(t, step.Answer{Entry: entry})
			}
			rc.concludeRivals(taskKey{id: entry.ID}, entry, nil)
		}
		return
	}
	delete(rc.proposals, fact.GetProposal())
	rc.credit.giveBack(a.charged)
	if rc.recordForJoiners(a, fact, entry) {
		return
	}
	a.proposed = false
	known := a.builder.Work.attempts[a.name] == a
	hopeless := entry == nil && a.outdated(fact.GetStepSucceeded().GetReceipts(), rc.now)
	if known {
		rc.acknowledge(a.builder, a.name, entry == nil && !hopeless)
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
			rc.conclude(t, step.Answer{Failure: step.Fail(step.CacheUnavailable,
				"%d times, storing the step's outputs took so long that the first might have been collected; the retention time is too short for this cache", a.outdatings)})
		} else if t != nil {
			rc.retryIfIdle(t)
		}
		return
	}
	first := t
	if key := (taskKey{id: entry.ID}); t == nil || t.taskKey != key {
		first = rc.tasks.get(key)
	}
	if first != nil {
		rc.conclude(first, step.Answer{Entry: entry})
	}
	rc.concludeRivals(taskKey{id: entry.ID}, entry, t)
	if t != nil && t.rerun {
		answer := compare(entry, fact.GetStepSucceeded().GetEntry())
		if rc.conclude(t, answer); answer.Entry != nil {
			rc.concludeRivals(t.taskKey, entry, t)
		}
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

func compare(entry *step.Entry, rerun *wire.TraceEntry) step.Answer {
	outputs := wire.ToOutputs(rerun.GetOutputs())
	if entry.Admits(outputs) {
		return step.Answer{Entry: entry}
	}
	failure := step.Fail(step.Nondeterministic, "%s", entry.DescribeDifference(outputs))
	failure.Reports, failure.Log = wire.ToRef(rerun.GetReports()), wire.ToRef(rerun.GetLog())
	return step.Answer{Failure: failure}
}
