package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestWaitersAttachAtEveryPoint(t *testing.T) {
	f := newFarm(t)
	f.submit("parked", "u", wants("s")...)
	b := f.addBuilder("b", 2)
	f.submit("running", "u", wants("s")...)
	f.send(b, success(f.take(b), "x"))
	f.submit("recording", "u", wants("s")...)
	f.wantAnswers("parked") // a builder's word wakes nobody
	f.commit()
	f.submit("recorded", "u", wants("s")...)
	for _, build := range []string{"parked", "running", "recording", "recorded"} {
		f.wantAnswers(build, "entry")
	}
	f.wantStarted("s")
}

func TestAStepThatIsStoringHoldsNoSlot(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("first", "second", "third")...)
	first := f.take(b)
	f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Storing: []*wire.LeaseName{first.GetName()}})
	f.flush()
	f.wantStarted("first", "second")
	f.send(b, success(first, "x"))
	f.commit()
	f.wantAnswers("build", "entry")
	f.wantStarted("first", "second")
}

func TestFailureIsSharedAndNotRemembered(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("first", "u", wants("s")...)
	f.submit("second", "v", wants("s")...)
	f.send(b, failure(f.take(b)))
	f.wantAnswers("first", step.StepFailed)
	f.wantAnswers("second", step.StepFailed)
	f.submit("later", "u", wants("s")...)
	f.wantStarted("s", "s")
}

func TestCancellationStopsOnlyWhatNobodyNeeds(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("cancelled", "u", wants("shared", "own", "queued and shared", "queued")...)
	f.submit("kept", "u", wants("shared", "queued and shared")...)
	f.DropBuild("cancelled")
	f.flush()
	if len(b.aborted) != 1 || b.aborted[0].GetSerial() != b.running[1].GetName().GetSerial() {
		t.Fatalf("aborted %v", b.aborted)
	}
	f.submit("during the abort", "u", wants("own")...)
	f.succeed(b)
	f.send(b, failure(f.take(b))) // as a killed process may well look
	f.succeed(b)
	f.succeed(b)
	f.wantAnswers("kept", "entry", "entry")
	f.wantAnswers("during the abort", "entry")
	f.wantStarted("shared", "own", "own", "queued and shared")
}

func TestFreeSlotGoesToTheUserWhoHoldsFewest(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 3)
	f.submit("hog", "hog", wants("h1", "h2", "h3", "h4", "h5")...)
	f.submit("hog again", "hog", wants("g1", "g2")...)
	f.submit("small", "small", wants("s1", "s2")...)
	for range 4 {
		f.succeed(b)
	}
	f.wantStarted("h1", "h2", "h3", "s1", "g1", "s2", "g2")
}

func TestLongestRemainingPathGoesFirst(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	steps := wants("short", "long", "middle")
	steps[1].Remaining, steps[2].Remaining = time.Minute, time.Second
	f.submit("build", "u", steps...)
	f.succeed(b)
	f.succeed(b)
	f.wantStarted("long", "middle", "short")
}

func TestWideStepIsNotStarved(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("narrow", "u", wants("n1", "n2", "n3", "n4")...)
	f.submit("wide", "v", wide("wide", 2))
	for range 3 {
		f.succeed(b)
	}
	f.wantStarted("n1", "n2", "wide", "n3", "n4")
}

func TestNoBuilderIsNotABusyBuilder(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 1)
	f.submit("busy", "u", wants("first", "second")...)
	f.submit("too wide", "u", wide("wide", 2))
	f.pass(60 * time.Second)
	f.wantAnswers("too wide") // it may have come just before the first tick
	f.pass(time.Second)
	f.wantAnswers("too wide", step.NoBuilder)
	f.wantAnswers("busy")
}

func TestRerunAnswersOnlyThoseWhoAsked(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("first", "u", wants("s")...)
	f.succeed(b)
	rerun := wide("s", 1)
	rerun.Rerun = true
	f.submit("equal", "u", rerun)
	f.succeed(b)
	f.wantAnswers("equal", "entry")
	f.submit("different", "u", rerun)
	f.submit("plain", "u", wants("s")...)
	f.send(b, success(f.take(b), "y"))
	f.commit()
	f.wantAnswers("different", step.Nondeterministic)
	f.wantAnswers("plain", "entry")
}

func TestImageFollowsMostSlots(t *testing.T) {
	f := newFarm(t)
	first, second := f.addBuilder("first", 1), f.addBuilder("second", 2)
	second.state = &wire.BuilderState{Platform: step.DefaultPlatform, Slots: 2}
	if f.pass(tick); f.Fleet.ImagesSettled() {
		t.Fatal("settled while most slots are reading their system")
	}
	upgraded := step.ID{1}
	second.state.Image = upgraded[:]
	f.pass(tick)
	if statuses := f.Fleet.Builders(); !f.Fleet.ImagesSettled() || statuses[0].GetSynced() || !statuses[1].GetSynced() {
		t.Fatalf("got %v", statuses)
	}
	f.submit("began earlier", "u", wants("s")...)
	f.succeed(first)
	f.wantAnswers("began earlier", "entry")
}

func TestWideStepTakesTheFirstBuilderWithRoom(t *testing.T) {
	f := newFarm(t)
	builders := []*builder{f.addBuilder("a", 2), f.addBuilder("b", 2)}
	f.submit("narrow", "u", wants("n1", "n2")...)
	f.submit("wide", "v", wide("wide", 2))
	f.succeed(builders[1]) // not the reserved one
	f.wantStarted("n1", "n2", "wide")
}

func TestWideStepsLeaveSmallBuildersToOthers(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("large", 8)
	f.addBuilder("small", 2)
	f.submit("first", "u", wide("w1", 8), wide("w2", 8))
	f.submit("second", "v", wide("w3", 8))
	f.submit("narrow", "w", wants("n1", "n2")...)
	f.wantStarted("w1", "n1", "n2")
}

func TestSlotsKeptForAWideStepYieldToAUserWhoHoldsFewer(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 4)
	f.submit("long", "a", wants("long")...)
	f.submit("link", "a", wide("wide", 4))
	f.submit("own", "a", wants("own")...)
	f.submit("small", "b", wants("b1", "b2", "b3")...)
	f.wantStarted("long", "b1")
	f.succeed(b) // now nobody holds fewer than a
	f.succeed(b)
	f.wantStarted("long", "b1", "wide")
}
