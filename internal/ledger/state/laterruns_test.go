package state

import (
	"math"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyABuildThatEndedUnderTheLastProtocolKeepsAnUnreproducibleStepsLaterReports(t *testing.T) {
	later := content.RefOf([]byte("later"))
	run := func(reports content.Ref) *wire.Fact {
		fact := ledgertest.Result(1, "x")
		entry := fact.GetStepSucceeded().GetEntry()
		entry.Unreproducible, entry.Reports = true, wire.FromRef(reports)
		return fact
	}
	play(t, []turn{
		{run(content.RefOf([]byte("first"))), Recorded}, {run(later), Repeated}, {raised(wholeRunsSince), Recorded},
	}, func(t *testing.T, s *State, outcomes []Outcome) {
		rise := outcomes[2].Index
		for sight, want := range map[step.Sight]content.Ref{
			{Until: outcomes[1].Index}:                            later,
			{Until: math.MaxUint64}:                               {},
			{Until: rise + 2, Quarantine: s.Quarantine(rise + 1)}: {},
		} {
			got, err := s.StandIns([]*step.Entry{outcomes[0].Entry}, sight)
			if err != nil || got[0].Reports != want {
				t.Errorf("%+v: got %v, %v", sight, got, err)
			}
		}
	})
}
