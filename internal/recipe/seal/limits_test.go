package seal

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// The figures are the manual's.
func TestARecipeSealsAtEachLimitAndIsRefusedPastIt(t *testing.T) {
	input := func(path string) memoryFiles { return beside(oneStep(`"inputs":{"` + path + `":"./a"}`)) }
	for _, c := range []struct {
		name    string
		limit   int
		files   func(int) memoryFiles
		failure step.FailureName
		says    string
	}{
		{"cpus", 1_048_576, func(n int) memoryFiles { return beside(oneStep(fmt.Sprint(`"run":["x"],"cpus":`, n))) }, step.InvalidRecipe, "1048576"},
		{"a name", 255, func(n int) memoryFiles { return input("d/" + strings.Repeat("n", n)) }, step.InvalidRecipe, "255 bytes"},
		{"an output's name", 255, func(n int) memoryFiles {
			return beside(`{"outputs":{"` + strings.Repeat("n", n) + `":"./a"}}`)
		}, step.InvalidRecipe, "255 bytes"},
		{"a path", 3072, func(n int) memoryFiles {
			return input(strings.Repeat("d/", 1500) + strings.Repeat("n", n-3000))
		}, step.InvalidRecipe, "3072 bytes"},
		{"files that use one another", 10_000, func(n int) memoryFiles {
			files, next := memoryFiles{"1": `{"outputs":{"o":"./a"}}`, "a": "A"}, `{"outputs":{"o":"./%d^o"}}`
			for i := 2; i < n; i++ {
				files[fmt.Sprint(i)] = fmt.Sprintf(next, i-1)
			}
			files["build.json"] = fmt.Sprintf(next, n-1)
			return files
		}, step.LimitExceeded, "10000 deep"},
	} {
		t.Run(c.name, func(t *testing.T) {
			mustSeal(t, c.files(c.limit))
			_, _, err := NewSealer(c.files(c.limit+1), new(content.Bundle)).Seal(t.Context(), "build.json")
			if fault, ok := errors.AsType[*Error](err); !ok || fault.Failure != c.failure || !strings.Contains(fault.Message, c.says) {
				t.Errorf("past the limit: got %.300v, want %s with %q", err, c.failure, c.says)
			}
		})
	}
}

func TestAStepThatIsTooLargeWhenSealedIsNamed(t *testing.T) {
	got := refusal(t, oneStep(`"run":["`+strings.Repeat("x", 128<<20)+`"]`))
	if got.Failure != step.LimitExceeded || !strings.Contains(got.Message, `step "s" is too large`) {
		t.Errorf("got %s: %.300v", got.Failure, got)
	}
}
