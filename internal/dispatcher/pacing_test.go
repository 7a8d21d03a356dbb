package dispatcher_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// rebuild returns 100 steps with a path of 40 s, and then 9,900 with the given one.
func rebuild(path time.Duration) []step.Want {
	all := make([]step.Want, 10_000)
	for i := range all {
		all[i] = wide(fmt.Sprint("compile", i), 1)
		if all[i].Remaining = path; i < 100 {
			all[i].Remaining = 40 * time.Second
		}
	}
	return all
}

func (f *farm) wantStartedBetween(least, most int) {
	f.t.Helper()
	if len(f.started) < least || len(f.started) > most {
		f.t.Fatalf("%d steps have started, want %d to %d", len(f.started), least, most)
	}
}

// rebuilding returns a farm of one builder, with busy processors, that has run those steps in an earlier commit.
// One build is at work, which needs none of them.
func rebuilding(t *testing.T, slots int32, all []step.Want) (*farm, *builder) {
	f := newFarm(t)
	b, took := f.addBuilder("b", slots), map[string]time.Duration{}
	b.state.Busy = 1
	for _, want := range all {
		took[want.Name] = want.Remaining
	}
	for f.submit("base", "u", edited("base", all)...); len(b.running) > 0; f.commit() {
		lease := f.take(b)
		report := success(lease, "x")
		report.GetSuccess().Timing = &wire.Timing{Run: took[string(lease.GetStepName())].Microseconds()}
		f.send(b, report)
	}
	f.DropBuild("base")
	f.submit("bystander", "v")
	f.pass(time.Second)
	f.started = nil
	return f, b
}

func TestStepsWithSlackStartEvenlyOverAllOfIt(t *testing.T) {
	f, _ := rebuilding(t, 10_001, rebuild(12*time.Second))
	f.submit("rebuild", "u", rebuild(12*time.Second)...) // 40 - 12 s, less a margin of 8.3
	f.wantStartedBetween(100, 200)
	f.wantObstacles("rebuild", wire.WaitPaced+fmt.Sprint(" compile", len(f.started), " "))
	f.submit("small", "v", wants("edit")...)
	if last := f.started[len(f.started)-1]; last != "edit" {
		t.Fatalf("the last to start was %s", last)
	}
	f.submit("heir", "w", rebuild(12*time.Second)...)
	f.pass(10 * time.Second)
	f.wantStartedBetween(5000, 5300)
	f.pass(9700 * time.Millisecond)
	f.wantStartedBetween(10_001, 10_001)
}

func TestAHundredFilesAreNoBurstEither(t *testing.T) {
	f, _ := rebuilding(t, 1000, rebuild(time.Second)[99:200])
	f.submit("edit", "u", rebuild(time.Second)[99:200]...)
	f.wantStartedBetween(1, 10)
	f.pass(3 * time.Second)
	f.wantStartedBetween(101, 101)
}

func TestHeadroomQuickensThePace(t *testing.T) {
	f, b := rebuilding(t, 10_000, rebuild(12*time.Second))
	b.state.Busy = 0.1
	f.submit("rebuild", "u", rebuild(12*time.Second)...)
	f.pass(8 * time.Second)
	f.wantStartedBetween(9500, 10_000)
}

func TestStepsWithoutSlackStartAtOnce(t *testing.T) {
	f, _ := rebuilding(t, 10_000, rebuild(32*time.Second))
	f.submit("rebuild", "u", rebuild(32*time.Second)...)
	f.wantStartedBetween(10_000, 10_000)
}

// A generator's path is taken to be a minute, and a step whose name is new to take a second.
func TestGuessesGiveNoSlack(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("large", 10_000)
	f.submit("first", "u", rebuild(time.Second)...)
	f.wantStartedBetween(10_000, 10_000)
}

func TestPacingKeepsScarceSlotsBusy(t *testing.T) {
	f, b := rebuilding(t, 200, rebuild(12*time.Second))
	f.submit("rebuild", "u", rebuild(12*time.Second)...)
	for range 20 {
		f.wantRunning(map[*builder]int{b: 200})
		f.pass(tick)
		for range 20 {
			f.succeed(b)
		}
	}
}

func TestPacingEndsWithTheStepsThatWereTakenForTheLongest(t *testing.T) {
	f, b := rebuilding(t, 10_000, rebuild(time.Second))
	f.submit("first", "u", rebuild(time.Second)...)
	f.wantStartedBetween(100, 500)
	for range 100 {
		f.succeed(b)
	}
	f.pass(tick)
	f.wantStartedBetween(10_000, 10_000)
}

func TestABuildThatOvertakesAnotherInOneRebuildIsPacedToo(t *testing.T) {
	f, _ := rebuilding(t, 10_000, rebuild(12*time.Second))
	all := rebuild(12 * time.Second)
	f.submit("first", "u", all[:100]...)
	f.submit("second", "v", all...)
	f.wantStartedBetween(100, 500)
}

func TestNoStepWaitsUnlessABuildCouldGainByThat(t *testing.T) {
	for _, priority := range []wire.Priority{wire.Normal, wire.Batch} {
		f, _ := rebuilding(t, 10_000, rebuild(time.Second))
		f.submitAt(priority, "rebuild", rebuild(time.Second)...)
		f.submitAt(wire.Batch, "nightly", rebuild(time.Second)...)
		f.submit("heir", "w", rebuild(time.Second)...)
		f.submitAt(wire.Batch, "unattended")
		f.pass(tick)
		f.wantStartedBetween(1, 1000)
		f.DropBuild("bystander")
		f.pass(tick)
		f.wantStartedBetween(10_000, 10_000)
	}
}

func TestSlackShrinksOnceTheStepsOverrunTheirUsualTimes(t *testing.T) {
	for _, grown := range []bool{false, true} {
		edit := func() []step.Want { return rebuild(100 * time.Millisecond)[99:600] }
		f, b := rebuilding(t, 1000, edit())
		b.state.Busy = 0.5
		f.pass(tick)
		f.submit("edit", "u", edit()...)
		for range 25 {
			earlier := len(b.running)
			f.pass(tick)
			message := &wire.BuilderMessage{State: b.state}
			for _, lease := range b.running[earlier:] {
				message.Begun = append(message.Begun, lease.GetName())
			}
			if f.Receive(b.connection, message); !grown {
				longest := f.take(b)
				f.finish(100*time.Millisecond, b)
				b.running = slices.Insert(b.running, 0, longest)
			}
		}
		if grown {
			f.wantStartedBetween(501, 501)
		} else {
			f.wantStartedBetween(90, 120)
		}
	}
}

func TestPacingCostsNoBatchBuildItsTenth(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 200)
	f.AddBuild("nightly", "u", wire.Batch, false)
	f.submit("bystander", "v")
	f.Want("nightly", series("nightly", 100))
	f.flush()
	f.submit("large", "v", series("large", 200)...)
	f.wantCount("batch steps", b.count("nightly"), 20)
}
