package dispatcher_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// wantHeld has the builders stop what they were told to, and counts their steps by the first letter of each name.
func (f *farm) wantHeld(want string) {
	f.t.Helper()
	held := map[string]int{}
	for _, b := range f.builders {
		f.obey(b)
		for _, lease := range b.running {
			held[string(lease.GetStepName()[:1])]++
		}
	}
	if got := strings.TrimPrefix(fmt.Sprint(held), "map"); got != want {
		f.t.Fatalf("the slots are held by %s, want %s", got, want)
	}
}

// succeedAt has the step of that name succeed.
func (f *farm) succeedAt(name string) {
	f.t.Helper()
	for _, b := range f.builders {
		if at := slices.IndexFunc(b.running, func(l *wire.Lease) bool { return string(l.GetStepName()) == name }); at >= 0 {
			b.running[0], b.running[at] = b.running[at], b.running[0]
			f.succeed(b)
			return
		}
	}
	f.t.Fatalf("%s is not running", name)
}

func TestAUserWithoutASlotStopsTheYoungestStepOfWhoeverHoldsMost(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 12)
	f.submitAt(wire.Normal, "hog", series("h", 7)...)
	f.submitAt(wire.Normal, "glutton", series("g", 5)...)
	f.submitAt(wire.Normal, "ada", wants("a")...)
	f.pass(29 * time.Second)
	f.wantHeld("[g:5 h:7]")
	f.pass(3 * time.Second)
	f.wantHeld("[a:1 g:5 h:6]")
	f.succeedAt("a")
	f.pass(2 * time.Second)
	if last := b.running[len(b.running)-1]; string(last.GetStepName()) != "h6" || last.GetFailedRuns() != 0 {
		t.Fatalf("the stopped step came back as %v", last)
	}
	f.wantAnswers("hog")
}

func TestAStarvedUserGetsAFairShareAndNoMore(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 4)
	f.addBuilder("c", 4)
	f.submitAt(wire.Normal, "hog", series("h", 20)...)
	f.submitAt(wire.Urgent, "ada", series("a", 20)...)
	f.pass(2 * time.Minute)
	f.wantHeld("[a:4 h:4]")
}

func TestAStarvedBuildDoesNotWaitAgainForEachStepOfAChain(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 8)
	f.submitAt(wire.Normal, "hog", series("h", 20)...)
	f.submitAt(wire.Normal, "ada", wants("a first")...)
	f.pass(32 * time.Second)
	f.succeedAt("a first")
	f.pass(3 * tick)
	f.wantHeld("[h:7]")
	f.Want("ada", series("a", 3))
	f.pass(time.Second)
	f.wantHeld("[a:3 h:5]")
}

func TestWhatAStarvedUserCannotStop(t *testing.T) {
	for name, test := range map[string]struct {
		slots int32
		fill  func(*farm)
	}{
		"a user's only slot": {1, func(f *farm) { f.submitAt(wire.Normal, "hog", series("h", 9)...) }},
		"a higher priority":  {4, func(f *farm) { f.submitAt(wire.Urgent, "hog", series("h", 9)...) }},
		"steps that a higher priority shares": {4, func(f *farm) {
			f.submitAt(wire.Normal, "hog", series("h", 9)...)
			f.submitAt(wire.Urgent, "boss", series("h", 4)...)
		}},
		"steps that the same user needs": {4, func(f *farm) {
			f.submitAt(wire.Normal, "hog", series("h", 9)...)
			f.submit("heir", "ada", series("h", 9)...)
		}},
		"anything, while the user holds a slot": {4, func(f *farm) {
			f.AddBuild("earlier", "ada", wire.Urgent, false)
			f.Want("earlier", wants("h of ada"))
			f.submitAt(wire.Normal, "hog", series("h", 9)...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			f.addBuilder("b", test.slots)
			test.fill(f)
			f.submitAt(wire.Normal, "ada", wants("a")...)
			f.pass(2 * time.Minute)
			f.wantHeld(fmt.Sprintf("[h:%d]", test.slots))
		})
	}
}

func TestAStepIsStoppedForFairSharesOnlyTwice(t *testing.T) {
	f := newFarm(t)
	f.addBuilder("b", 2)
	f.submitAt(wire.Normal, "hog", series("h", 2)...)
	for i := range 6 {
		name := fmt.Sprint("a", i)
		f.submitAt(wire.Normal, name, wants(name)...)
		f.pass(32 * time.Second)
		f.wantHeld("[a:1 h:1]")
		f.succeedAt(name)
		f.DropBuild(name)
		f.pass(2 * time.Second)
	}
	f.wantStarted("h0", "h1", "a0", "h1", "a1", "h1", "a2", "h0", "a3", "a4", "a5")
}

func TestAStarvedWideStepGetsItsSlotsTogether(t *testing.T) {
	for _, hung := range []int{7, 8} { // with a free slot, the builder is kept for the wide step
		f := newFarm(t)
		f.addBuilder("b", 8)
		f.submitAt(wire.Normal, "hog", series("h", hung)...)
		f.submitAt(wire.Normal, "ada", wide("a", 6))
		f.pass(32 * time.Second)
		f.wantHeld("[a:1 h:2]")
	}
}

func TestOneUsersBuildWithTheLeastLeftGoesFirst(t *testing.T) {
	f := newFarm(t)
	for _, name := range []string{"a", "b", "c", "d"} {
		f.submit(name, "ci", series(name, 2)...)
	}
	f.SetLeft("a", 9)
	f.SetLeft("b", 5)
	f.SetLeft("c", 5)
	b := f.addBuilder("b", 1)
	for range 7 {
		f.succeed(b)
	}
	f.wantStarted("d0", "d1", "b0", "b1", "c0", "c1", "a0", "a1")
}

func TestSmallBuildsDoNotStarveALargeOneOfTheSameUser(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("large", "ci", series("large", 100)...)
	for i := range 240 {
		f.submit(fmt.Sprint(i), "ci", wants(fmt.Sprint("small", i))...)
		f.succeed(b)
	}
	if got := len(f.answers["large"]); got != 100 {
		t.Fatalf("the large build has had %d of its steps", got)
	}
	if got := len(f.answers["99"]); got != 1 {
		t.Fatal("the small builds have not had every other turn")
	}
}

// hang fills each builder of a region with one user's steps that never end.
func (r *region) hang(users ...string) {
	r.runTime, r.stops = time.Hour, true
	for i, h := range r.hands {
		name := fmt.Sprint(users[i], i)
		r.submit(h.cell, name, users[i], wire.Normal, series(name+".", h.slots)...)
	}
	r.pass(2 * time.Second)
}

func (r *region) wantHeld(want string) {
	r.t.Helper()
	held := map[string]int{}
	for _, h := range r.hands {
		for _, run := range h.running {
			held[string(run.lease.GetStepName()[:1])]++
		}
	}
	if got := strings.TrimPrefix(fmt.Sprint(held), "map"); got != want {
		r.t.Fatalf("the slots are held by %s, want %s", got, want)
	}
}

func TestFairSharesAreJudgedForAllCellsTogether(t *testing.T) {
	for name, test := range map[string]struct {
		slots   int
		holders []string
		waiting []int // ada's steps in each cell
		want    string
	}{
		"one slot in each cell":            {1, []string{"hog", "hog", "hog"}, []int{1, 0, 0}, "[a:1 h:2]"},
		"a waiter in each cell":            {1, []string{"hog", "hog", "hog"}, []int{1, 1, 1}, "[a:1 h:2]"},
		"none to stop in the step's cell":  {1, []string{"modest", "hog", "hog"}, []int{1, 0, 0}, "[a:1 h:1 m:1]"},
		"a share that spans the cells":     {4, []string{"hog", "hog", "hog"}, []int{9, 9, 9}, "[a:6 h:6]"},
		"nobody has more than a slot":      {1, []string{"x", "y", "z"}, []int{1, 1, 1}, "[x:1 y:1 z:1]"},
		"the user holds a slot in another": {1, []string{"hog", "hog", "ada"}, []int{1, 0, 0}, "[a:1 h:2]"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 1, []int{test.slots}, []int{test.slots}, []int{test.slots})
			r.hang(test.holders...)
			for i, steps := range test.waiting {
				r.submit(r.cells[i], "waiter", "ada", wire.Normal, series(fmt.Sprint("a in ", i, " "), steps)...)
			}
			r.pass(45 * time.Second)
			r.wantHeld(test.want)
		})
	}
}
