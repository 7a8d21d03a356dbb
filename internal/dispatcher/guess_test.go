package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (f *farm) guess(id string, wants ...step.Want) *dispatcher.Guess {
	g := f.NewGuess("u", func(answers []*step.Answer) { f.answers[id] = append(f.answers[id], answers...) })
	g.Want(wants)
	f.flush()
	return g
}

func TestABuildJoinsAGuessedStepAndTheOthersEndWithTheLastGuess(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 4)
	first, second := f.guess("first", wants("done", "right", "wrong")...), f.guess("second", wants("done", "wrong")...)
	f.succeed(b)
	f.wantAnswers("first", "entry")
	f.wantAnswers("second", "entry")
	f.submit("build", "u", wants("done", "right")...)
	first.End()
	f.flush()
	f.wantCount("stopped while a guess waits", f.obey(b), 0)
	second.End()
	f.flush()
	f.wantCount("stopped", f.obey(b), 1)
	f.succeed(b)
	f.wantAnswers("build", "entry", "entry")
	f.wantStarted("done", "right", "wrong")
}

func TestGuessedStepsGiveWayToAnyOtherAndBeforeAny(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 8)
	f.guess("guess", series("guessed", 20)...)
	f.wantCount("steps that are said to wait", int(f.Queues().GetWaiting()), 0)
	f.submitAt(wire.Batch, "batch", series("batch", 4)...)
	f.submit("normal", "u", wide("wide", 3))
	f.wantCount("stopped", f.obey(b), 7)
	f.wantCount("batch steps", b.count("batch"), 4)
	f.submit("wider", "u", wide("wider", 3))
	f.wantCount("stopped of both kinds", f.obey(b), 3)
	f.pass(time.Second)
	f.wantCount("guessed steps", b.count("guessed"), 0)
	f.wantCount("stops that count", len(f.stops), 2)
}

func TestAGuessedStepsFailureOrLossIsNoBuilds(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.guess("guess", wants("fails", "kills")...)
	other := f.addBuilder("other", 2)
	f.send(b, failure(f.take(b)))
	f.kill(b)
	f.wantAnswers("guess", step.Cancelled, step.Cancelled)
	f.wantStarted("fails", "kills")
	f.submit("build", "u", wants("fails")...)
	f.succeed(other)
	f.wantAnswers("build", "entry")
}

func TestAJoinedGuessThatFailsRunsAgainAsAnyStep(t *testing.T) {
	for _, outOfMemory := range []bool{false, true} {
		f := newFarm(t)
		b := f.addWithMemory("b", 2*gib)
		f.guess("guess", wants("s")...)
		f.submit("build", "u", wants("s")...)
		report := failure(f.take(b))
		report.OutOfMemory, report.PeakMemory = outOfMemory, gib
		f.send(b, report)
		f.wantAnswers("build")
		second := f.take(b)
		if second.GetGuessed() || second.GetNice() != 0 || second.GetMemory() != 0 {
			t.Errorf("its second lease is %v", second)
		}
		f.send(b, failure(second))
		f.wantAnswers("build", step.StepFailed)
	}
}

func TestAGuessedRebuildIsNoBurst(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 10_000).state.Busy = 1
	f.guess("guess", rebuild(time.Second)...)
	f.pass(time.Second)
	f.wantStartedBetween(300, 400)
}
