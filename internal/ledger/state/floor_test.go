package state

import (
	"math"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/internal/wire"
)

func imageOf(platform string, behaviour int) *wire.Fact {
	stamped := step.StampImage(content.Sum(nil))
	stamped[len(stamped)-1] = byte(behaviour)
	return image(platform, string(stamped[:]))
}

func TestANewProtocolAndEachFallBackVoidOnlyTheOlderBehavioursEntries(t *testing.T) {
	const old, present = step.Behaviour - 1, step.Behaviour
	play(t, []turn{
		0: {imageOf("linux", old), Recorded},
		1: {ledgertest.Result(1, "x"), Recorded},
		2: {imageOf("linux", present), Recorded},
		3: {raised(version.Protocol), Recorded},
		4: {ledgertest.Result(2, "x"), Recorded},
		5: {imageOf("arm", old), Recorded},
		6: {imageOf("linux", old), Recorded},
		7: {ledgertest.Result(3, "x"), Recorded},
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		for _, s := range []*State{s, reopen(t, s)} {
			for _, c := range []struct {
				entry    int
				accepted uint64
				barred   bool
			}{
				{1, outcomes[2].Index, false}, {1, outcomes[4].Index, true},
				{4, outcomes[6].Index, false}, {4, math.MaxUint64, true}, {7, math.MaxUint64, false},
			} {
				rules, entry := s.Quarantine(c.accepted), outcomes[c.entry].Entry
				if rules.Bars(entry, old) != c.barred || rules.Bars(entry, present) {
					t.Errorf("%+v: the floor is %+v", c, rules.Floor())
				}
			}
		}
	})
}

func TestARestoredClustersFirstImageRenewsTheFloor(t *testing.T) {
	play(t, []turn{
		{raised(version.Protocol), Recorded},
		{ledgertest.Result(1, "x"), Recorded}, // as in a backup, which has no images
		{imageOf("arm", step.Behaviour), Recorded},
		{imageOf("linux", step.LastBehaviour), Recorded},
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		if !s.Quarantine(math.MaxUint64).Bars(outcomes[1].Entry, step.LastBehaviour) {
			t.Error("the entry is a hit for the last release's builders")
		}
	})
}
