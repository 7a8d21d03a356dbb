package evaluator_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// branching returns a generator for each level of a tree in which no two branches are alike. The root's is first.
func branching(width, levels int) []*model.Program {
	generators := make([]*model.Program, levels+1)
	for level := range generators {
		generators[level] = &model.Program{Number: level, Run: func(tree content.Digest) map[string]*model.Value {
			steps := map[string]*model.Step{"join": {Inputs: []model.Input{source(tree.Hex())}}}
			for i := 0; i < width && level < levels; i++ {
				name := fmt.Sprint(i)
				steps[name] = &model.Step{Program: generators[level+1], Inputs: []model.Input{source(name + tree.Hex())}}
				steps["join"].Inputs = append(steps["join"].Inputs, model.Input{Path: name, Reference: from(name, "^out")})
			}
			return map[string]*model.Value{"out": seal(steps, from("join"))}
		}}
	}
	return generators
}

func TestGeneratorsThatBranch(t *testing.T) {
	for name, c := range map[string]struct {
		width, levels, slots int
		failure              string
		mostRuns             int
	}{
		"without end": {2, 2 * graph.MaxNesting, 8, "nest more than 100 deep", 8 * (graph.MaxNesting + 1)},
		"32 deep":     {2, 32, 256, "nest more than 16 deep", 2 * graph.MaxDeepRecipes},
		"20 deep":     {2, 20, 256, "nest more than 16 deep", 2 * graph.MaxDeepRecipes},
		"narrowly":    {8, 7, 1024, "generators", graph.MaxRecipes / 7},
		"widely":      {500, 3, 512, "generators", 500},
		"8 deep":      {2, 8, 8, "", 1 << 9},
		"not at all":  {1, graph.MaxNesting, 8, "", graph.MaxNesting},
	} {
		t.Run(name, func(t *testing.T) {
			generators := branching(c.width, c.levels)
			f := newFarm(t, 1, generators...)
			f.memo = evaluator.NewMemo(2 << 30) // a scheduler's default, with which one build is not held back this early
			b := f.submit(generators[0].Run(content.Digest{})["out"])
			var queue []*run // not left with the farm, which searches its own for each want
			for ; b.result == nil && len(f.runs) <= c.mostRuns; b.resume() {
				if queue, f.running = append(queue, f.running...), nil; b.waiting {
					queue = b.runMostUrgent(queue, c.slots)
				}
			}
			switch {
			case b.result == nil:
				t.Fatalf("%d generators have run, and the build goes on", len(f.runs))
			case c.failure != "":
				wantFailure(t, *b.result, step.LimitExceeded, c.failure)
			case b.result.Failure != nil:
				t.Fatal(b.result.Failure)
			}
		})
	}
}

// runMostUrgent runs some steps in the dispatcher's order, and returns the rest.
func (b *build) runMostUrgent(queue []*run, slots int) []*run {
	b.farm.random.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] }) // it breaks ties as it likes
	slices.SortStableFunc(queue, func(x, y *run) int { return cmp.Compare(y.Remaining, x.Remaining) })
	count := min(slots, len(queue))
	for _, r := range queue[:count] {
		b.news.Answers = append(b.news.Answers, b.farm.execute(r.Want))
	}
	return queue[count:]
}
