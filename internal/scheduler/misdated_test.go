package scheduler

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

const wrongBy = 2 * 365 * 24 * time.Hour

var noon = time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)

// datedResult is of a step that started so long after noon, under a leader whose clock was off by skew.
func datedResult(number int, started, skew time.Duration) *wire.Fact {
	fact := ledgertest.Result(number, "x")
	entry := fact.GetStepSucceeded().GetEntry()
	entry.Builder, entry.Started, entry.Recorded = "b", noon.Add(started).UnixMicro(), noon.Add(started+time.Second+skew).UnixMicro()
	return fact
}

func isHeld(t *testing.T, ledger *state.State, number int) bool {
	t.Helper()
	entries, err := ledger.Lookup([]step.ID{ledgertest.Step(number)})
	if err != nil || entries[0] == nil {
		t.Fatalf("step %d has no entry: %v", number, err)
	}
	return ledger.Quarantine(math.MaxUint64).Holds(entries[0])
}

func TestAnAdminsRangeCoversWhatAWrongClockRecorded(t *testing.T) {
	for _, skew := range []time.Duration{-wrongBy, 0, wrongBy} {
		ledger := statetest.New(t)
		statetest.Apply(t, ledger, 1, datedResult(0, -time.Hour, 0), datedResult(1, time.Minute, skew), datedResult(2, 2*time.Hour, 0))
		rule, err := widen(t.Context(), ledger, &wire.QuarantineRule{
			Key: "k", Builder: "b", Since: new(noon.UnixMicro()), Until: new(noon.Add(time.Hour).UnixMicro()), Index: math.MaxUint64,
		})
		if err != nil {
			t.Fatal(err)
		}
		statetest.Apply(t, ledger, 1, &wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: rule}})
		if !isHeld(t, ledger, 1) {
			t.Errorf("with a clock off by %v, the step was missed", skew)
		}
		if skew >= 0 && isHeld(t, ledger, 0) || skew <= 0 && isHeld(t, ledger, 2) {
			t.Errorf("with a clock off by %v, the rule covers too much: %v", skew, rule)
		}
	}
}

// coversTheHourFromNoon returns whether an admin's rule for that hour holds each of the results, which are numbered from 0.
func coversTheHourFromNoon(t *testing.T, results ...*wire.Fact) (held []bool) {
	t.Helper()
	ledger := statetest.New(t)
	statetest.Apply(t, ledger, 1, results...)
	rule, err := widen(t.Context(), ledger, &wire.QuarantineRule{
		Key: "k", Builder: "b", Since: new(noon.UnixMicro()), Until: new(noon.Add(time.Hour).UnixMicro()), Index: math.MaxUint64,
	})
	if err != nil {
		t.Fatal(err)
	}
	statetest.Apply(t, ledger, 1, &wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: rule}})
	for number := range results {
		held = append(held, isHeld(t, ledger, number))
	}
	return held
}

func TestAStepThatRanAtTheEndOfARangeDoesNotWidenIt(t *testing.T) {
	const took = 30 * time.Minute
	held := coversTheHourFromNoon(t, datedResult(0, time.Minute, 0), datedResult(1, 61*time.Minute, 0), datedResult(2, 59*time.Minute, took))
	if !slices.Equal(held, []bool{true, false, false}) {
		t.Errorf("in quarantine: %v", held)
	}
}

func TestARangeCoversAStepWhoseDatesDoNotGiveAWrongClockAway(t *testing.T) {
	for name, result := range map[string]*wire.Fact{
		"it began before the range": datedResult(0, -time.Second/2, -wrongBy),
		"the leader is a bit ahead": datedResult(0, 50*time.Minute, 20*time.Minute),
		"both clocks are wrong":     datedResult(0, time.Minute-wrongBy, 0),
	} {
		t.Run(name, func(t *testing.T) {
			testkit.KnownBug(t, "quarantine-under-wrong-clocks", "the step was missed")
			if !coversTheHourFromNoon(t, result)[0] {
				t.Error("the step was missed")
			}
		})
	}
}

func TestRotIsAsOldAsEitherClockHasIt(t *testing.T) {
	for _, skew := range []time.Duration{-wrongBy, 0, wrongBy} {
		rot := &wire.Rot{Age: time.Hour.Microseconds(), Since: noon.Add(-time.Hour).UnixMicro()}
		if dateRot(rot, noon.Add(skew)); rot.GetAge() != (time.Hour + max(skew, 0)).Microseconds() {
			t.Errorf("with a clock off by %v, its age is %d", skew, rot.GetAge())
		}
	}
}

func TestRotCoversWhatAWrongClockRecorded(t *testing.T) {
	t.Parallel()
	schedulers := foundLedger(t, new(atomic.Bool))
	rule := &wire.QuarantineRule{Key: "b k", Builder: "b", Admin: "b", Since: new(noon.UnixMicro())}
	var present *term
	eventually(t, "a leader to check the rule", func() bool {
		for _, s := range schedulers {
			if present = s.current.Load(); present != nil {
				present.Propose(datedResult(0, -time.Hour, 0), datedResult(1, time.Minute, -wrongBy))
				_, err := present.addRule(present.ctx, rule)
				return err == nil && present.checkDates(present.ctx) == nil
			}
		}
		return false
	})
	if earlier, misdated := isHeld(t, present.ledger.State(), 0), isHeld(t, present.ledger.State(), 1); earlier || !misdated {
		t.Errorf("the earlier step is in quarantine: %t; the misdated one: %t", earlier, misdated)
	}
}
