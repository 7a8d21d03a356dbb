package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func (f *farm) wantUnfailed(build string) {
	f.t.Helper()
	for _, answer := range f.answers[build] {
		if answer.Failure != nil {
			f.t.Fatalf("the build has failed needlessly: %v", answer.Failure)
		}
	}
}

func (f *farm) runOutOfMemory(b *builder) {
	for len(b.running) > 0 {
		report := failure(f.take(b))
		report.OutOfMemory, report.PeakMemory = true, b.state.GetMemory()
		f.send(b, report)
	}
}

func TestAHungryStepWaitsForALargerBuilderThatRestarts(t *testing.T) {
	testkit.KnownBug(t, "larger-builder-overlooked", "failed needlessly")
	f := newFarm(t)
	small := f.addWithMemory("small", gib)
	f.kill(f.addWithMemory("large", 8*gib))
	f.submit("build", "u", wants("s")...)
	f.runOutOfMemory(small)
	f.wantUnfailed("build")
}

func TestAHungryStepMovesToALargerBuilderOfAnotherImage(t *testing.T) {
	testkit.KnownBug(t, "larger-builder-overlooked", "failed needlessly")
	f, other := newFarm(t), step.ID{1}
	small := f.addWithMemory("small", gib)
	f.addWithMemory("large", 8*gib).state.Image = other[:]
	f.pass(tick)
	f.submit("build", "u", wants("s")...)
	f.runOutOfMemory(small)
	f.wantUnfailed("build")
}

func TestAHungryStepWaitsForTheOnlyLargeBuilderOnASlowLink(t *testing.T) {
	testkit.KnownBug(t, "larger-builder-overlooked", "failed needlessly")
	f := newFarm(t)
	f.addWithMemory("small", gib)
	f.addWithMemory("another", gib)
	f.addWithMemory("large", 8*gib).state.Impairment = "its link to the cache is slow"
	f.pass(5 * time.Second)
	f.submit("build", "u", hungry("s", 1, 4*gib)...)
	f.pass(2 * dispatcher.NoBuilderAfter)
	f.wantUnfailed("build")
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
