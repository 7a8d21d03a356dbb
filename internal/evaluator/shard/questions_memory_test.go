package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAQuestionCountsAgainstTheSchedulersMemory(t *testing.T) {
	const links = 5000
	steps := []string{`"0": {"run": ["true"], "outputs": {"out": "out"}}`}
	for i := range links {
		steps = append(steps, fmt.Sprintf(`"%d": {"inputs": {".": "%d^out"}}`, i+1, i))
	}
	text := fmt.Sprintf(`{"steps": {%s}, "outputs": {"out": "%d^out"}}`, strings.Join(steps, ","), links)
	h, runtime, bundle := newHost(t), new(eagerRuntime), new(content.Bundle)
	recipe, _, err := seal.NewSealer(loneRecipe(text), bundle).Seal(t.Context(), "build.json")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := runtime.Upload(t.Context(), bundle, []content.Ref{recipe.Ref}); err != nil {
		t.Fatal(err)
	}
	record := h.accept("a")
	record.Request = &wire.BuildRequest{Recipe: wire.FromRef(recipe.Ref)}
	err = h.Query(t.Context(), runtime, record, func(view *query.View) error {
		err := view.CatchUp(t.Context())
		if err == nil && h.memory.used == 0 {
			t.Errorf("a question that holds %d steps counts for no memory", links)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
