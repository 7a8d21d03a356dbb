package evaluator_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// gatherRecipes returns a recipe of one step, which merges the outputs of some recipes.
func gatherRecipes(recipes []*model.Value) *model.Value {
	all := &model.Step{}
	for i, recipe := range recipes {
		all.Inputs = append(all.Inputs, model.Input{Path: fmt.Sprint(i), Reference: model.Reference{Local: recipe, Selections: []string{"^out"}}})
	}
	return seal(map[string]*model.Step{"all": all}, from("all"))
}

func TestTheStepsOfAllRecipesCountTogether(t *testing.T) {
	const each = 20_000
	steps := map[string]*model.Step{}
	for i := range each - 1 { // and one output
		steps[fmt.Sprint(i)] = &model.Step{}
	}
	var recipes []*model.Value
	for i := range graph.MaxSteps / each {
		recipes = append(recipes, seal(steps, source(fmt.Sprint(i)).Reference))
	}
	f := newFarm(t, 1)
	if failure := f.build(gatherRecipes(recipes[1:])).Failure; failure != nil {
		t.Fatal(failure)
	}
	wantFailure(t, f.build(gatherRecipes(recipes)), step.LimitExceeded, "steps and outputs")
}

func TestABuildOpensOnlySoManyRecipes(t *testing.T) {
	recipes := make([]*model.Value, graph.MaxRecipes)
	for i := range recipes {
		recipes[i] = seal(nil, source(fmt.Sprint(i)).Reference)
	}
	f := newFarm(t, 1)
	if failure := f.build(gatherRecipes(recipes[1:])).Failure; failure != nil {
		t.Fatal(failure)
	}
	wantFailure(t, f.build(gatherRecipes(recipes)), step.LimitExceeded, "more than 200000 recipes")
}

func TestKeepingGoingEndsAtSoManyFailures(t *testing.T) {
	steps := map[string]*model.Step{}
	for i := range graph.MaxFailures + 100 {
		steps[fmt.Sprint(i)] = &model.Step{Program: failing, Inputs: []model.Input{source(fmt.Sprint(i))}}
	}
	mergeAll(steps, "all")
	if got := len(failuresOf(newFarm(t, 1, failing).build(seal(steps, from("all")), keepGoing))); got != graph.MaxFailures {
		t.Fatalf("the build ended with %d failures", got)
	}
}
