package evaluator_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// firstWants returns how many steps the build wants first, and how many it has come to by then.
func (b *build) firstWants() (wanted, walked int) {
	f := b.farm
	f.mostWants = -1 // so that it shows its progress after any want
	defer func() { f.mostWants = 0 }()
	b.rest()
	return len(f.running), b.progress.Total
}

func TestEditedStepsAreWantedBeforeTheWalk(t *testing.T) {
	const compiles, edits = 5000, 5
	f := newFarm(t, 1, hasher)
	f.losesNothing = true
	f.build(layered(compiles, "", 0, 0))
	b := f.submit(layered(compiles, "", edits, 1))
	if wanted, walked := b.firstWants(); wanted != edits || walked > 2*edits+1 {
		t.Errorf("%d steps are wanted after a walk of %d", wanted, walked)
	}
}

func TestGeneratorsAreWantedBeforeOthersAreOpened(t *testing.T) {
	const generators, compiles = 10, 100
	generator := &model.Program{Number: 1, Run: func(tree content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": layered(compiles, tree.Hex(), 0, 0)}
	}}
	commit := func(edit string) *model.Value {
		steps := map[string]*model.Step{"link": {Program: hasher}}
		for i := range generators {
			name, text := fmt.Sprint(i), fmt.Sprint(i)
			if i == generators-1 {
				text += edit
			}
			steps[name] = &model.Step{Program: generator, Inputs: []model.Input{source(text)}}
			steps["link"].Inputs = append(steps["link"].Inputs, model.Input{Path: name, Reference: from(name, "^out")})
		}
		return seal(steps, from("link"))
	}
	f := newFarm(t, 1, hasher, generator)
	f.build(commit(""))
	if wanted, walked := f.submit(commit("edit")).firstWants(); wanted != 1 || walked != generators+1 {
		t.Errorf("%d steps are wanted after a walk of %d", wanted, walked)
	}
}

// Each commit edits and rewires steps, so that some leads are wrong and some edited steps are not needed.
// The twin forgets all between builds, and so has no leads.
// inNoOrder takes out of a result the order in which its steps ran.
func inNoOrder(result evaluator.Result) evaluator.Result {
	for i, ran := range result.Ran {
		result.Ran[i].Entry = &step.Entry{ID: ran.Entry.ID, Outputs: ran.Entry.Outputs}
	}
	slices.SortFunc(result.Ran, func(a, b step.Ran) int { return strings.Compare(a.Name, b.Name) })
	return result
}

func TestLeadsChangeNothingButTheOrder(t *testing.T) {
	const count = 1200
	for seed := range uint64(4) {
		random, steps := rand.New(rand.NewPCG(seed, 1)), map[string]*model.Step{}
		rewrite := func(i int) {
			s := &model.Step{Inputs: []model.Input{source(fmt.Sprint(random.Uint64()))}}
			if i%16 != 15 {
				s.Program = hasher
			}
			for _, input := range []int{3*i + 1, 3*i + 2, 3*i + 3, i + 1 + random.IntN(count)} {
				if input < count && (i < 4 || random.IntN(10) > 0) {
					s.Inputs = append(s.Inputs, model.Input{Path: fmt.Sprint("in", len(s.Inputs)), Reference: from(fmt.Sprint(input))})
				}
			}
			steps[fmt.Sprint(i)] = s
		}
		for i := range count {
			rewrite(i)
		}
		f, twin := newFarm(t, seed, hasher), newFarm(t, seed, hasher)
		for commit := range 12 {
			sealed := seal(maps.Clone(steps), from("0"))
			twin.memo = evaluator.NewMemo(1 << 24)
			got, want := inNoOrder(f.build(sealed)), inNoOrder(twin.build(sealed))
			if !reflect.DeepEqual(got, want) || !maps.Equal(f.runs, twin.runs) {
				t.Fatalf("seed %d, commit %d: got %+v after %d runs, want %+v after %d", seed, commit, got, len(f.runs), want, len(twin.runs))
			}
			for range 1 + random.IntN(8) {
				rewrite(random.IntN(count >> random.IntN(6)))
			}
		}
	}
}

func TestAnEditedStepWaitsForTheWalkOfNoOtherOutput(t *testing.T) {
	for _, small := range []string{"first", "last"} {
		commit := func(edit string) *model.Value {
			steps := map[string]*model.Step{"small": {Program: hasher, Inputs: []model.Input{source(edit)}}}
			for i := range 2000 {
				steps[fmt.Sprint(i)] = &model.Step{Program: hasher, Inputs: []model.Input{source(fmt.Sprint(i))}}
				gather(steps, fmt.Sprint(i))
			}
			outputs := map[string]model.Reference{small: from("small"), "huge": from("all")}
			return (&model.Recipe{Steps: steps, Outputs: outputs}).Seal(pageSteps)
		}
		f := newFarm(t, 1, hasher)
		f.build(commit(""))
		if wanted, walked := f.submit(commit("edit")).firstWants(); wanted != 1 || walked > 2 {
			t.Errorf("the %s output: %d steps are wanted after a walk of %d", small, wanted, walked)
		}
	}
}
