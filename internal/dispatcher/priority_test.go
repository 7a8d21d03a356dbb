package dispatcher_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (f *farm) submitAt(priority wire.Priority, id string, wants ...step.Want) {
	f.AddBuild(id, id, priority, f.term > 1)
	f.Want(id, wants)
	f.flush()
}

func series(prefix string, count int) (all []step.Want) {
	for i := range count {
		all = append(all, wide(fmt.Sprint(prefix, i), 1))
	}
	return all
}

// obey has a builder stop what it was told to, and returns how many steps that was.
func (f *farm) obey(b *builder) (stopped int) {
	for ; len(b.aborted) > 0; b.aborted = b.aborted[1:] {
		at := slices.IndexFunc(b.running, func(l *wire.Lease) bool { return proto.Equal(l.GetName(), b.aborted[0]) })
		if at >= 0 {
			lease := b.running[at]
			b.running, stopped = slices.Delete(b.running, at, at+1), stopped+1
			f.send(b, fault(lease, wire.Fault_CAUSE_ABORTED))
		}
	}
	return stopped
}

func (b *builder) count(prefix string) (steps int) {
	for _, lease := range b.running {
		if strings.HasPrefix(string(lease.GetStepName()), prefix) {
			steps++
		}
	}
	return steps
}

func (f *farm) wantCount(what string, got, want int) {
	if f.t.Helper(); got != want {
		f.t.Fatalf("%s: %d, want %d", what, got, want)
	}
}

func TestEachLowerPriorityKeepsATenthOfTheSlots(t *testing.T) {
	f := newFarm(t)
	f.submitAt(wire.Batch, "b", series("batch", 100)...)
	f.submitAt(wire.Normal, "n", series("normal", 100)...)
	f.submitAt(wire.Urgent, "u", series("urgent", 100)...)
	b := f.addBuilder("b", 20)
	for range 60 {
		f.wantCount("batch steps", b.count("batch"), 2)
		f.wantCount("normal steps", b.count("normal"), 2)
		f.wantCount("urgent steps", b.count("urgent"), 16)
		f.succeed(b)
	}
}

func TestEveryPriorityGetsOnInOneSlot(t *testing.T) {
	f := newFarm(t)
	f.submitAt(wire.Batch, "b", series("batch", 100)...)
	f.submitAt(wire.Normal, "n", series("normal", 100)...)
	f.submitAt(wire.Urgent, "u", series("urgent", 100)...)
	b := f.addBuilder("b", 1)
	f.wantStarted("urgent0")
	for range 51 {
		f.succeed(b)
	}
	f.wantCount("batch steps done", len(f.answers["b"]), 5)
	f.wantCount("normal steps done", len(f.answers["n"]), 5)
}

func TestOnlyBatchStepsBeyondTheirTenthAreStopped(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 20)
	f.submitAt(wire.Batch, "b", series("batch", 20)...)
	f.pass(time.Second)
	f.submitAt(wire.Normal, "one", wants("one")...)
	f.wantCount("steps that start before the builder has answered", b.count("one"), 1)
	f.wantCount("stopped for one step", f.obey(b), 1)
	f.wantCount("the youngest", b.count("batch19"), 0)
	f.submitAt(wire.Normal, "n", series("normal", 100)...)
	f.wantCount("stopped for many", f.obey(b), 17)
	f.submitAt(wire.Urgent, "u", series("urgent", 100)...)
	f.wantCount("stopped for urgent ones", f.obey(b), 0)
	f.wantAnswers("b")
}

func TestAStepIsStoppedAtMostTwiceUnderAnyLeader(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	batch, stopped := series("batch", 2), 0
	f.submitAt(wire.Batch, "b", batch...)
	for i := range 8 {
		id := fmt.Sprint("normal", i)
		f.submitAt(wire.Normal, id, wants(id)...)
		stopped += f.obey(b)
		f.DropBuild(id)
		f.flush()
		f.obey(b)
		f.elect()
		f.connect(b)
		f.submitAt(wire.Batch, "b", batch...)
	}
	f.wantCount("stops of two steps", stopped, 2*dispatcher.MaxPreemptions)
	f.succeed(b)
	f.succeed(b)
	f.wantAnswers("b", "entry", "entry")
}

func TestAStepThatIsInLineAtAFailoverIsStoppedAtMostTwice(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	batch, stopped := series("batch", 2), 0
	f.submitAt(wire.Batch, "b", batch...)
	for i := range 8 {
		id := fmt.Sprint("normal", i)
		f.submitAt(wire.Normal, id, wants(id)...)
		stopped += f.obey(b)
		f.elect()
		f.connect(b)
		f.submitAt(wire.Batch, "b", batch...)
		f.submitAt(wire.Normal, id, wants(id)...)
		lease := b.running[1]
		b.running = b.running[:1]
		f.send(b, success(lease, "x"))
		f.commit()
		f.pass(2 * time.Second) // until batch has the slot again
	}
	if stopped > 2*dispatcher.MaxPreemptions {
		t.Errorf("%d stops of two steps", stopped)
	}
}

func TestAStopIsRecordedBeforeItIsMadeAndForgottenWithItsStep(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 3)
	f.submitAt(wire.Batch, "b", series("batch", 3)...)
	f.AddBuild("n", "u", wire.Normal, false)
	f.Want("n", series("normal", 2))
	effects := f.Flush()
	f.wantCount("leases before the commit", len(effects.Messages[0].Body.GetLeases()), 2)
	f.wantCount("stops before it", len(effects.Messages[0].Body.GetAborts()), 0)
	f.carryOut(effects)
	f.wantCount("stops after it", f.obey(b), 2)
	f.wantCount("stops in the metrics", int(f.Queues().GetStops()), 2)
	f.elect()
	f.connect(b)
	f.submitAt(wire.Batch, "b", series("batch", 2)...)
	f.pass(time.Minute)
	f.wantCount("counts that are kept while one step is wanted", len(f.stops), 1)
	f.DropBuild("b")
	f.flush()
	f.wantCount("counts that are kept", len(f.stops), 0)
}

func TestAChainOfStepsStopsOnlyOneBatchStep(t *testing.T) {
	f := newFarm(t)
	b, stopped := f.addBuilder("b", 4), 0
	f.submitAt(wire.Batch, "b", series("batch", 8)...)
	f.submit("chain", "u")
	for _, hop := range series("hop", 5) {
		f.Want("chain", []step.Want{hop})
		f.flush()
		stopped += f.obey(b)
		slices.Reverse(b.running)
		f.succeed(b)
		f.pass(tick)
	}
	f.wantCount("stops", stopped, 1)
	f.pass(time.Second)
	f.wantCount("batch steps a second later", b.count("batch"), 4)
}

func TestStepsThatCannotBeStoppedAgainLeaveHalfOfABusyPool(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 20)
	f.submitAt(wire.Batch, "b", series("batch", 30)...)
	for i := range 50 {
		id := fmt.Sprint("normal", i, "-")
		f.submit(id, "u", series(id, 10)...)
		f.obey(b)
		f.wantCount("normal steps that start at once", b.count("normal"), 10)
		for slices.Reverse(b.running); b.count("normal") > 0; {
			f.succeed(b)
		}
		f.DropBuild(id)
		f.pass(5 * time.Second)
	}
	f.pass(6 * time.Second)
	f.wantCount("batch steps after a lull", b.count("batch"), 10)
	f.Want("b", series("fresh", 20))
	f.flush()
	f.wantCount("batch steps that can still be stopped", b.count("fresh"), 10)
}

func TestASharedStepHasTheHighestPriorityOfItsBuilds(t *testing.T) {
	for _, first := range []wire.Priority{wire.Batch, wire.Normal} {
		f := newFarm(t)
		b := f.addBuilder("b", 4)
		second := wire.Batch + wire.Normal - first
		f.submitAt(first, first.Word(), series("shared", 4)...)
		f.submitAt(second, second.Word(), series("shared", 4)...)
		f.submitAt(wire.Urgent, "u", wants("urgent")...)
		f.wantCount("stopped", f.obey(b), 0)
		f.DropBuild("normal")
		f.flush()
		f.wantCount("stopped once only a batch build needs them", f.obey(b), 1)
	}
}

func TestAWideStepStopsOnlyWhatMakesRoomForIt(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 8)
	f.submitAt(wire.Normal, "n", series("normal", 4)...)
	f.submitAt(wire.Batch, "b", series("batch", 20)...)
	f.pass(time.Second)
	f.submitAt(wire.Normal, "w", wide("wide", 4))
	f.wantCount("stopped in vain", f.obey(b), 0)
	f.succeed(b)
	f.wantCount("stopped", f.obey(b), 3)
	f.wantCount("wide steps", b.count("wide"), 1)
}

func TestAWideBatchStepLetsOthersPassForAWhileAndThenRuns(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 4)
	f.submitAt(wire.Normal, "first", wants("first")...)
	f.submitAt(wire.Batch, "b", wide("wide", 4))
	f.submitAt(wire.Normal, "n", series("normal", 1000)...)
	f.wantCount("normal steps", b.count("normal"), 3)
	for i := 0; i < 70 && b.count("wide") == 0; i++ {
		f.pass(time.Second)
		f.succeed(b)
	}
	f.wantCount("wide steps", b.count("wide"), 1)
}

func TestAnHeirKeepsTheRunningStepsThatItNeeds(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 2)
	f.submit("old", "u", wants("same", "stale", "queued")...)
	f.submit("new", "u")
	f.Supersede("old", "new")
	f.DropBuild("old")
	f.flush()
	f.Want("new", wants("same"))
	f.Rested("new")
	f.flush()
	f.wantCount("stopped", f.obey(b), 1)
	f.succeed(b)
	f.wantAnswers("new", "entry")
	f.wantStarted("same", "stale")
}

func TestABatchStepIsNotLeasedAndStoppedAtOnce(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 4)
	f.submitAt(wire.Batch, "floor", wants("floor")...)
	f.submitAt(wire.Normal, "first", series("first", 3)...)
	f.submitAt(wire.Batch, "wide", wide("wide", 2))
	b.running = b.running[1:]
	f.succeed(b)
	f.pass(2 * time.Second)
	f.AddBuild("second", "u", wire.Normal, false)
	f.Want("second", wants("second"))
	f.succeed(b)
	f.wantCount("normal steps", b.count("second"), 1)
	f.wantCount("leases of the wide step", b.count("wide"), 0)
	f.wantCount("stops", len(f.stops), 0)
	f.finish(time.Second, b)
	f.pass(2 * time.Second)
	f.succeed(b)
	f.wantCount("its runs", f.answers["wide"][0].Run.Attempts, 1)
}

func TestAnUrgentBuildMakesRoomForAWideStepThatABatchBuildReserved(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 8)
	f.submitAt(wire.Batch, "filler", series("long", 7)...)
	f.submitAt(wire.Batch, "batch", wide("wide", 4))
	f.pass(time.Second)
	f.submitAt(wire.Urgent, "urgent", wide("wide", 4))
	for range 5 {
		f.pass(tick)
		f.commit()
		f.obey(b)
	}
	f.wantCount("wide steps", b.count("wide"), 1)
}
