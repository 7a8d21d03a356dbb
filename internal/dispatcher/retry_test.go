package dispatcher_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func testNamed(name string) step.Want {
	want := withAttempts(3)
	want.ID, want.Name = content.Sum([]byte(name)), name
	return want
}

func (f *farm) wantIdle(b *builder) {
	f.t.Helper()
	if len(b.running) > 0 {
		f.t.Fatalf("%s runs %s", b.name, b.running[0].GetStepName())
	}
}

func TestNextAttemptsWaitForABuilderOnWhichTheyHaveNotFailed(t *testing.T) {
	f := newFarm(t)
	sound := f.addBuilder("sound", 1)
	f.submit("long", "u", wants("long")...)
	sick := f.addBuilder("sick", 2)
	f.submit("tests", "u", testNamed("t1"), testNamed("t2"))
	f.send(sick, failure(f.take(sick)))
	f.send(sick, failure(f.take(sick)))
	f.pass(time.Minute)
	f.wantIdle(sick)
	if waits := fmt.Sprint(f.Obstacles("tests")); !strings.Contains(waits, "failed on sick") {
		t.Fatalf("the build waits for %s", waits)
	}
	f.Want("tests", wants("other"))
	f.flush()
	f.succeed(sick) // steps behind them are not held up
	for range 3 {
		f.succeed(sound)
	}
	f.wantAnswers("tests", "entry", "entry", "entry")
}

// The one batch step is within its priority's part of the slots, so it cannot be stopped.
func TestANextAttemptWaitsOnlySoLongBehindABatchStep(t *testing.T) {
	for priority, returns := range map[wire.Priority]bool{wire.Urgent: true, wire.Normal: true, wire.Batch: false} {
		f := newFarm(t)
		other := f.addBuilder("other", 1)
		f.submitAt(wire.Batch, "long", wants("long")...)
		b := f.addBuilder("b", 1)
		f.submitAt(priority, "tests", testNamed("t"))
		f.send(b, failure(f.take(b)))
		f.pass(8 * time.Second)
		f.wantIdle(b)
		if f.pass(3 * time.Second); len(b.running) == 1 != returns || len(other.aborted) > 0 {
			t.Errorf("at %v, the free builder runs %d steps, and %d were stopped", priority, len(b.running), len(other.aborted))
		}
	}
}

func TestABrokenBuilderGetsNotAllAttemptsWhileABatchStepHoldsTheSoundOne(t *testing.T) {
	testkit.KnownBug(t, "retry-behind-batch", "the broken builder got all attempts")
	f := newFarm(t)
	f.addBuilder("sound", 1)
	f.submitAt(wire.Batch, "long", wants("long")...)
	broken := f.addBuilder("broken", 1)
	f.submitAt(wire.Normal, "tests", testNamed("t"))
	for range 3 {
		if len(broken.running) > 0 {
			f.send(broken, failure(f.take(broken)))
		}
		f.pass(15 * time.Second)
	}
	if len(f.answers["tests"]) > 0 {
		t.Error("the broken builder got all attempts")
	}
}

// flakyRegion has a step "t" that fails once, a step "long" that lasts an hour, and "busy", which lasts 20 s.
func flakyRegion(t *testing.T, slots ...[]int) *region {
	r := newRegion(t, 0, slots...)
	r.fails = func(name string, run int) bool { return name == "t" && run == 1 }
	r.takes = func(name string) time.Duration {
		return map[string]time.Duration{"t": time.Second, "long": time.Hour, "busy": 20 * time.Second}[name]
	}
	return r
}

func TestANextAttemptWaitsOnlySoLongBehindAnotherCellsBatchStep(t *testing.T) {
	r := flakyRegion(t, []int{1}, []int{1})
	r.submit(r.cells[1], "long", "ci", wire.Batch, wide("long", 1))
	r.pass(time.Second)
	b := r.submit(r.cells[0], "tests", "ada", wire.Urgent, testNamed("t"))
	r.pass(20 * time.Second)
	r.wantStarts("long on builder-1", "t on builder-0", "t on builder-0")
	r.wantOutcome(b, "")
}

func TestANextAttemptThatGivesUpOnItsCellWaitsForAnothersBuilder(t *testing.T) {
	r := flakyRegion(t, []int{1, 1}, []int{1})
	r.submit(r.cells[0], "long", "ci", wire.Batch, wide("long", 1))
	r.pass(time.Second)
	r.submit(r.cells[1], "busy", "bob", wire.Normal, wide("busy", 1))
	r.pass(time.Second)
	b := r.submit(r.cells[0], "tests", "ada", wire.Urgent, testNamed("t"))
	r.pass(30 * time.Second)
	r.wantStarts("long on builder-0", "busy on builder-2", "t on builder-1", "t on builder-2")
	r.wantOutcome(b, "")
}

func TestANextAttemptStaysIfNoOtherBuilderCanRunIt(t *testing.T) {
	f := newFarm(t)
	other := f.addBuilder("other", 1)
	f.submit("long", "u", wants("long")...)
	b := f.addBuilder("b", 1)
	f.submit("tests", "u", testNamed("t"))
	f.send(b, failure(f.take(b)))
	f.wantIdle(b)
	f.DropBuild("long")
	f.kill(other)
	f.succeed(b)
	f.wantAnswers("tests", "entry")
}

func TestANewLeaderKnowsWhereAStepHasFailed(t *testing.T) {
	f := newFarm(t)
	sound := f.addBuilder("sound", 1)
	f.submit("long", "u", wants("long")...)
	sick := f.addBuilder("sick", 1)
	f.submit("tests", "u", testNamed("t"))
	f.send(sick, failure(f.take(sick)))
	f.elect()
	f.connect(sound)
	f.connect(sick)
	f.submit("long", "u", wants("long")...)
	f.submit("tests", "u", testNamed("t"))
	f.wantIdle(sick)
	f.succeed(sound)
	f.succeed(sound)
	f.wantAnswers("tests", "entry")
}

// runTest has a test fail on some builders, and pass on the others. It reports whether any run failed.
func (f *farm) runTest(name string, failsOn func(b *builder, first bool) bool) (failed bool) {
	f.submit(name, "u", testNamed(name))
	for len(f.answers[name]) == 0 {
		for _, b := range f.builders {
			if len(b.running) > 0 && failsOn(b, !failed) {
				failed = true
				f.send(b, failure(f.take(b)))
			} else if len(b.running) > 0 {
				f.succeed(b)
			}
		}
	}
	f.wantAnswers(name, "entry")
	return failed
}

func (f *farm) resting() (names []string) {
	for _, status := range f.Fleet.Builders() {
		if strings.Contains(status.GetProblem(), "pass on other builders") {
			names = append(names, status.GetName())
		}
	}
	return names
}

func TestABuilderWhoseFailuresPassOnOthersRests(t *testing.T) {
	f := newFarm(t)
	sound, sick := f.addBuilder("sound", 2), f.addBuilder("sick", 2)
	serial, oneSlot := 0, fleet.Size{Slots: 1}
	failuresOf := func(tests int) (failures int) {
		for range tests {
			serial++
			// The sound builder is the fuller, so tests go to the sick one first.
			name := fmt.Sprint("t", serial)
			f.Fleet.Named("sound").Occupy(oneSlot)
			if f.runTest(name, func(b *builder, _ bool) bool { return b == sick }) {
				failures++
			}
			f.Fleet.Named("sound").Occupy(fleet.Size{}.Minus(oneSlot))
		}
		return failures
	}
	if got := failuresOf(10); got != 3 || fmt.Sprint(f.resting()) != "[sick]" {
		t.Fatalf("%d tests came to the sick builder, and %v rest", got, f.resting())
	}
	f.pass(31 * time.Second)
	if got := failuresOf(10); got != 1 {
		t.Fatalf("after its rest, %d tests came to it", got)
	}
	if f.pass(31 * time.Second); f.resting() == nil {
		t.Fatal("its second rest is no longer than the first")
	}
	f.kill(sound)
	f.pass(time.Second)
	f.submit("last", "u", wants("s")...)
	f.succeed(sick) // the pool has no other
}

func TestFlakyTestsRestNoBuilder(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("a", 2)
	f.addBuilder("b", 2)
	for i := range 200 {
		f.runTest(fmt.Sprint("t", i), func(_ *builder, first bool) bool { return first && i%4 == 0 })
		if names := f.resting(); names != nil {
			t.Fatalf("%v rest after test %d", names, i)
		}
	}
}

// Once the other step has ended, the batch steps in the way are stopped. So that builder can run it.
func TestANextAttemptWaitsBehindABatchStepThatCanBeStopped(t *testing.T) {
	f := newFarm(t)
	sound := f.addBuilder("sound", 4)
	f.submit("long", "u", wide("long", 2))
	f.submitAt(wire.Batch, "ci", wants("ci 1", "ci 2")...)
	sick := f.addBuilder("sick", 4)
	test := testNamed("t")
	command, _ := test.Command.Decode()
	command.CPUs = 3
	test.Command = command.Encode()
	f.submit("tests", "u", test)
	f.send(sick, failure(f.take(sick)))
	f.pass(30 * time.Second)
	f.wantIdle(sick)
	f.succeed(sound)
	if f.pass(time.Second); len(sound.aborted) != 1 {
		t.Errorf("%d batch steps were stopped, want 1", len(sound.aborted))
	}
}
