package state

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Retention rests on three rules:
//   - A receipt counts only in its period and the next.
//   - So all that a build needs can be, and is, stamped no earlier than the period before its acceptance.
//   - The horizon is never later than that period, for any build that is not forgotten or may yet be accepted.

var calendarKey = disk.MetaKey("calendar")

// A ledger that has counted no time is in period 0, as are the builds and blobs of a version without retention.
var firstCalendar = &wire.Calendar{Periods: []*wire.KeptPeriod{{}}}

func (s *State) loadCalendar() error {
	calendar := firstCalendar
	value, err := s.disk.Get(calendarKey)
	if value != nil {
		calendar, err = decodeRecord[wire.Calendar](s.disk, value)
	}
	if err == nil {
		s.calendar.Store(calendar)
	}
	return err
}

// Calendar returns the ledger's record of time. It has at least one period.
func (s *State) Calendar() *wire.Calendar { return s.calendar.Load() }

// Period returns the present period.
func (s *State) Period() content.Period { return content.Period(s.Calendar().Present().GetNumber()) }

// FirstKept returns the earliest period whose finished builds are not forgotten.
func (s *State) FirstKept() content.Period {
	return content.Period(s.Calendar().GetPeriods()[0].GetNumber())
}

// Horizon returns the earliest stamp that some build or pin may rely on.
func (s *State) Horizon() content.Period {
	s.mu.RLock()
	defer s.mu.RUnlock()
	horizon := s.buildsHorizon()
	for _, pin := range s.pins {
		horizon = min(horizon, content.Period(pin.GetPeriod()).Oldest())
	}
	return horizon
}

// HorizonWithoutPins returns the earliest stamp that some build or later pin may rely on, and the pins that
// rely on earlier ones.
func (s *State) HorizonWithoutPins() (content.Period, []*wire.Pin) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	horizon := s.buildsHorizon()
	recent := func(pin *wire.Pin) bool { return content.Period(pin.GetPeriod()).Oldest() >= horizon }
	return horizon, slices.DeleteFunc(sortedValues(s.pins), recent)
}

func (s *State) buildsHorizon() content.Period {
	first := uint32(s.Period())
	calendar := s.Calendar()
	for _, period := range calendar.GetPeriods() {
		first = min(first, firstHeld(period, calendar.GetAge()))
	}
	for _, build := range s.builds {
		if build.GetResult() == nil {
			first = min(first, build.GetAcceptedPeriod())
		}
	}
	return content.Period(first).Oldest()
}

func (s *State) isForgotten(build *wire.Build) bool {
	over := content.Period(build.GetFinishedPeriod()) < s.FirstKept() ||
		build.GetKeptUntil() > 0 && build.GetKeptUntil() < s.Calendar().GetAge()
	return build.GetResult() != nil && build.GetPins() == 0 && over && len(s.pinsOfCommand(build)) == 0
}

// EachForgotten visits the ids of the forgotten builds whose records are still stored.
func (s *State) EachForgotten(visit func(id string) error) error {
	return s.disk.ScanPrefix(disk.PrefixFinished, func(_, value []byte) error {
		build, err := decodeRecord[wire.Build](s.disk, value)
		if err != nil || !s.isForgotten(build) {
			return err
		}
		return visit(build.GetId())
	})
}

func (a *application) setCalendar(calendar *wire.Calendar) {
	a.write(calendarKey, calendar)
	a.calendar.Store(calendar)
}

func (a *application) passTime(fact *wire.TimePassed) Outcome {
	before := a.Calendar()
	calendar := &wire.Calendar{Age: max(before.GetAge(), fact.GetAge()), Retention: fact.GetRetention(), Periods: slices.Clone(before.GetPeriods())}
	calendar.Ticks = max(before.GetTicks(), fact.GetTicks())
	calendar.AllStamped = before.GetAllStamped() && fact.GetPeriod() <= FirstPeriod
	if number := fact.GetPeriod(); number > before.Present().GetNumber() {
		calendar.Periods = append(calendar.Periods, &wire.KeptPeriod{Number: number, Began: calendar.GetAge(), FirstAccepted: number})
	}
	// An earlier release's facts have no ticks, and some schedulers have applied them without this rule.
	if calendar.MembersSince = before.MembersSince; calendar.MembersSince == nil && fact.GetTicks() > 0 {
		calendar.MembersSince = new(calendar.Present().GetNumber())
	}
	for len(calendar.GetPeriods()) > 1 && calendar.GetPeriods()[1].GetBegan() < fact.GetForgetBefore() {
		calendar.Periods = calendar.GetPeriods()[1:]
	}
	a.setCalendar(calendar)
	a.dropLingering()
	return Outcome{Verdict: Recorded, Horizon: a.Horizon()}
}

// noteTicks keeps the stopwatch within a second of the latest entry, so that the next leader does not set it back.
func (a *application) noteTicks(ticks step.Ticks) {
	if (ticks - step.Ticks(a.Calendar().GetTicks())).Duration() >= time.Second {
		calendar := proto.CloneOf(a.Calendar())
		calendar.Ticks = int64(ticks)
		a.setCalendar(calendar)
	}
}

// noteEnd keeps the horizon behind a build for as long as the period in which it ends is kept.
func (a *application) noteEnd(build *wire.Build) {
	build.FinishedPeriod = uint32(a.Period())
	if build.GetKeptFor() > 0 {
		a.holdBriefly(build)
	} else if build.GetAcceptedPeriod() < a.Calendar().Present().GetFirstAccepted() {
		calendar := proto.CloneOf(a.Calendar())
		calendar.Present().FirstAccepted = build.GetAcceptedPeriod()
		a.setCalendar(calendar)
	}
}

// forget spares a build that has taken over the id of a forgotten one.
func (a *application) forget(fact *wire.BuildsForgotten) Outcome {
	for _, id := range fact.GetIds() {
		if a.build(id).GetResult() == nil {
			a.dropForgottenReruns(id)
			a.dropKey(id)
			a.batch.Delete(disk.Key(disk.PrefixFinished, id))
		}
	}
	return Outcome{Verdict: Recorded}
}
