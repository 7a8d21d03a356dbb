package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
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
	f := newFarm(t)
	small := f.addWithMemory("small", gib)
	f.kill(f.addWithMemory("large", 8*gib))
	f.submit("build", "u", wants("s")...)
	f.runOutOfMemory(small)
	f.pass(dispatcher.NoBuilderAfter / 2)
	f.wantUnfailed("build")
	f.succeed(f.addWithMemory("large", 8*gib))
	f.wantAnswers("build", "entry")
}

func TestAHungryStepMovesToALargerBuilderOfAnotherImage(t *testing.T) {
	f, other := newFarm(t), step.ID{1}
	small := f.addWithMemory("small", gib)
	f.addWithMemory("large", 8*gib).state.Image = other[:]
	f.pass(tick)
	f.submit("build", "u", wants("s")...)
	f.runOutOfMemory(small)
	f.pass(10 * time.Second)
	f.wantUnfailed("build")
	if len(f.results) != 1 || wire.ToDigest(f.results[0].GetBuildRestarted().GetImage()) != other {
		t.Errorf("the build does not start again on the other image: %v", f.results)
	}
}

func TestAHungryStepWaitsForTheOnlyLargeBuilderOnASlowLink(t *testing.T) {
	f := newFarm(t)
	f.addWithMemory("small", gib)
	f.addWithMemory("another", gib)
	f.addWithMemory("large", 8*gib).state.Impairment = "its link to the cache is slow"
	f.pass(5 * time.Second)
	f.submit("build", "u", hungry("s", 1, 4*gib)...)
	f.pass(2 * dispatcher.NoBuilderAfter)
	f.wantUnfailed("build")
}

func TestAHungryStepWaitsOnlyForALargerBuilderOfItsPlatform(t *testing.T) {
	for _, away := range []struct {
		platform string
		memory   int64
		awaited  bool
	}{{step.DefaultPlatform, 8 * gib, true}, {step.DefaultPlatform, gib, false}, {"other", 8 * gib, false}} {
		f := newFarm(t)
		small, gone := f.addWithMemory("small", gib), f.addWithMemory("gone", away.memory)
		gone.state.Platform = away.platform
		f.pass(tick)
		f.kill(gone)
		f.elect()
		f.connect(small)
		f.submit("build", "u", wants("s")...)
		if f.runOutOfMemory(small); away.awaited {
			f.pass(dispatcher.NoBuilderAfter)
			f.wantAnswers("build")
			f.pass(time.Second)
		}
		f.wantAnswers("build", step.StepFailed) // as its builder has named it
	}
}

func TestAHungryActionIsToldTheImageOfALargerBuilder(t *testing.T) {
	f, other := newFarm(t), step.ID{1}
	small := f.addWithMemory("small", gib)
	f.addWithMemory("large", 8*gib).state.Image = other[:]
	f.pass(tick)
	f.AddInvocation("tool", "u", "", wire.Normal)
	f.WantAction("tool", wide("s", 1).Task, false)
	f.flush()
	f.runOutOfMemory(small)
	if f.pass(10 * time.Second); len(f.answers["tool"]) != 1 || f.answers["tool"][0].FallbackImage != other {
		t.Errorf("the action's answers are %v", f.answers["tool"])
	}
}

func TestTheLargestBuilderIsEjectedOnlyWhileNoStepNeedsIt(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		f := newFarm(t)
		f.addWithMemory("small", gib)
		large := f.addWithMemory("large", 8*gib)
		large.state.Impairment, large.state.CutOff = "its link is bad", cutOff
		f.pass(5 * time.Second)
		f.submit("build", "u", hungry("s", 1, 4*gib)...)
		f.pass(2 * dispatcher.NoBuilderAfter)
		f.wantCount("recalls", len(large.recalled), 0)
		f.succeed(large)
		f.wantAnswers("build", "entry")
		f.pass(15 * time.Second)
		f.submit("many", "u", series("plain", 20)...)
		f.wantCount("steps on the bad link", len(large.running), 0)
	}
}

func TestAStepStartsOnlyWithinABuildersBoundForOneStep(t *testing.T) {
	f := newFarm(t)
	bounded, free := f.addWithMemory("bounded", 16*gib), f.addWithMemory("free", 4*gib)
	bounded.state.StepMemory = gib
	f.pass(tick)
	f.AddBuild("batch", "u", wire.Batch, false)
	f.Want("batch", series("batch", 12))
	f.flush()
	f.submit("declared", "u", hungry("large", 3, 3*gib)...)
	f.pass(5 * time.Second)
	f.wantCount("large steps beyond the bound", bounded.count("large"), 0)
	f.wantCount("large steps on the other builder", free.count("large"), 1)
}

func TestAStepThatMeetsOneBuildersBoundMovesToAnother(t *testing.T) {
	f := newFarm(t)
	bounded := f.addWithMemory("bounded", 16*gib)
	bounded.state.StepMemory = gib
	f.pass(tick)
	f.submit("doomed", "u", wants("doomed")...)
	f.runOutOfMemory(bounded)
	f.wantAnswers("doomed", step.StepFailed)
	f.submit("build", "u", wants("s")...)
	free := f.addWithMemory("free", 4*gib)
	f.runOutOfMemory(bounded)
	f.succeed(free)
	f.wantAnswers("build", "entry")
}

func TestACancelledBuildsMemoryCountsNoLonger(t *testing.T) {
	for _, cancelled := range []string{"greedy", "modest"} {
		f := newFarm(t)
		b := f.addWithMemory("b", 4*gib)
		f.submit("first", "u", series("first", 8)...)
		f.submit("greedy", "v", hungry("s", 1, 100*gib)...)
		f.submit("modest", "v", hungry("s", 1, gib)...)
		f.DropBuild(cancelled)
		if cancelled == "modest" {
			f.pass(dispatcher.NoBuilderAfter + time.Second)
			f.wantAnswers("greedy", step.NoBuilder)
		} else if f.succeed(b); b.running[7].GetMemory() != gib {
			t.Errorf("%d bytes are set aside", b.running[7].GetMemory())
		}
	}
}

func TestARunThatWaitedInVainForMoreMemoryIsOneAttempt(t *testing.T) {
	f := newFarm(t)
	small := f.addWithMemory("small", gib)
	f.kill(f.addWithMemory("larger", gib+1))
	f.submit("build", "u", withAttempts(3))
	f.runOutOfMemory(small)
	f.pass(dispatcher.NoBuilderAfter + time.Second)
	report := failure(f.take(small))
	report.OutOfMemory = true
	f.send(small, report)
	f.succeed(small) // with no second wait
	f.wantFailedRuns("build", 2)
	f.wantAnswers("build", "entry")
}

func TestAnOutlierThatOneStepNeedsGetsNoOthers(t *testing.T) {
	f := newFarm(t)
	f.addWithMemory("small", gib)
	large := f.addWithMemory("large", 8*gib)
	f.submit("early", "v", series("early", 2)...)
	large.state.Impairment, large.state.CutOff = "it cannot reach the cache", true
	f.pass(5 * time.Second)
	f.submit("many", "v", series("plain", 20)...)
	f.submit("build", "u", hungry("link", 1, 4*gib)...)
	f.pass(time.Second)
	large.recalled = nil
	f.pass(tick)
	f.wantCount("steps that need it", large.count("link"), 1)
	f.wantCount("others", large.count("plain"), 0)
	f.wantCount("recalls", len(large.recalled), 1)
}

func TestLargeInputsWaitForABuilderWhoseDiskMayHoldThem(t *testing.T) {
	refuse := func(f *farm, b *builder) {
		for len(b.running) > 0 {
			report := failure(f.take(b))
			report.Killed, report.ByLogAlone, report.SmallDisk = true, true, gib
			f.send(b, report)
		}
	}
	for want, atOther := range map[step.FailureName]func(*farm, *builder){
		"entry": (*farm).succeed, step.StepFailed: refuse,
	} {
		f := newFarm(t)
		small, other := f.addBuilder("small", 2), f.addBuilder("other", 1)
		f.kill(other)
		f.submit("build", "u", wants("s")...)
		refuse(f, small)
		f.pass(dispatcher.NoBuilderAfter / 2)
		f.wantUnfailed("build")
		other.state.Impairment = "its link to the cache is slow"
		f.connect(other)
		f.pass(time.Second)
		atOther(f, other)
		f.wantAnswers("build", want)
	}
}

func TestAGuessOfMemoryIsCutDownToABuilderWithEnoughDisk(t *testing.T) {
	f := newFarm(t)
	smallDisk := f.addWithMemory("small disk", 8*gib)
	f.kill(f.addWithMemory("large disk", gib))
	f.submit("build", "u", wants("s")...)
	crowded := failure(f.take(smallDisk))
	crowded.OutOfMemory, crowded.PeakMemory = true, gib*3/4
	f.send(smallDisk, crowded)
	f.pass(time.Second)
	refusal := failure(f.take(smallDisk))
	refusal.Killed, refusal.ByLogAlone, refusal.SmallDisk = true, true, gib
	f.send(smallDisk, refusal)
	largeDisk := f.addWithMemory("large disk", gib)
	f.pass(time.Second)
	f.succeed(largeDisk)
	f.wantAnswers("build", "entry")
}

func TestAStepThatFitsOnlyAFaultyBuilderEnds(t *testing.T) {
	f := newFarm(t)
	wide := f.addBuilder("wide", 4)
	f.addBuilder("narrow", 2)
	want := wants("s")[0]
	command, _ := want.Command.Decode()
	command.CPUs = 4
	want.Command = command.Encode()
	f.submit("build", "u", want)
	for range 600 {
		for len(wide.running) > 0 {
			f.send(wide, fault(f.take(wide), wire.Fault_CAUSE_BUILDER))
		}
		f.pass(time.Second)
	}
	f.wantAnswers("build", step.BuilderLost)
}
