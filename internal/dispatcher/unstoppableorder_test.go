package dispatcher_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

// submitForCI adds a build of the user ci, and lets a second pass.
func (f *farm) submitForCI(priority wire.Priority, id string, wants ...step.Want) {
	f.AddBuild(id, "ci", priority, false)
	f.Want(id, wants)
	f.pass(time.Second)
}

func TestNarrowUnstoppableStepsDoNotOvertakeAWideOne(t *testing.T) {
	for _, width := range []int{3, 6} {
		f := newFarm(t)
		early, later := f.stoppedTwice(series("e", 4)...), f.stoppedTwice(series("l", 8)...)
		link := f.stoppedTwice(wide("wide", width))
		f.elect()
		f.addBuilder("b", 8)
		f.submitForCI(wire.Batch, "early", early...)
		f.submitForCI(wire.Batch, "wide", link...)
		f.submitForCI(wire.Batch, "later", later...)
		for _, want := range early {
			f.succeedAt(want.Name)
			f.pass(time.Second)
		}
		f.succeedAt("wide")
		f.pass(time.Second)
		f.wantHeld("[l:4]")
	}
}

func TestUnstoppableStepsThatAHigherPriorityWantsTakeAllSlotsButOne(t *testing.T) {
	for _, priority := range []wire.Priority{wire.Normal, wire.Urgent} {
		f := newFarm(t)
		nightly := f.stoppedTwice(series("n", 8)...)
		f.elect()
		f.addBuilder("b", 8)
		f.submitForCI(wire.Batch, "nightly", nightly...)
		f.submitForCI(wire.Batch, "later", series("l", 4)...)
		f.wantHeld("[l:4 n:4]")
		f.submitForCI(priority, "release", nightly...)
		f.wantHeld("[l:1 n:7]")
		f.DropBuild("later")
		f.pass(time.Second)
		f.wantHeld("[n:7]")
		f.visit(wide("ada", 1))
	}
}

func TestUnstoppableStepsInLineGiveWayToAHigherPriority(t *testing.T) {
	f := newFarm(t)
	nightly, release := f.stoppedTwice(series("n", 4)...), f.stoppedTwice(series("r", 4)...)
	busy := series("b", 8)
	f.elect()
	f.addBuilder("b", 8)
	f.submitForCI(wire.Normal, "busy", busy...)
	f.submitForCI(wire.Batch, "nightly", nightly...)
	f.submitForCI(wire.Urgent, "release", release...)
	f.DropBuild("busy")
	f.pass(2 * time.Second)
	f.wantHeld("[n:1 r:3]") // a lower priority keeps one
	for _, want := range release {
		f.succeedAt(want.Name)
		f.pass(2 * time.Second)
	}
	f.wantHeld("[n:4]")
}

func TestUnstoppableStepsOfAllCellsStartInTurn(t *testing.T) {
	for home := range 2 {
		r := newRegion(t, 0, []int{2}, []int{2})
		r.runTime = 20 * time.Second
		const steps, lone = 9, 4
		var wants []step.Want
		homeOf := func(i int) int {
			if i == lone {
				return home
			}
			return 1 - home
		}
		for i := range steps {
			c := r.cells[homeOf(i)]
			want := r.homed(wide(fmt.Sprintf("s%02d", i), 1), c)
			c.stops[want.Name] = &wire.StepStopped{
				Id: want.ID[:], Times: dispatcher.MaxPreemptions, Route: uint64(route.Of(want.Command)),
			}
			wants = append(wants, want)
		}
		for _, c := range r.cells {
			r.begin(c)
		}
		for i, want := range wants {
			r.pass(time.Second) // all within the time for which a new epoch keeps the counts of steps that nobody wants
			r.submit(r.cells[homeOf(i)], want.Name, "ci", wire.Batch, want)
		}
		r.pass(4 * time.Minute)
		at := slices.IndexFunc(r.startsOn, func(run string) bool { return strings.Contains(run, wants[lone].Name) })
		if len(r.startsOn) != steps || at < lone-1 || at > lone+1 {
			t.Errorf("with step %d alone in cell %d, the runs are %q", lone, home, r.startsOn)
		}
		r.finish()
	}
}

func TestAWideUnstoppableStepThatWaitsHoldsBackNoHigherPriority(t *testing.T) {
	f := newFarm(t)
	release, link := f.stoppedTwice(series("r", 4)...), f.stoppedTwice(wide("wide", 6))
	f.elect()
	f.addBuilder("b", 8)
	f.submitForCI(wire.Urgent, "first", release[0])
	f.submitForCI(wire.Batch, "wide", link...)
	f.submitForCI(wire.Urgent, "rest", release[1:]...)
	f.wantHeld("[r:4]")
}

func TestAWideUnstoppableStepGetsPastABacklogOfAHigherPriority(t *testing.T) {
	testkit.KnownBug(t, "unstoppable-behind-a-higher-backlog", "wide is not running")
	f := newFarm(t)
	backlog, link := f.stoppedTwice(series("n", 40)...), f.stoppedTwice(wide("wide", 6))
	f.elect()
	b := f.addBuilder("b", 8)
	f.submitForCI(wire.Normal, "backlog", backlog...)
	f.submitForCI(wire.Batch, "wide", link...)
	for i := 0; i < 30 && b.count("wide") == 0; i++ {
		f.succeed(b)
		f.pass(20 * time.Second)
	}
	f.succeedAt("wide")
}
