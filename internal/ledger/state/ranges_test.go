package state

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
)

const wrongBy = 2 * 365 * 24 * time.Hour

// A dating is the truth about a step, and how far each witness is from it.
type dating struct {
	recorded, took  time.Duration // recorded counts from noon
	leader, builder time.Duration // how far their clocks are ahead
	uncounted       time.Duration // how long the stopwatch stood still between the step and the rule
}

// isHeld makes a rule for the hour from noon, or if endless for all since noon. The stopwatch began a day before.
func (d dating) isHeld(t *testing.T, endless, timed bool) bool {
	noon := time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
	began, recorded := noon.Add(-24*time.Hour), noon.Add(d.recorded)
	s, entry := open(t, vfs.NewMem(), "/ledger"), richEntry()
	entry.Started, entry.Recorded = recorded.Add(d.builder-d.took), recorded.Add(d.leader)
	entry.Ticks = step.Ticks(recorded.Sub(began) / step.Tick)
	rule := &wire.QuarantineRule{Key: "k", Builder: entry.Builder, Since: new(noon.UnixMicro())}
	if !endless {
		rule.Until = new(noon.Add(time.Hour).UnixMicro())
	}
	if timed {
		rule.Epoch = new(began.Add(d.uncounted).UnixMicro())
	}
	if d.uncounted > 0 {
		rule.Break = 1
	}
	apply(t, s, succeeded(entry), &wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: rule}})
	s = reopen(t, s)
	return s.Quarantine(math.MaxUint64).Holds(listTrace(t, s)[0])
}

func TestARangeCoversAStepWhoseDatesDoNotGiveAWrongClockAway(t *testing.T) {
	for name, d := range map[string]dating{
		"it began before the range": {recorded: time.Second / 2, took: time.Second, leader: -wrongBy},
		"the leader is a bit ahead": {recorded: 50 * time.Minute, leader: 20 * time.Minute},
		"both clocks are wrong":     {recorded: time.Minute, leader: -wrongBy, builder: -wrongBy},
		"both are ahead":            {recorded: time.Minute, leader: wrongBy, builder: wrongBy},
		"ahead, and then a stop":    {recorded: time.Minute, leader: wrongBy, uncounted: 5 * time.Hour},
		"both ahead, then a stop":   {recorded: time.Minute, leader: wrongBy, builder: wrongBy, uncounted: 5 * time.Hour},
		"ahead by less than a stop": {leader: 2 * time.Hour, builder: 2 * time.Hour, uncounted: 5 * time.Hour},
	} {
		if !d.isHeld(t, false, true) {
			t.Errorf("%s: the step was missed", name)
		}
	}
}

func TestNoClockHidesAStepFromARangeWithoutAnEnd(t *testing.T) {
	skews := []time.Duration{-wrongBy, -time.Hour, -time.Minute, 0, time.Minute, wrongBy}
	for _, leader := range skews {
		for _, builder := range skews {
			for _, uncounted := range []time.Duration{0, time.Minute, time.Hour} {
				if d := (dating{leader: leader, builder: builder, uncounted: uncounted}); !d.isHeld(t, true, true) {
					t.Errorf("%+v was missed", d)
				}
			}
		}
	}
}

// Only the break tells it from a step after the range, with right clocks and no stop.
func TestARangeCoversAStepWhoseClocksWereAheadByJustTheLengthOfAStop(t *testing.T) {
	const stop = 5 * time.Hour
	if d := (dating{recorded: time.Minute, leader: stop, builder: stop, uncounted: stop}); !d.isHeld(t, false, true) {
		t.Error("the step was missed")
	}
}

func TestARangeSparesWhatNoWitnessPutsInIt(t *testing.T) {
	for name, d := range map[string]dating{
		"just before":            {recorded: -time.Millisecond},
		"just after":             {recorded: time.Hour + time.Millisecond},
		"under way at its end":   {recorded: 89 * time.Minute, took: 30 * time.Minute},
		"before, and misdated":   {recorded: -time.Hour, leader: -wrongBy},
		"before, and then a gap": {recorded: -time.Hour, uncounted: time.Minute},
	} {
		if d.isHeld(t, false, true) {
			t.Errorf("%s: the step is in quarantine", name)
		}
	}
}

// The ledger holds the same for a step in the range, under clocks that were 10 s behind until a quick reboot.
func TestARangeSparesAStepFromJustBeforeAllSchedulersReboot(t *testing.T) {
	testkit.KnownBug(t, "quarantine-reaches-back", "the step is in quarantine")
	if d := (dating{recorded: -time.Second, uncounted: 10 * time.Second}); d.isHeld(t, true, true) {
		t.Error("the step is in quarantine")
	}
}

// Builds have taken their identities from what such a rule covers.
func TestARuleOfAnEarlierReleaseGoesByTheRecordedTimeAlone(t *testing.T) {
	right, misdated := dating{recorded: time.Minute}, dating{recorded: time.Minute, leader: -wrongBy}
	if !right.isHeld(t, false, false) || misdated.isHeld(t, false, false) {
		t.Error("what it covers has changed")
	}
}

// A new leader goes on from the calendar. From an earlier reading, it would take old entries for new ones.
func TestTheStopwatchDoesNotFallBehindAnEntry(t *testing.T) {
	s, entry := open(t, vfs.NewMem(), "/ledger"), richEntry()
	entry.Ticks = 400
	apply(t, s, succeeded(entry), &wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{Ticks: 390}}})
	if ticks := reopen(t, s).Calendar().GetTicks(); ticks != 400 {
		t.Errorf("it reads %d", ticks)
	}
}
