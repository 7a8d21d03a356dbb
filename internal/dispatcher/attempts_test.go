package dispatcher_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func withAttempts(attempts int) step.Want {
	want := wide("s", 1)
	command, _ := want.Command.Decode()
	command.Retries = attempts - 1
	want.Command = command.Encode()
	return want
}

func (f *farm) wantFailedRuns(build string, want int) {
	f.t.Helper()
	answers, got := f.answers[build], -1
	if len(answers) == 1 && answers[0].Entry != nil {
		got = answers[0].Entry.FailedRuns
	} else if len(answers) == 1 {
		got = answers[0].Failure.FailedRuns
	}
	if got != want {
		f.t.Fatalf("build %s got %v after %d failed runs, want one answer after %d", build, answers, got, want)
	}
}

func TestAStepFailsOnlyAtItsLastAttempt(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", withAttempts(3))
	f.send(b, failure(f.take(b)))
	f.send(b, fault(f.take(b), wire.Fault_CAUSE_ABORTED)) // which is no attempt
	f.send(b, failure(f.take(b)))
	f.wantAnswers("build")
	f.send(b, failure(f.take(b)))
	f.wantFailedRuns("build", 2)
	f.wantAnswers("build", step.StepFailed)
	f.wantStarted("s", "s", "s", "s")
}

func TestASharedStepHasTheMostAttemptsOfItsBuilds(t *testing.T) {
	for _, order := range [][]int{{1, 2, 3}, {3, 2, 1}, {2, 3, 1}} {
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		for _, attempts := range order {
			f.submit(fmt.Sprint(attempts), "u", withAttempts(attempts))
		}
		for len(b.running) > 0 {
			f.send(b, failure(f.take(b)))
		}
		f.wantStarted("s", "s", "s")
		for _, attempts := range order {
			f.wantFailedRuns(fmt.Sprint(attempts), attempts-1)
		}
	}
}

func TestNoBuildPassesByAnothersAttempts(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("once", "u", withAttempts(1))
	f.submit("twice", "u", withAttempts(2))
	f.send(b, failure(f.take(b)))
	f.succeed(b)
	f.wantFailedRuns("once", 0)
	f.wantAnswers("once", step.StepFailed)
	f.wantFailedRuns("twice", 1)
	f.wantAnswers("twice", "entry")
}

func TestACancelledBuildsAttemptsServeNoOther(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("lenient", "u", withAttempts(10))
	f.submit("strict", "u", withAttempts(1))
	f.DropBuild("lenient")
	f.send(b, failure(f.take(b)))
	f.wantAnswers("strict", step.StepFailed)
	f.wantStarted("s")
}

func TestAttemptsAreCountedThroughAFailover(t *testing.T) {
	for attempts, inherited := range map[int]bool{1: false, 2: true, 3: true} {
		f := newFarm(t)
		b := f.addBuilder("b", 1)
		f.submit("build", "u", withAttempts(3))
		f.send(b, failure(f.take(b)))
		f.elect()
		f.connect(b, failure(f.take(b)))
		f.AddBuild("build", "u", wire.Normal, inherited)
		f.Want("build", []step.Want{withAttempts(attempts)})
		if f.flush(); attempts != 2 {
			f.wantAnswers("build")
			f.send(b, failure(f.take(b)))
		}
		f.wantFailedRuns("build", attempts-1)
	}
}

func TestALateJoinerIsNotChargedWithEarlierFailures(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("early", "u", withAttempts(3))
	f.send(b, failure(f.take(b)))
	f.submit("late", "u", withAttempts(2))
	f.send(b, failure(f.take(b)))
	f.succeed(b)
	f.wantAnswers("late", "entry")
}

func TestAUsersShareOfTheCacheFailsNoOtherUsersBuild(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	overShare := func(user string) {
		t.Helper()
		lease := f.take(b)
		if string(lease.GetUser()) != user {
			t.Fatalf("the lease counts to %q, want %s", lease.GetUser(), user)
		}
		report := failure(lease)
		report.OverShare = lease.GetUser()
		f.send(b, report)
	}
	f.submit("first", "hog", wide("s", 1))
	f.submit("second", "ada", wide("s", 1))
	overShare("hog")
	f.wantAnswers("first", step.StepFailed)
	f.wantAnswers("second")
	overShare("ada")
	f.wantAnswers("second", step.StepFailed)
	f.wantStarted("s", "s")
}
