package seal

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestBuildersAddEveryVariableThatSealingOmits(t *testing.T) {
	for _, variable := range omitted {
		if !slices.Contains(step.DefaultEnv, variable) {
			t.Errorf("a step that declares %v would not get it", variable)
		}
	}
}
