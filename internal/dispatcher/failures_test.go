package dispatcher_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAFailureIsRecordedBeforeItIsAcknowledgedOrRepeated(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("strict", "u", withAttempts(1))
	f.submit("lenient", "u", withAttempts(2))
	f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Reports: []*wire.Report{failure(f.take(b))}})
	effects := f.Flush()
	if f.carryOut(dispatcher.Effects{Messages: effects.Messages}); len(b.acks)+len(b.running) > 0 {
		t.Fatalf("before any commit, the builder has %v and %v", b.acks, b.running)
	}
	f.carryOut(dispatcher.Effects{Facts: effects.Facts})
	if f.send(b, failure(f.take(b))); len(b.acks) != 2 || !slices.Equal(f.told, []string{"strict", "lenient"}) {
		t.Fatalf("%d reports are acknowledged, and the ledger has failures for %q", len(b.acks), f.told)
	}
}

func TestAFailureThatTwoLeadersHearCountsOnce(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", withAttempts(3))
	first := failure(f.take(b))
	f.send(b, first)
	f.elect()
	f.submit("build", "u", withAttempts(3))
	for f.connect(b, first); len(b.running) > 0; {
		f.send(b, failure(f.take(b)))
	}
	f.wantStarted("s", "s", "s")
	f.wantFailedRuns("build", 2)
}

func TestAFailureDuringAFailoverReachesTheBuildThatAsksLast(t *testing.T) {
	for _, first := range []struct {
		attempts  int
		inherited bool
	}{{1, true}, {2, true}, {1, false}} {
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		f.submit("last", "u", withAttempts(1))
		f.elect()
		f.SetWantsPending(true)
		f.connect(b, failure(f.take(b)))
		f.AddBuild("first", "u", wire.Normal, first.inherited)
		f.Want("first", []step.Want{withAttempts(first.attempts)})
		f.pass(tick)
		f.wantStarted("s") // or else its entry could be a hit for the other
		f.submit("last", "u", withAttempts(1))
		f.wantAnswers("last", step.StepFailed)
		f.SetWantsPending(false)
		if f.pass(tick); len(b.running)+len(f.answers["first"]) != 1 {
			t.Fatalf("with %v, the first build has neither a run nor an answer", first)
		}
	}
}

func TestANewBuildNeitherInheritsFailedRunsNorErasesThem(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("old", "u", withAttempts(2))
	b.state.Problem = "busy"
	f.send(b, failure(f.take(b)))
	f.elect()
	b.state.Problem = ""
	f.AddBuild("new", "u", wire.Normal, false)
	f.Want("new", []step.Want{withAttempts(2)})
	f.connect(b)
	f.submit("old", "u", withAttempts(2))
	f.send(b, failure(f.take(b)))
	f.succeed(b)
	f.wantAnswers("old", step.StepFailed)
	f.wantAnswers("new", "entry")
}

func TestHandBacksAreCountedThroughFailovers(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	for range dispatcher.MaxHandBacks {
		f.wantAnswers("build")
		f.elect()
		b.state.Leaving = false
		f.connect(b)
		f.submit("build", "u", wants("s")...)
		b.state.Leaving = true
		f.send(b, fault(f.take(b), wire.Fault_CAUSE_ABORTED))
	}
	if f.wantAnswers("build", step.LimitExceeded); len(f.stops) > 0 {
		t.Errorf("the ledger still has %v", f.stops)
	}
}

func TestAFailoverBetweenTwoAttemptsAddsNone(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", withAttempts(2))
	b.state.Problem = "busy" // so that the second attempt is in line at the failover
	f.send(b, failure(f.take(b)))
	f.commit()
	f.elect()
	b.state.Problem = ""
	f.connect(b)
	f.submit("build", "u", withAttempts(2))
	if f.send(b, failure(f.take(b))); len(b.running) > 0 {
		t.Error("a step with two attempts runs a third time")
	}
}

func TestBuildsThatShareAFailureShareItsFact(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	for _, build := range []string{"a", "b", "c"} {
		f.submit(build, "u", wants("s")...)
	}
	if f.send(b, failure(f.take(b))); !slices.Equal(f.told, []string{"abc"}) {
		t.Errorf("the facts are for %q", f.told)
	}
}

func TestAnInheritedBuildGetsNoFailureThatItDidNotWaitFor(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("waited", "u", wants("s")...)
	f.elect()
	f.connect(b, failure(f.take(b)))
	f.submit("waited", "u", wants("s")...)
	f.submit("comes later", "u")
	f.Stated("comes later")
	f.pass(2 * time.Second)
	f.Want("comes later", wants("s"))
	f.flush()
	f.wantAnswers("waited", step.StepFailed)
	f.wantAnswers("comes later")
	f.succeed(b)
}
