package evaluator_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

func keepGoing(r *evaluator.Request) { r.KeepGoing = true }

var failing = &model.Program{Number: 99, Run: func(content.Digest) map[string]*model.Value { return nil }}

// mergeAll adds a step that takes all the others.
func mergeAll(steps map[string]*model.Step, name string) {
	all := &model.Step{}
	for _, other := range slices.Sorted(maps.Keys(steps)) {
		all.Inputs = append(all.Inputs, model.Input{Path: other, Reference: from(other)})
	}
	steps[name] = all
}

func failuresOf(result evaluator.Result) (found []string) {
	for _, failure := range wire.ToFailures(result.Wire()) {
		found = append(found, fmt.Sprint(failure.Step, ": ", failure.Name))
	}
	slices.Sort(found)
	return found
}

func TestKeepingGoingReportsEveryKindOfFailure(t *testing.T) {
	takes := func(references ...model.Reference) *model.Step {
		s := &model.Step{Program: hasher}
		for _, reference := range references {
			s.Inputs = append(s.Inputs, model.Input{Path: "x", Reference: reference})
		}
		return s
	}
	steps := map[string]*model.Step{
		"fails": {Program: failing}, "good": {Program: hasher},
		"conflict": takes(from("good"), source("other").Reference),
		"path":     takes(from("good", "/none"), from("good", "/neither")),
		"recipe":   takes(from("good", "^none")),
		"circular": takes(from("circular")),
	}
	mergeAll(steps, "all")
	for seed := range uint64(20) {
		got := failuresOf(newFarm(t, seed, hasher, failing).build(seal(steps, from("all")), keepGoing))
		if want := []string{"circular: cycle", "conflict: input_conflict", "fails: step_failed", "path: no_such_path", "recipe: not_a_recipe"}; !slices.Equal(got, want) {
			t.Fatalf("seed %d: got %q, want %q", seed, got, want)
		}
	}
}

func TestKeepingGoingReportsTheFailuresOfItsLastImages(t *testing.T) {
	upgraded := content.Sum([]byte("upgraded"))
	for name, c := range map[string]struct {
		images map[string]content.Digest
		want   []string
	}{
		"its own image changes": {map[string]content.Digest{step.DefaultPlatform: upgraded}, nil},
		"another's does":        {map[string]content.Digest{step.DefaultPlatform: image, "other": upgraded}, []string{"compile: step_failed"}},
	} {
		steps := map[string]*model.Step{"compile": {Program: hasher, Inputs: []model.Input{source("a")}}, "test": {Program: failing}}
		mergeAll(steps, "all")
		f := newFarm(t, 1, hasher, failing)
		b := f.submit(seal(steps, from("all")), keepGoing).rest()
		at := slices.IndexFunc(f.running, func(r *run) bool { return r.Name == "compile" })
		broken := f.running[at].ID
		f.broken = map[step.ID]bool{broken: true}
		f.complete(at)
		b.resume()
		b.rest().news.Images = c.images
		f.finish()
		if got, want := failuresOf(*b.result), slices.Concat(c.want, []string{"test: step_failed"}); !slices.Equal(got, want) || f.runs[broken] != 1 {
			t.Errorf("%s: got %q after %d runs, want %q", name, got, f.runs[broken], want)
		}
	}
}

func TestFailuresDoNotEachCopyALongName(t *testing.T) {
	const failures = 200
	steps, long := map[string]*model.Step{}, strings.Repeat("n", 1<<20)
	for i := range failures {
		steps[fmt.Sprint("test", i)] = &model.Step{Program: failing, Inputs: []model.Input{source(fmt.Sprint(i))}}
	}
	mergeAll(steps, long)
	result := newFarm(t, 1, failing).build(seal(steps, from(long)), keepGoing).Wire()
	if size := proto.Size(result); len(result.GetLaterFailures()) != failures-1 || size > failures*2*step.MaxLabelBytes {
		t.Fatalf("%d later failures take %d bytes", len(result.GetLaterFailures()), size)
	}
}

func TestAResultAlwaysFitsInAFact(t *testing.T) {
	failure := &step.Failure{Name: step.StepFailed, Observed: make([]byte, step.MaxObservedBytes)}
	result := evaluator.Result{Failure: failure, LaterFailures: slices.Repeat([]*step.Failure{failure}, 200)}.Wire()
	if proto.Size(result) > wire.MaxResultBytes || result.GetFailure() == nil {
		t.Fatalf("it takes %d bytes", proto.Size(result))
	}
}
