package evaluator_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

const seeds = 400

func randomFarm(t *testing.T, seed uint64, withMistakes bool) (*farm, *model.Universe) {
	t.Helper()
	f := newFarm(t, seed)
	universe := model.NewUniverse(f.random, withMistakes)
	f.programs, f.cold = universe.Program, seed%3 == 0
	switch f.slowCache = seed%5 == 0; {
	case seed%4 == 0:
		f.memo = evaluator.NewMemo(0) // forgets at once, and builds want one step at a time
	case seed%8 < 3:
		f.memo = evaluator.NewMemo(1 << 17) // it forgets much
	}
	return f, universe
}

func checkOutputs(t *testing.T, f *farm, result *evaluator.Result, want model.Expectation) {
	t.Helper()
	if result.Failure != nil || !slices.Equal(result.Outputs, model.Entries(want.Outputs)) {
		t.Fatalf("got %v, %v; want %v", result.Outputs, result.Failure, model.Entries(want.Outputs))
	}
	for name, output := range want.Outputs {
		for _, blob := range output.Closure() {
			if _, ok := f.store.Get(blob.Digest); !ok {
				t.Fatalf("part of output %q cannot be fetched", name)
			}
		}
	}
}

func TestOverlappingBuildsMatchTheInterpreter(t *testing.T) {
	seen := map[step.FailureName]bool{}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, universe := randomFarm(t, seed, seed%2 == 1)
			expected := map[*build]model.Expectation{}
			allowed := map[step.ID]*model.Value{}
			for range 8 {
				commit := universe.Commit()
				want := model.Interpret(commit, image)
				expected[f.submit(commit)] = want
				maps.Copy(allowed, want.Steps)
				for range f.random.IntN(30) {
					f.move()
				}
			}
			f.finish()
			for b, want := range expected {
				if len(want.Failures) == 0 {
					checkOutputs(t, f, b.result, want)
				} else if b.result.Failure == nil || !want.Failures[b.result.Failure.Name] {
					t.Fatalf("got failure %v, want one of %v", b.result.Failure, want.Failures)
				} else {
					seen[b.result.Failure.Name] = true
				}
				checkListing(t, b, want)
			}
			for id, runs := range f.runs {
				if allowed[id] == nil || (runs > 1 && f.trace[id] != nil) {
					t.Fatalf("step %s ran %d times; needed: %t", id, runs, allowed[id] != nil)
				}
			}
		})
	}
	for _, name := range []step.FailureName{step.StepFailed, step.NotARecipe, step.NoSuchOutput, step.NoSuchPath, step.InputConflict, step.Cycle} {
		if !seen[name] {
			t.Errorf("no random build failed with %s", name)
		}
	}
}

func checkListing(t *testing.T, b *build, want model.Expectation) {
	t.Helper()
	lines, failed := b.steps(), 0
	if b.result.Failure == nil && len(lines) != len(want.Steps) {
		t.Fatalf("%d steps are listed, want %d", len(lines), len(want.Steps))
	}
	for _, line := range lines {
		if line.How == query.Failed {
			failed++
		} else if want.Steps[line.ID] == nil || (line.How == query.Cached) != (line.Entry.Index < b.request.AcceptedIndex) {
			t.Fatalf("wrong line %+v", line)
		}
	}
	if stepFailed := b.result.Failure != nil && b.result.Failure.Name == step.StepFailed; stepFailed != (failed == 1) {
		t.Fatalf("%d steps are listed as failed after %v", failed, b.result.Failure)
	}
}

func TestKeepingGoingResolvesAllThatTheInterpreterDoes(t *testing.T) {
	several := false
	for seed := range uint64(seeds) {
		f, universe := randomFarm(t, seed, true)
		commit := universe.Commit()
		want := model.Interpret(commit, image)
		b := f.submit(commit, func(r *evaluator.Request) { r.KeepGoing = true })
		if f.finish(); len(want.Failures) == 0 {
			checkOutputs(t, f, b.result, want)
		}
		lines := b.steps()
		if len(lines) != len(want.Steps) || len(f.runs) != len(want.Steps) {
			t.Fatalf("seed %d: %d steps ran and %d are listed, want %d", seed, len(f.runs), len(lines), len(want.Steps))
		}
		for _, line := range lines {
			if (line.How == query.Failed) != (f.trace[line.ID] == nil) || f.runs[line.ID] != 1 {
				t.Fatalf("seed %d: %+v ran %d times", seed, line, f.runs[line.ID])
			}
		}
		several = several || len(b.result.LaterFailures) > 0
	}
	if !several {
		t.Error("no random build failed twice")
	}
}

func TestCheckRerunsEachStepOnce(t *testing.T) {
	for seed := range uint64(seeds / 4) {
		f, universe := randomFarm(t, seed, false)
		commit := universe.Commit()
		want := model.Interpret(commit, image)
		f.build(commit)
		result := f.build(commit, func(r *evaluator.Request) { r.Check = true })
		checkOutputs(t, f, &result, want)
		for id := range want.Steps {
			if f.runs[id] != 2 {
				t.Fatalf("seed %d: a step ran %d times in a build and its check", seed, f.runs[id])
			}
		}
	}
}

func TestLostBytesAreRebuilt(t *testing.T) {
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, universe := randomFarm(t, seed, false)
			f.build(universe.Commit())
			commit := universe.Commit()
			want := model.Interpret(commit, image)
			f.build(commit)

			// Either all that steps made is lost, or some of it. The client still has the sources.
			made := map[content.Digest]bool{}
			for _, tree := range want.Steps {
				for _, blob := range tree.Closure() {
					made[blob.Digest] = true
				}
			}
			for _, output := range want.Outputs {
				for _, blob := range output.Closure() {
					made[blob.Digest] = true
				}
			}
			for _, digest := range slices.SortedFunc(maps.Keys(made), content.Digest.Compare) {
				if seed%2 == 0 || f.random.IntN(4) == 0 {
					f.store.Delete(digest)
				}
			}
			result := f.build(commit)
			checkOutputs(t, f, &result, want)
		})
	}
}
