package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const gib = 1 << 30

func hungry(prefix string, count int, memory int64) []step.Want {
	all := series(prefix, count)
	for _, want := range all {
		command, _ := want.Command.Decode()
		command.Memory = memory
		want.Command = command.Encode()
	}
	return all
}

func (f *farm) addWithMemory(name string, memory int64) *builder {
	b := &builder{name: name}
	b.state = &wire.BuilderState{Platform: step.DefaultPlatform, Image: image[:], Slots: 8, Memory: memory}
	f.builders = append(f.builders, b)
	f.connect(b)
	return b
}

func TestStepsShareABuildersMemoryAndSmallOnesPass(t *testing.T) {
	f := newFarm(t)
	b := f.addWithMemory("b", 5*gib)
	all := append(hungry("large", 6, 2*gib), series("small", 20)...)
	f.submit("build", "u", all...)
	f.wantCount("small steps", b.count("small"), 5)
	f.elect()
	f.connect(b)
	for f.submit("build", "u", all...); len(f.answers["build"]) < len(all); f.succeed(b) {
		if b.count("large") > 2 {
			t.Fatalf("%d large steps run at once", b.count("large"))
		}
	}
}

func TestAStepWaitsForABuilderWithItsMemory(t *testing.T) {
	f := newFarm(t)
	f.addWithMemory("small", gib)
	f.submit("fits", "u", hungry("a", 1, 4*gib)...)
	f.submit("never", "u", hungry("b", 1, 5*gib)...)
	f.wantStarted()
	f.succeed(f.addWithMemory("large", 4*gib))
	f.pass(dispatcher.NoBuilderAfter + time.Second)
	f.wantAnswers("never", step.NoBuilder)
}

func TestABuildThatAsksForTooMuchMemoryFailsNoOther(t *testing.T) {
	f := newFarm(t)
	b := f.addWithMemory("b", gib)
	f.submit("greedy", "u", hungry("s", 1, 100*gib)...)
	f.submit("modest", "v", series("s", 1)...)
	f.succeed(b)
	f.wantAnswers("modest", "entry")
}

func TestAPeakIsLearntForTheNextCommit(t *testing.T) {
	f := newFarm(t)
	b := f.addWithMemory("b", 5*gib)
	for f.submit("first", "u", series("s", 6)...); len(b.running) > 0; f.commit() {
		report := success(f.take(b), "x")
		report.PeakMemory = 2 * gib
		f.send(b, report)
	}
	f.submit("second", "u", edited("second", series("s", 6))...)
	f.wantCount("steps at once", len(b.running), 2)
}

func TestAStepThatRanOutOfMemoryGetsMoreUntilThereIsNone(t *testing.T) {
	f := newFarm(t)
	small := f.addWithMemory("small", 2*gib)
	f.submit("build", "u", wants("s")...)
	large := f.addWithMemory("large", 6*gib)
	var given []int64
	for _, b := range []*builder{small, large, large} {
		f.wantAnswers("build")
		report := failure(f.take(b))
		report.OutOfMemory, report.PeakMemory, given = true, 2*gib, append(given, report.GetLease().GetMemory()/gib)
		f.send(b, report)
	}
	if f.wantAnswers("build", step.StepFailed); fmt.Sprint(given) != "[0 4 6]" {
		t.Errorf("it was given %v GiB", given)
	}
}

func TestAWideStepNeitherIdlesABuilderNorStarves(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 8)
	f.submit("long", "u", wants("long")...)
	long := f.take(b)
	f.submit("wide", "u", wide("wide", 8))
	f.submit("many", "u", series("short", 100)...)
	f.pass(5 * time.Second)
	f.succeed(b)
	f.wantCount("steps beside the long one", b.count("short"), 7)
	f.send(b, success(long, "x"))
	for range 7 {
		f.succeed(b)
	}
	f.wantCount("wide steps", b.count("wide"), 1)
}

// A builder reports no peak for a step that is too small to measure.
func TestOneLargeRunDoesNotCrowdOutTheSmallOnesOfItsCommand(t *testing.T) {
	f := newFarm(t)
	b := f.addWithMemory("b", 5*gib)
	f.submit("first", "u", ofOneCommand(series("known", 8))...)
	f.finish(time.Millisecond, b)
	f.submit("large", "u", ofOneCommand(series("large", 1))...)
	report := success(f.take(b), "x")
	report.PeakMemory = 4 * gib
	f.send(b, report)
	f.submit("second", "u", edited("second", ofOneCommand(series("known", 8)))...)
	f.wantCount("steps at once that are known to be small", len(b.running), 8)
	f.submit("many", "u", ofOneCommand(series("many", 100))...)
	for range 30 {
		f.succeed(b)
	}
	f.wantCount("new steps at once, after many small ones", len(b.running), 8)
}
