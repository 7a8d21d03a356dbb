package state

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	week, oneDay = 7 * oneDay, 24 * time.Hour
	// present is when the tests' builds are accepted: in period 20, at noon.
	present = 20*oneDay + 12*time.Hour
)

// hours passes those from one age up to another, as a leader would.
func hours(from, to time.Duration) (turns []turn) {
	for age := from; age <= to; age += 3 * time.Hour {
		turns = append(turns, turn{&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{
			Age: age.Microseconds(), Period: uint32(age / oneDay), Retention: week.Microseconds(),
			ForgetBefore: (age - week - time.Minute).Microseconds(),
		}}}, Recorded})
	}
	return turns
}

func acceptedFor(keptFor time.Duration, receipts ...*wire.Receipt) *wire.Fact {
	fact := accepted("brief", "ci", receipts...)
	fact.GetBuildAccepted().KeptFor = keptFor.Microseconds()
	return fact
}

func TestABriefBuildIsKeptForItsTimeAndGoneThreePeriodsLater(t *testing.T) {
	for _, keptFor := range []time.Duration{time.Second, oneDay, oneDay + time.Hour, 6*oneDay + time.Hour} {
		for _, runs := range []time.Duration{0, 21 * time.Hour} {
			turns := append(hours(0, present), turn{acceptedFor(keptFor), Recorded})
			turns = append(append(turns, hours(present, present+runs)...), turn{finished("brief", ""), Recorded})
			due := present + runs + keptFor
			play(t, append(turns, hours(present+runs, due)...), func(t *testing.T, s *State, _ []Outcome) {
				if build, _ := s.Build("brief"); build == nil || s.Horizon() > BackdateOf(build).Oldest() {
					t.Errorf("after %v, the horizon is %d, and the build is %v", keptFor, s.Horizon(), build)
				}
			})
			play(t, append(turns, hours(present+runs, due+3*oneDay)...), func(t *testing.T, s *State, outcomes []Outcome) {
				stamp := BackdateOf(outcomes[len(hours(0, present))].Build)
				if build, _ := s.Build("brief"); build != nil || s.Horizon() <= stamp {
					t.Errorf("long after %v, the horizon is %d, the stamp %d, and the build is %v", keptFor, s.Horizon(), stamp, build)
				}
			})
		}
	}
}

func TestBackdatedReceiptsCountOnlyWhereTheyAreLateEnough(t *testing.T) {
	backdated := func(period uint32) *wire.Receipt {
		return &wire.Receipt{Node: "cache", Incarnation: 1, Period: new(uint32(20)), Backdate: period}
	}
	play(t, append(hours(0, present), []turn{
		{started(&wire.Receipt{Node: "cache", Incarnation: 1}), Recorded},
		{accepted("ordinary", "ada", backdated(13)), Stale},
		{acceptedFor(4*oneDay, backdated(13)), Stale},
		{acceptedFor(oneDay, backdated(13)), Recorded},
		{ledgertest.Result(1, "", backdated(13)), Recorded},
	}...), func(t *testing.T, s *State, outcomes []Outcome) {
		entries, err := s.Lookup([]content.Digest{outcomes[len(outcomes)-1].Entry.ID})
		if must(t, err); entries[0].Backdate != 13 {
			t.Errorf("the entry is %+v", entries[0])
		}
	})
}

func TestARepeatedKeyIsNotPromisedMoreTimeThanItsBuildHas(t *testing.T) {
	play(t, append(hours(0, present), []turn{
		{acceptedFor(oneDay), Recorded}, {acceptedFor(oneDay), Repeated}, {acceptedFor(time.Hour), Repeated},
		{acceptedFor(2 * oneDay), Differs}, {acceptedFor(0), Differs},
	}...), func(*testing.T, *State, []Outcome) {})
}

func TestAllIsStampedInTheFirstPeriodUntilABriefBuild(t *testing.T) {
	raised := turn{&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: 10}}, Recorded}
	founded := append(hours(0, FirstPeriod*oneDay), raised)
	for name, c := range map[string]struct {
		before []turn
		want   bool
	}{
		"later in that period": {slices.Concat(founded, hours(FirstPeriod*oneDay, FirstPeriod*oneDay+12*time.Hour)), true},
		"in the next period":   {slices.Concat(founded, hours(FirstPeriod*oneDay, (FirstPeriod+1)*oneDay)), false},
		"after a brief build":  {slices.Concat(founded, []turn{{acceptedFor(oneDay), Recorded}}), false},
		"in an older cluster":  {append(hours(0, FirstPeriod*oneDay+3*time.Hour), raised), false},
	} {
		play(t, append(c.before, turn{accepted("b", "ada"), Recorded}), func(t *testing.T, s *State, _ []Outcome) {
			if build, _ := s.Build("b"); build.GetAllStamped() != c.want {
				t.Errorf("%s: got %v", name, build)
			}
		})
	}
}
