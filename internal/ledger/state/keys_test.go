package state

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// again returns a submission of the key k, and the id that its build gets if it replaces another.
func again(number uint64) (*wire.Fact, string) {
	fact := accepted("k", "ada")
	fact.GetBuildAccepted().Again = number
	return fact, replacementID(fact.GetBuildAccepted())
}

func TestOnlyAnotherCommandReplacesOnlyAFailedBuild(t *testing.T) {
	one, _ := again(1)
	two, second := again(2)
	three, third := again(3)
	four, _ := again(4)
	plain := accepted("k", "ada")
	play(t, []turn{
		{one, Recorded}, {two, Repeated}, {finished("k", step.StepFailed), Recorded},
		{one, Repeated}, {plain, Repeated},
		{two, Recorded}, {three, Repeated}, {plain, Repeated}, {finished(second, step.Cancelled), Recorded},
		{two, Repeated},
		{three, Recorded}, {two, Repeated}, {one, Repeated},
		{&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: third}}}, Recorded},
		{four, Repeated}, {accepted("k", "bob"), Differs},
	}, func(t *testing.T, _ *State, outcomes []Outcome) {
		var given []string
		for _, outcome := range outcomes {
			if outcome.Fact.GetBuildAccepted() != nil {
				given = append(given, outcome.Build.GetId())
			}
		}
		want := []string{"k", "k", "k", "k", second, second, second, second, third, second, "k", third, third}
		if !slices.Equal(given, want) {
			t.Errorf("the submissions were given %v, want %v", given, want)
		}
	})
}

func TestAKeyNamesItsLastBuildUntilThatIsForgotten(t *testing.T) {
	two, second := again(2)
	plain := accepted("k", "ada")
	play(t, []turn{
		{plain, Recorded}, {finished("k", step.StepFailed), Recorded}, {two, Recorded},
		passed(1), passed(2), passed(3), forgotten("k"),
		{plain, Repeated}, {finished(second, step.StepFailed), Recorded},
		passed(4), passed(5), passed(6), forgotten(second),
		{plain, Recorded},
	}, func(t *testing.T, s *State, _ []Outcome) {
		must(t, s.disk.ScanPrefix(disk.PrefixKey, func(key, _ []byte) error {
			t.Errorf("the row %q is still stored", key)
			return nil
		}))
	})
}
