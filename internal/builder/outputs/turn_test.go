package outputs

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestFewStepsAtATimeSealLargeRecipes(t *testing.T) {
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 { // the second time, with turns that were given back
		for i, steps := range []int{largeSeals, 1} {
			holders := make([]collector, steps+1)
			for j := range steps {
				for _, size := range []int64{gates[i].bytes, 1, 1} { // it takes a turn once, however many files follow
					if err := holders[j].admitRecipe(t.Context(), "large", size); err != nil {
						t.Fatal(err)
					}
				}
			}
			var small collector
			if err := small.admitRecipe(impatient, "small", gates[0].bytes); err != nil {
				t.Fatalf("a small recipe waited: %v", err)
			}
			if gates[i].turns.TryAcquire(1) {
				t.Fatalf("more than %d steps may pass gate %d", steps, i)
			}
			if err := holders[steps].admitRecipe(impatient, "one more", gates[i].bytes+1); !errors.Is(err, context.Canceled) {
				t.Fatalf("one more step passed gate %d (%v)", i, err)
			}
			for j := range holders {
				holders[j].endTurn()
			}
		}
	}
}

func TestAStepsRecipeFilesHaveATotal(t *testing.T) {
	var c collector
	defer c.endTurn()
	for i := range 5 {
		failure, refused := errors.AsType[*step.Failure](c.admitRecipe(t.Context(), "link", recipe.MaxBytes/4))
		if refused != (i == 4) || refused && failure.Name != step.LimitExceeded {
			t.Fatalf("file %d: %v", i, failure)
		}
	}
}
