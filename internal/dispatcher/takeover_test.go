package dispatcher_test

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAdoptedStepsWaitForEveryBuildsSay(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("first", "user", wants("shared", "never wanted again")...)
	f.elect()
	f.SetWantsPending(true)
	f.connect(b)
	f.submit("first", "user", wants("shared")...)
	f.DropBuild("first")
	f.pass(time.Minute)
	if len(b.aborted) > 0 {
		t.Fatal("a step was stopped while a build was unheard")
	}
	f.SetWantsPending(false)
	if f.pass(time.Second); len(b.aborted) != 2 {
		t.Fatalf("%d steps were stopped, and no build wants either", len(b.aborted))
	}
}

func TestANewLeaderPacesByTheTimesThatItSawAsAFollower(t *testing.T) {
	f, b := rebuilding(t, 10_000, rebuild(12*time.Second))
	f.elect()
	f.connect(b)
	f.submit("bystander", "v")
	f.submit("rebuild", "u", rebuild(12*time.Second)...)
	f.wantStartedBetween(100, 200)
}

func TestANewLeaderKnowsPeaksOfMemory(t *testing.T) {
	f := newFarm(t)
	b := f.addWithMemory("b", 8*gib)
	f.submit("first", "u", ofOneCommand(wants("first"))...)
	report := success(f.take(b), "x")
	report.PeakMemory = 3 * gib
	f.send(b, report)
	f.commit()
	f.elect()
	f.connect(b)
	f.submit("second", "u", ofOneCommand(series("s", 8))...)
	f.wantCount("steps at once", len(b.running), 2)
}

func TestANewLeaderGoesOnRestingAStraggler(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders[1:]...)
	f.finish(10*time.Second, f.builders[0])
	f.pass(2 * time.Second)
	f.elect()
	for _, b := range f.builders {
		f.connect(b)
		f.pass(tick)
	}
	f.submit("next", "u", edited("next", series("s", 12))...)
	f.wantCount("its steps", len(f.builders[0].running), 0)
}

func TestANewLeaderBacksUpAStragglersSteps(t *testing.T) {
	f := practised(t)
	f.finish(time.Second, f.builders[1:]...)
	f.elect()
	for _, b := range f.builders {
		f.connect(b)
	}
	f.submit("build", "u", edited("build", series("s", 12))...)
	f.begin()
	f.pass(8 * time.Second)
	f.wantCount("backups", int(f.Queues().GetBackups()), 3)
}

func TestAnAdoptedStepGoesOnWhileABuildHasNoRoomToAskForIt(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("build", "u", wants("s")...)
	f.elect()
	f.connect(b)
	f.AddBuild("build", "u", wire.Normal, true)
	f.SetWantsHeldBack(true)
	f.pass(5 * time.Minute)
	f.wantCount("stopped steps", len(b.aborted), 0)
	f.SetWantsHeldBack(false)
	f.pass(time.Second)
	f.wantCount("stopped steps", len(b.aborted), 1)
}
