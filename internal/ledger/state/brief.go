package state

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A brief build is one that is kept for less than the retention time. It counts as accepted in an earlier period, and
// what it needs is stamped with that, so the horizon comes to those stamps sooner. Like any build, it holds the horizon
// back until it is forgotten. See journal/short-retention.md.

const (
	// PeriodsPerRetention says how long a period is.
	PeriodsPerRetention = 7
	// FirstPeriod is the one in which a new cluster begins, so that there are earlier ones for brief builds.
	FirstPeriod = PeriodsPerRetention + 1
	// Time is recorded in steps, so that a change of leader loses little of it.
	stepsPerPeriod = 4
	// longestStep bounds that loss under a long retention time, for one small fact a minute.
	longestStep = time.Minute
)

// Pace returns the length of a period under a retention time, and of the steps in which time is recorded.
func Pace(retention time.Duration) (period, step time.Duration) {
	period = retention / PeriodsPerRetention
	return period, min(period/stepsPerPeriod, longestStep)
}

// Retention returns the retention time that was last recorded.
func (s *State) Retention() time.Duration {
	return cmp.Or(time.Duration(s.Calendar().GetRetention())*time.Microsecond, cluster.DefaultRetention)
}

// Backdate returns the period in which a build would now count as accepted, if it is to be kept for so long.
// The horizon passes a stamp no sooner than eight periods after its period has ended.
func (s *State) Backdate(keptFor time.Duration) content.Period {
	period, _ := Pace(s.Retention())
	early := max(PeriodsPerRetention-int64((keptFor-1)/period), 0)
	return content.Period(min(max(int64(s.Period())-early, int64(s.Horizon())+1), int64(s.Period())))
}

// BackdateOf returns the content.Terms.Backdate for what a build stores.
func BackdateOf(build *wire.Build) content.Period {
	if build.GetKeptFor() == 0 {
		return 0
	}
	return content.Period(build.GetAcceptedPeriod())
}

// periodFor returns the period in which a build counts as accepted, and whether its sources are stamped late enough.
func (a *application) periodFor(fact *wire.BuildAccepted) (_ content.Period, stamped bool) {
	period := a.Period()
	if fact.GetKeptFor() > 0 {
		period = a.Backdate(time.Duration(fact.GetKeptFor()) * time.Microsecond)
	}
	backdate := backdateIn(fact.GetReceipts())
	return period, backdate == 0 || backdate >= period.Oldest()
}

// noteFounding sets Calendar.AllStamped, if the only time that has passed is that before the first period.
func (a *application) noteFounding() {
	period, _ := Pace(a.Retention())
	calendar := proto.CloneOf(a.Calendar())
	if a.Period() == FirstPeriod && calendar.GetTicks() == 0 && calendar.GetAge() == FirstPeriod*period.Microseconds() {
		calendar.AllStamped = true
		a.setCalendar(calendar)
	}
}

// noteAccepted returns Calendar.AllStamped for a new build, which ends that if it is brief.
func (a *application) noteAccepted(fact *wire.BuildAccepted) (allStamped bool) {
	if a.Calendar().GetAllStamped() && fact.GetKeptFor() > 0 {
		calendar := proto.CloneOf(a.Calendar())
		calendar.AllStamped = false
		a.setCalendar(calendar)
	}
	return a.Calendar().GetAllStamped()
}

// asksLonger reports whether a repeated key asks for more time than its build is kept for.
func asksLonger(repeat *wire.BuildAccepted, build *wire.Build) bool {
	return build.GetKeptFor() > 0 && (repeat.GetKeptFor() == 0 || repeat.GetKeptFor() > build.GetKeptFor())
}

// backdateIn returns the earliest that some receipts have, or 0.
func backdateIn(receipts []*wire.Receipt) (earliest content.Period) {
	for _, receipt := range receipts {
		if backdate := content.Period(receipt.GetBackdate()); backdate > 0 {
			earliest = min(cmp.Or(earliest, backdate), backdate)
		}
	}
	return earliest
}

// holdBriefly keeps the horizon behind a brief build that has just ended, until it is forgotten. The ledger's age may
// be one step behind, and a user hears of the end a little after the ledger.
func (a *application) holdBriefly(build *wire.Build) {
	_, step := Pace(a.Retention())
	calendar := proto.CloneOf(a.Calendar())
	build.KeptUntil = calendar.GetAge() + build.GetKeptFor() + 2*step.Microseconds()
	present := calendar.Present()
	at := slices.IndexFunc(present.GetHolds(), func(hold *wire.BriefHold) bool {
		return hold.GetAcceptedPeriod() == build.GetAcceptedPeriod()
	})
	if at < 0 {
		present.Holds = append(present.Holds, &wire.BriefHold{AcceptedPeriod: build.GetAcceptedPeriod()})
		at = len(present.GetHolds()) - 1
	}
	if hold := present.GetHolds()[at]; hold.GetUntil() < build.GetKeptUntil() {
		hold.Until = build.GetKeptUntil()
		a.setCalendar(calendar)
	}
}

// firstHeld returns the earliest period in which a kept build that ended in a period counts as accepted.
func firstHeld(period *wire.KeptPeriod, age int64) uint32 {
	first := period.GetFirstAccepted()
	for _, hold := range period.GetHolds() {
		if hold.GetUntil() >= age {
			first = min(first, hold.GetAcceptedPeriod())
		}
	}
	return first
}

// HasBegun reports whether the ledger has counted time, or has let a cache node give receipts.
func (s *State) HasBegun() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.Calendar().GetAge() > 0 || s.Period() > 0 || len(s.incarnations) > 0
}
