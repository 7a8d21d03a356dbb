package dispatcher_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

func stepsNamed(prefix string, steps int) (all []step.Want) {
	for i := range steps {
		all = append(all, wide(fmt.Sprint(prefix, i), 1))
	}
	return all
}

// lasting has the steps with a prefix run for an hour.
func (r *region) lasting(prefix string) {
	r.takes = func(name string) time.Duration {
		if strings.HasPrefix(name, prefix) {
			return time.Hour
		}
		return r.runTime
	}
}

func (r *region) runningWith(prefix string) (steps int) {
	for _, h := range r.hands {
		for _, run := range h.running {
			if strings.HasPrefix(string(run.lease.GetStepName()), prefix) {
				steps++
			}
		}
	}
	return steps
}

func TestNoSlotStaysIdleWhileStepsWaitInAnotherCell(t *testing.T) {
	r := newRegion(t, 0, []int{2}, []int{2}, []int{1, 3})
	r.lasting("")
	r.submit(r.cells[0], "build", "ada", wire.Normal, stepsNamed("a", 20)...)
	if r.pass(time.Second); r.runningWith("a") != 8 {
		t.Errorf("of 8 slots, these are in use: %q", r.startsOn)
	}
}

func TestAUserWhoseStepsAreAllOfOneCellGetsAFairShareOfTheFarm(t *testing.T) {
	r := newRegion(t, 0, []int{8}, []int{8}, []int{8})
	for _, c := range r.cells {
		r.submit(c, "everywhere", "bob", wire.Normal, stepsNamed(fmt.Sprint("b", c.number, "-"), 200)...)
	}
	r.submit(r.cells[0], "alike", "ada", wire.Normal, stepsNamed("a", 400)...)
	r.pass(5 * time.Second)
	own, all := 0, 0
	for range 10 * time.Second / tick {
		r.pass(tick)
		own, all = own+r.runningWith("a"), all+r.runningWith("")
	}
	if share := float64(own) / float64(all); share < 0.45 || share > 0.55 {
		t.Errorf("one of two users holds %.2f of the farm", share)
	}
}

func TestAStepInACellWhereNothingEndsTakesItsTurnInAnother(t *testing.T) {
	r := newRegion(t, 0, []int{2}, []int{2})
	r.lasting("long")
	r.submit(r.cells[1], "short", "bob", wire.Normal, stepsNamed("short", 100)...)
	r.submit(r.cells[0], "long", "ada", wire.Normal, stepsNamed("long", 2)...)
	r.pass(3 * time.Second)
	b := r.submit(r.cells[0], "urgent", "bob", wire.Urgent, wide("step", 1))
	if r.pass(3 * r.runTime); len(b.answers) != 1 {
		t.Errorf("it has no answer; started: %q", r.startsOn)
	}
}

func TestABatchStepOnABorrowedBuilderIsStoppedAndItsHomeCellCountsThat(t *testing.T) {
	r := newRegion(t, 0, nil, []int{3})
	r.lasting("batch")
	r.stops = true
	r.submit(r.cells[0], "nightly", "ci", wire.Batch, stepsNamed("batch", 3)...)
	r.pass(time.Second)
	b := r.submit(r.cells[1], "build", "ada", wire.Normal, wide("step", 1))
	r.pass(time.Second)
	if r.runningWith("batch") != 2 || len(r.cells[0].stops) != 1 || len(r.cells[1].stops) != 0 {
		t.Errorf("%d batch steps run; the stops are %v and %v", r.runningWith("batch"), r.cells[0].stops, r.cells[1].stops)
	}
	if r.pass(r.runTime + time.Second); len(b.answers) != 1 || r.runningWith("batch") != 3 {
		t.Errorf("the build has %d answers, and %d batch steps run", len(b.answers), r.runningWith("batch"))
	}
}

func TestTheNextAttemptGoesToAnotherCellRatherThanToTheSameBuilder(t *testing.T) {
	r := newRegion(t, 0, []int{1}, []int{1}, []int{1})
	r.fails = func(string, int) bool { return true }
	flaky := wide("flaky", 1)
	command, _ := flaky.Command.Decode()
	command.Retries = 3
	flaky.Command = command.Encode()
	r.submit(r.cells[0], "build", "ada", wire.Normal, flaky)
	r.finish()
	if len(r.startsOn) != 4 || len(slices.Compact(slices.Sorted(slices.Values(r.startsOn[:3])))) != 3 {
		t.Errorf("started %q", r.startsOn)
	}
}

func TestALastTryHasABorrowedBuilderToItself(t *testing.T) {
	r := newRegion(t, 0, nil, []int{2, 2, 2, 2, 2})
	r.lasting("")
	r.submit(r.cells[0], "build", "ada", wire.Normal, wide("killer", 1))
	for try := range 5 {
		r.pass(2 * time.Second)
		h := r.hands[slices.IndexFunc(r.hands, func(h *hand) bool { return len(h.running) > 0 })]
		for _, run := range h.running {
			if slots := run.lease.GetSlots(); slots == 2 != (try == 4) {
				t.Errorf("try %d has %d slots", try+1, slots)
			}
		}
		r.kill(h)
	}
	r.finish()
	r.wantOutcome(r.cells[0].builds[0], step.BuilderLost)
}

func TestAStepThatOutgrowsABorrowedDiskGoesToALargerOne(t *testing.T) {
	r := newRegion(t, 0, nil, []int{2}, []int{1})
	r.smallDisk = r.hands[0]
	b := r.submit(r.cells[0], "build", "ada", wire.Normal, stepsNamed("a", 6)...)
	r.finish()
	r.wantOutcome(b, "")
	if !slices.ContainsFunc(r.startsOn, func(start string) bool { return strings.HasSuffix(start, "builder-0") }) {
		t.Errorf("no step has met the small disk: %q", r.startsOn)
	}
}

func TestWhySaysOfWhichCellItCountsTheSlots(t *testing.T) {
	r := newRegion(t, 0, []int{3}, []int{2})
	r.lasting("")
	r.submit(r.cells[1], "build", "ada", wire.Normal, stepsNamed("a", 20)...)
	r.pass(time.Second)
	var said []string
	for _, wait := range r.cells[1].Obstacles("build") {
		said = append(said, string(wait.GetMessage()))
	}
	if all := strings.Join(said, "\n"); !strings.Contains(all, "in cell 2 of 2, all 2 slots are busy") {
		t.Errorf("it says %q", all)
	}
}

func TestAStepIsTakenFromAFullUplinkOnceAnotherCellsIsMeasuredToBeQuicker(t *testing.T) {
	r := newRegion(t, 0, []int{1}, []int{1})
	r.lasting("")
	r.submit(r.cells[0], "build", "ada", wire.Normal, wide("step", 1))
	r.pass(time.Second)
	r.hands[0].slowUploads = true
	r.pass(2 * time.Second)
	r.wantStarts("step on builder-0", "step on builder-1")
}

func TestGuessedStepsUseTheSpareSlotsOfOtherCells(t *testing.T) {
	testkit.KnownBug(t, "guesses-stay-in-their-cell", "2 guessed steps run")
	r := newRegion(t, 0, []int{2}, []int{2})
	r.lasting("")
	guessed := stepsNamed("guessed", 4)
	for i := range guessed {
		guessed[i] = r.homed(guessed[i], r.cells[0])
	}
	r.cells[0].NewGuess("ada", func([]*step.Answer) {}).Want(guessed)
	if r.pass(time.Second); r.runningWith("guessed") != 4 {
		t.Errorf("%d guessed steps run on 4 spare slots", r.runningWith("guessed"))
	}
}

// worstShare gives each user steps of one cell, and returns by what part of a fair share any is furthest from one,
// in any 10 s.
func (r *region) worstShare(homes ...int) (worst float64) {
	const window = int(10 * time.Second / tick)
	r.takes = func(string) time.Duration { return 2*time.Second + tick*time.Duration(r.random.IntN(2)) }
	for user, home := range homes {
		name := fmt.Sprint("u", user)
		r.submit(r.cells[home], name, name, wire.Normal, stepsNamed(name+"-", 400)...)
	}
	r.pass(5 * time.Second)
	held := make([][]int, 3*window) // by tick, and then by user
	for i := range held {
		r.pass(tick)
		for user := range homes {
			held[i] = append(held[i], r.runningWith(fmt.Sprint("u", user)))
		}
	}
	for from := range 2 * window {
		sums, all := make([]int, len(homes)), 0
		for _, each := range held[from : from+window] {
			for user, slots := range each {
				sums[user], all = sums[user]+slots, all+slots
			}
		}
		for _, own := range sums {
			worst = max(worst, math.Abs(float64(own*len(homes))/float64(all)-1))
		}
	}
	return worst
}

func TestThreeUsersShareThreeCellsWithinATenth(t *testing.T) {
	for _, slots := range []int{1, 4, 8} {
		t.Run(fmt.Sprint(slots), func(t *testing.T) {
			if slots == 1 {
				testkit.KnownBug(t, "shares-of-tiny-cells", "of a share away")
			}
			if worst := newRegion(t, 0, []int{slots}, []int{slots}, []int{slots}).worstShare(0, 0, 1); worst > 0.1 {
				t.Errorf("a user is %.2f of a share away from one", worst)
			}
		})
	}
}
