package dispatcher_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// delayFailures flushes, and applies all facts but the failures, which it returns.
func (f *farm) delayFailures() (delayed dispatcher.Effects) {
	effects := f.Flush()
	effects.Facts = slices.DeleteFunc(effects.Facts, func(fact *wire.Fact) bool {
		if fact.GetFailuresTold() != nil {
			delayed.Facts = append(delayed.Facts, fact)
		}
		return fact.GetFailuresTold() != nil
	})
	f.carryOut(effects)
	return delayed
}

func TestABuilderKeepsAFailureThatItsCountHasOvertaken(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Reports: []*wire.Report{failure(f.take(b))}})
	delayed := f.delayFailures()
	f.pass(time.Second)
	f.wantCount("acknowledgements before the ledger has the failure", len(b.acks), 0)
	f.carryOut(delayed)
	f.wantCount("acknowledgements", len(b.acks), 1)
}

func TestABuilderKeepsAFailureUntilTheLedgerHasItForTheLastInheritedBuild(t *testing.T) {
	for _, heldBack := range []bool{false, true} {
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		f.submit("build", "u", wants("s")...)
		f.elect()
		f.submit("build", "u")
		f.SetWantsPending(!heldBack)
		f.SetWantsHeldBack(heldBack)
		f.connect(b, failure(f.take(b)))
		f.pass(time.Minute)
		f.wantCount("acknowledgements before the build has asked", len(b.acks), 0)
		f.Want("build", wants("s"))
		f.Stated("build")
		f.SetWantsPending(false)
		f.SetWantsHeldBack(false)
		delayed := f.delayFailures()
		f.pass(2 * time.Second)
		f.wantCount("acknowledgements before the ledger has the failure", len(b.acks), 0)
		f.carryOut(delayed)
		f.wantCount("acknowledgements", len(b.acks), 1)
		f.wantAnswers("build", step.StepFailed)
	}
}

func TestAKeptFailureHoldsUpNoNextAttemptAndCountsOnce(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("lenient", "u", withAttempts(3))
	first := failure(f.take(b))
	for range 2 {
		f.elect()
		f.SetWantsPending(true) // some other build never asks
		f.submit("lenient", "u", withAttempts(3))
		f.connect(b, first)
		f.pass(15 * time.Second)
		f.wantStarted("s", "s")
	}
	f.send(b, failure(f.take(b)))
	f.succeed(b)
	f.wantFailedRuns("lenient", 2)
	f.wantAnswers("lenient", "entry")
}

func TestAFailoverGivesNobodyAnotherUsersLackOfRoom(t *testing.T) {
	for _, name := range []step.FailureName{step.CacheUnavailable, step.StepFailed} { // the second lacks its reports
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		f.submit("ci", "ci", wants("s")...)
		report := failure(f.take(b))
		report.GetFailure().Name, report.OverShare = string(name), []byte("ci")
		f.elect()
		f.SetWantsPending(true)
		f.submit("ci", "ci", wants("s")...)
		f.connect(b, report)
		f.submit("ada", "ada", wants("s")...)
		f.wantAnswers("ci", name)
		f.wantAnswers("ada")
		f.succeed(b)
		f.wantAnswers("ada", "entry")
	}
}
