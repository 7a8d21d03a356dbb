package evaluator_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// No two branches are alike, so 32 levels would be four billion recipes, well within MaxNesting.
func TestGeneratorsThatBranchInTwoAndNeverMeet(t *testing.T) {
	generator := &model.Program{}
	generator.Run = func(tree content.Digest) map[string]*model.Value {
		steps := map[string]*model.Step{"join": {}}
		for _, side := range []string{"left", "right"} {
			steps[side] = &model.Step{Program: generator, Inputs: []model.Input{source(side + tree.Hex())}}
			steps["join"].Inputs = append(steps["join"].Inputs, model.Input{Path: side, Reference: from(side, "^out")})
		}
		return map[string]*model.Value{"out": seal(steps, from("join"))}
	}
	f := newFarm(t, 1, generator)
	b := f.submit(generator.Run(content.Digest{})["out"])
	for b.result == nil && len(f.runs) <= 2*evaluator.MaxRecipes {
		for _, r := range f.running {
			b.news.Answers = append(b.news.Answers, f.execute(r.Want))
		}
		f.running = nil
		b.resume()
	}
	if b.result == nil {
		t.Fatalf("%d generators have run, and the build goes on", len(f.runs))
	}
	wantFailure(t, *b.result, step.LimitExceeded, "recipes")
}
