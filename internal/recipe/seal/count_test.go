package seal

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

func TestCountsAreExact(t *testing.T) {
	// Each name holds what would be counted outside a string.
	steps := func(count int) string {
		return `{"outputs":{"o":"a^out"},"steps":{` + strings.Repeat(`"\":{\\":{},`, count-2) + "\n" + `"a":{"env":{}}}}`
	}
	words := func(count int) string {
		return `{"steps":{"b":{"run":["x"]},` + "\n" + `"a":{"run":[` + strings.Repeat(`"",`, count-2) + `""]}}}`
	}
	for limit, text := range map[int]func(int) string{recipe.MaxSteps: steps, MaxStepStrings: words} {
		if fault := (source{text: text(limit)}).checkCounts(); fault != nil {
			t.Errorf("at the limit of %d: %v", limit, fault)
		}
		_, fault := parse(source{text: text(limit + 1)}, 1, nil, omitted)
		if fault == nil || fault.Failure != step.LimitExceeded || fault.Line != 2 || fault.Column != 1 {
			t.Errorf("past the limit of %d: %v", limit, fault)
		}
	}
}
