package dispatcher_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestHandlingOfALaterReleaseFailsOnlyTheBuildThatHasIt(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	later := wide("s", 1)
	later.Command = "\x80\x00\x04\x00\x00\x00\x01" + later.Command // a fourth field
	f.submit("later", "u", later)
	f.submit("plain", "u", withAttempts(2))
	f.wantAnswers("later", step.InvalidRecipe)
	f.succeed(b)
	f.wantAnswers("plain", "entry")
}

func TestStepsWaitForTheOnlyBuilderWhileItFinishesBeforeARestart(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("long", "u", wide("long", 1))
	b.state.Leaving = true
	f.pass(tick)
	f.submit("next", "u", wide("next", 1))
	f.submit("too wide", "u", wide("wide", 3))
	f.pass(3 * dispatcher.NoBuilderAfter)
	f.wantAnswers("too wide", step.NoBuilder)
	f.succeed(b)
	f.pass(dispatcher.NoBuilderAfter - time.Second)
	f.wantAnswers("next")
	f.pass(2 * time.Second)
	f.wantAnswers("next", step.NoBuilder)
}

func TestABuildWaitsForTwoKindsOfBuilderToHaveOneImage(t *testing.T) {
	for _, goesOn := range []bool{true, false} {
		f, upgraded := newFarm(t), step.ID{1}
		broad, deep := f.addWithMemory("broad", gib), f.addWithMemory("deep", 4*gib)
		deep.state.Image, deep.state.Slots = upgraded[:], 2
		f.pass(tick)
		f.submit("build", "u", hungry("link", 1, 2*gib)...)
		if f.pass(10 * time.Second); len(f.results) != 1 {
			t.Fatalf("proposed %v", f.results)
		}
		fact := f.results[0].GetBuildRestarted()
		f.results = nil
		f.Restarted(fact, &wire.PlatformImage{Platform: step.DefaultPlatform, Image: upgraded[:]}, true)
		compile := wide("compile", 4)
		compile.Image = upgraded
		f.Want("build", []step.Want{compile})
		f.pass(5 * dispatcher.NoBuilderAfter)
		if f.wantAnswers("build", "missing"); len(f.results) > 0 {
			t.Fatalf("the build swings back: %v", f.results)
		}
		if !goesOn {
			f.pass(time.Hour)
			f.wantAnswers("build", step.NoBuilder)
			continue
		}
		broad.state.Image = upgraded[:]
		f.pass(time.Second)
		f.succeed(broad)
		f.wantAnswers("build", "entry")
	}
}

func TestACanaryRunsOnlyOnBuildersOfTheNewRelease(t *testing.T) {
	f, upgraded := newFarm(t), step.StampImage(step.ID{1})
	f.addBuilder("old", 4)
	f.pass(tick)
	images := f.Fleet.CanaryImages()
	if len(images) != 1 {
		t.Fatalf("with no new builder, a canary gets the images %v", images)
	}
	for name, cpus := range map[string]int{"fits": 1, "too wide": 4} {
		want := wide(name, cpus)
		want.Image = wire.ToDigest(images[0].GetImage())
		f.submit(name, "u", want)
		f.MarkCanary(name)
	}
	f.pass(10 * time.Second)
	f.addBuilder("new", 1).state.Image = upgraded[:]
	f.pass(10 * time.Second)
	if len(f.results) != 1 || wire.ToDigest(f.results[0].GetBuildRestarted().GetImage()) != upgraded {
		t.Fatalf("proposed %v", f.results)
	}
	f.pass(dispatcher.NoBuilderAfter)
	answers := f.answers["too wide"]
	if f.wantAnswers("too wide", step.NoBuilder); !strings.Contains(answers[0].Failure.Message, "canary") {
		t.Errorf("got %v", answers[0].Failure)
	}
}

func TestAnEarlyCanaryUsesTheOldBuildersOfAPlatformThatGetsNoNewOne(t *testing.T) {
	f, upgraded, want := newFarm(t), step.StampImage(step.ID{1}), wide("s", 1)
	f.addBuilder("old", 1)
	f.pass(tick)
	want.Image = wire.ToDigest(f.Fleet.CanaryImages()[0].GetImage())
	f.submit("canary", "u", want)
	f.MarkCanary("canary")
	other := f.addBuilder("new", 1)
	other.state.Platform, other.state.Image = "other", upgraded[:]
	f.pass(10 * time.Second)
	if len(f.results) != 1 || wire.ToDigest(f.results[0].GetBuildRestarted().GetImage()) != image {
		t.Fatalf("proposed %v", f.results)
	}
}
