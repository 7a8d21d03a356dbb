package dispatcher_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

// visit has a new user's build come, wait for as long as a starved one may, and succeed.
func (f *farm) visit(want step.Want) {
	f.t.Helper()
	f.submitAt(wire.Normal, want.Name, want)
	for range 33 {
		f.pass(time.Second)
		for _, b := range f.builders {
			f.obey(b)
		}
	}
	f.succeedAt(want.Name)
	f.DropBuild(want.Name)
	f.pass(3 * time.Second)
}

func TestHungStepsKeepNobodyOutOnceTheyHaveHadTheirStops(t *testing.T) {
	for _, failovers := range []bool{false, true} {
		f, hung := newFarm(t), series("h", 4)
		b := f.addBuilder("b", 4)
		f.submitAt(wire.Normal, "hog", hung...)
		for i := range 12 {
			if f.visit(wide(fmt.Sprint("a", i), 1)); failovers {
				f.elect()
				f.submitAt(wire.Normal, "hog", hung...)
				f.connect(b)
				f.pass(time.Second)
			}
		}
		f.wantHeld("[h:3]") // the oldest can still be stopped, and one waits
		if waits := f.Obstacles("hog"); len(waits) != 1 || !strings.Contains(string(waits[0].GetMessage()), "stopped again") {
			t.Errorf("it is said to wait for %v", waits)
		}
		for range hung {
			f.succeed(b)
			f.pass(tick)
		}
		f.wantAnswers("hog", "entry", "entry", "entry", "entry")
	}
}

// stoppedTwice has the ledger say that of some steps, from the next election on.
func (f *farm) stoppedTwice(wants ...step.Want) []step.Want {
	for _, want := range wants {
		f.stops = append(f.stops, &wire.StepStopped{Id: want.ID[:], Times: dispatcher.MaxPreemptions})
	}
	return wants
}

func TestUnstoppableStepsHoldUpNeitherOtherUsersNorTheRestOfTheirBuild(t *testing.T) {
	f := newFarm(t)
	hog, glutton := f.stoppedTwice(series("h", 16)...), f.stoppedTwice(series("g", 16)...)
	ada := f.stoppedTwice(wide("a", 1))
	f.elect()
	f.addBuilder("b", 16)
	f.submitAt(wire.Normal, "hog", hog...)
	f.submitAt(wire.Normal, "glutton", glutton...)
	f.submitAt(wire.Normal, "ada", ada...)
	f.pass(time.Second)
	f.wantHeld("[a:1 g:4 h:8]")
	f.Want("hog", series("rest", 5))
	f.pass(time.Second)
	f.wantHeld("[a:1 g:4 h:8 r:3]")
}

func TestUnstoppableStepsLeaveHalfOfTheMemory(t *testing.T) {
	f := newFarm(t)
	hung := f.stoppedTwice(hungry("h", 2, 4*gib)...)
	f.elect()
	f.addWithMemory("b", 8*gib)
	f.submitAt(wire.Normal, "hog", hung...)
	f.pass(time.Second)
	f.wantHeld("[h:1]")
}

func TestCellsShareOneAllowanceForUnstoppableSteps(t *testing.T) {
	for seed := range uint64(10) {
		r := newRegion(t, seed, []int{1}, []int{1})
		r.stops = true
		r.takes = func(name string) time.Duration {
			if strings.HasPrefix(name, "hung") {
				return time.Hour
			}
			return tick
		}
		for i, c := range r.cells {
			r.submit(c, "hog", "hog", wire.Normal, series(fmt.Sprint("hung", i), 2)...)
		}
		for i := range 12 {
			r.pass(6 * time.Second)
			id := fmt.Sprint("a", i)
			b := r.submit(r.cells[r.random.IntN(2)], id, "ada", wire.Normal, wide(id, 1))
			for began := r.now; len(b.answers) == 0; r.pass(time.Second) {
				if r.now-began > time.Minute {
					t.Fatalf("seed %d: build %d gets no slot, after the runs %q", seed, i, r.startsOn)
				}
			}
		}
	}
}

func TestCellsDoNotBothAdmitAUsersFirstUnstoppableStep(t *testing.T) {
	for lead := -3 * time.Second; lead <= 3*time.Second; lead += 3 * tick {
		r := newRegion(t, 0, []int{1}, []int{1})
		r.runTime = time.Minute
		var hung []step.Want
		for i, c := range r.cells {
			want := r.homed(wide(fmt.Sprint("hung", i), 1), c)
			c.stops["hung"] = &wire.StepStopped{
				Id: want.ID[:], Times: dispatcher.MaxPreemptions, Route: uint64(route.Of(want.Command)),
			}
			hung = append(hung, want)
			r.begin(c)
		}
		r.pass(time.Second)
		first := 0
		if lead < 0 {
			first = 1
		}
		r.submit(r.cells[first], "hog", "hog", wire.Normal, hung[first])
		r.pass(lead.Abs())
		r.submit(r.cells[1-first], "hog", "hog", wire.Normal, hung[1-first])
		if r.pass(10 * time.Second); len(r.startsOn) != 1 {
			t.Fatalf("with a lead of %v, the runs are %q", lead, r.startsOn)
		}
		r.finish()
	}
}

func TestAStepAsWideAsTheFarmGetsPastAnUnstoppableOne(t *testing.T) {
	testkit.KnownLimit(t, "unstoppable-beside-wide-steps", "wide is not running")
	f := newFarm(t)
	hung := f.stoppedTwice(wide("hung", 2))
	f.elect()
	f.addBuilder("b", 4)
	f.submitAt(wire.Normal, "hog", hung...)
	f.pass(time.Second)
	f.visit(wide("wide", 4))
}
