package dispatcher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestBuildersThatLeaveInOrderAreNotLost(t *testing.T) {
	f := newFarm(t)
	f.submit("build", "u", wants("s")...)
	for i := range dispatcher.MaxHandBacks {
		f.wantAnswers("build")
		b := f.addBuilder(fmt.Sprint(i), 4)
		f.wantCount("slots", int(b.running[0].GetSlots()), 1)
		b.state.Leaving = true
		switch f.pass(tick); i % 3 {
		case 0:
			f.send(b, fault(f.take(b), wire.Fault_CAUSE_ABORTED))
		case 1: // the machine's shutdown reaches the step
			report := failure(f.take(b))
			report.Killed = true
			f.send(b, report)
		}
		f.kill(b)
	}
	f.wantAnswers("build", step.LimitExceeded)
}

func TestStepsThatWereLostTogetherAreHalvedAndIdleNoSlot(t *testing.T) {
	f := newFarm(t)
	f.submit("build", "u", series("lost", 32)...)
	f.kill(f.addBuilder("first", 32))
	f.kill(f.addBuilder("second", 32))
	b := f.addBuilder("third", 32)
	f.wantCount("steps side by side", b.count("lost"), 16)
	f.submit("fresh", "u", series("fresh", 32)...)
	f.wantCount("others beside them", b.count("fresh"), 16)
	f.DropBuild("fresh")
	f.flush()
	f.obey(b)
	for range 32 {
		f.succeed(b)
	}
	f.wantCount("entries", len(f.answers["build"]), 32)
}

func TestLastTriesTakeAQuarterOfTheBuildersAtMost(t *testing.T) {
	f := newFarm(t)
	f.submit("build", "u", series("lost", 8)...)
	for round := range dispatcher.MaxLosses - 1 {
		for i := range 8 {
			f.addBuilder(fmt.Sprint(round, "-", i), 1)
		}
		for _, b := range f.builders[8*round:] {
			f.kill(b)
		}
	}
	f.started = nil
	for i := range 8 {
		f.addBuilder(fmt.Sprint("large", i), 4)
	}
	f.wantCount("last tries", len(f.started), 2)
	f.submit("fresh", "u", series("fresh", 100)...)
	f.wantCount("steps", len(f.started), 2+6*4)
}

func TestARepeatGoesToABuilderThatHasLasted(t *testing.T) {
	f := newFarm(t)
	first := f.addBuilder("first", 1)
	f.submit("build", "u", wants("s")...)
	old, _ := f.addBuilder("old", 1), f.addBuilder("young", 8)
	old.state.Uptime, first.state.Leaving = time.Hour.Microseconds(), true
	f.pass(tick)
	f.send(first, fault(f.take(first), wire.Fault_CAUSE_ABORTED))
	f.succeed(old)
}
