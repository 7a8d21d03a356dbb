package evaluator_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

const pageSteps = 64

var hasher = &model.Program{Run: func(tree content.Digest) map[string]*model.Value {
	return map[string]*model.Value{"out": model.File(tree.Hex())}
}}

func from(name string, selections ...string) model.Reference {
	return model.Reference{Step: name, Output: "out", Selections: selections}
}

func source(text string) model.Input {
	return model.Input{Path: "source", Reference: model.Reference{Local: model.File(text)}}
}

func seal(steps map[string]*model.Step, output model.Reference) *model.Value {
	return (&model.Recipe{Steps: steps, Outputs: map[string]model.Reference{"out": output}}).Seal(pageSteps)
}

func wantFailure(t *testing.T, result evaluator.Result, name step.FailureName, text string) {
	t.Helper()
	if result.Failure == nil || result.Failure.Name != name || !strings.Contains(result.Failure.Message, text) {
		t.Fatalf("got %v, want %s with %q", result.Failure, name, text)
	}
}

func TestChainOf100000Steps(t *testing.T) {
	const length = 100_000
	steps := map[string]*model.Step{"0": {Program: hasher}}
	for i := 1; i < length; i++ {
		steps[fmt.Sprint(i)] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from(fmt.Sprint(i - 1))}}}
	}
	f, chain := newFarm(t, 1, hasher), seal(steps, from(fmt.Sprint(length-1)))
	if got := f.build(chain).Progress; got != (evaluator.Progress{Total: length, Ran: length}) {
		t.Fatalf("cold: %+v", got)
	}
	if got := f.build(chain).Progress; got != (evaluator.Progress{Total: length, Cached: length}) {
		t.Fatalf("again: %+v", got)
	}
}

// wide has a step with that many waiters, and a step with that many inputs.
func wide(width int, edit string) *model.Value {
	steps := map[string]*model.Step{"header": {Program: hasher}, "link": {Program: hasher}}
	for i := range width {
		name, text := fmt.Sprint("obj/", i), fmt.Sprint(i)
		if i == width/2 {
			text += edit
		}
		steps[name] = &model.Step{Program: hasher, Inputs: []model.Input{source(text), {Path: "header", Reference: from("header")}}}
		steps["link"].Inputs = append(steps["link"].Inputs, model.Input{Path: name, Reference: from(name)})
	}
	return seal(steps, from("link"))
}

func TestManyWaitersAndManyInputs(t *testing.T) {
	const width = 40_000
	f := newFarm(t, 1, hasher)
	if got := f.build(wide(width, "")).Progress; got.Ran != width+2 {
		t.Fatalf("cold: %+v", got)
	}
	if got := f.build(wide(width, "edited")).Progress; got.Ran != 2 || got.Cached != width {
		t.Fatalf("after an edit: %+v", got)
	}
}

func BenchmarkAllHits(b *testing.B) { benchmarkHits(b, wide(40_000, "")) }

func benchmarkHits(b *testing.B, commit *model.Value) {
	newFarm(b, 1, hasher).benchmarkHits(b, commit)
}

func (f *farm) benchmarkHits(b *testing.B, commit *model.Value) {
	first := f.submit(commit)
	f.finish()
	b.ReportAllocs()
	for b.Loop() {
		if result, err := evaluator.NewBuild(first.request, f.memo, idle{first}).Run(b.Context()); err != nil || result.Failure != nil {
			b.Fatal(err, result.Failure)
		}
	}
}

// The outputs of all steps are gathered in one directory, and each commit changes one of them.
func BenchmarkOneEdit(b *testing.B) {
	f := newFarm(b, 1, hasher)
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		commit := wide(40_000, fmt.Sprint(i))
		commit.Recipe.Steps["link"].Program = nil
		commit = commit.Recipe.Seal(pageSteps)
		f.submit(commit)
		if i > 0 {
			b.StartTimer()
		}
		f.finish()
		b.StartTimer()
	}
}

// idle is a build that never gives way to others.
type idle struct{ *build }

func (idle) Compute(_ context.Context, work func()) error { work(); return nil }

func TestGeneratorThatEmitsItself(t *testing.T) {
	var itself *model.Value
	generator := &model.Program{Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": itself} }}
	itself = seal(map[string]*model.Step{"gen": {Program: generator}}, from("gen", "^out"))
	wantFailure(t, newFarm(t, 1, generator).build(itself), step.Cycle, `output "out" needs output "out"`)
}

func TestGeneratorsThatNeverStop(t *testing.T) {
	generator := &model.Program{}
	generator.Run = func(tree content.Digest) map[string]*model.Value {
		next := map[string]*model.Step{"gen": {Program: generator, Inputs: []model.Input{source(tree.Hex())}}}
		return map[string]*model.Value{"out": seal(next, from("gen", "^out"))}
	}
	f := newFarm(t, 1, generator)
	wantFailure(t, f.build(generator.Run(content.Digest{})["out"]), step.LimitExceeded, "nest")
	if len(f.runs) != graph.MaxNesting+1 {
		t.Fatalf("%d generators ran", len(f.runs))
	}
}

func TestFailureNamesTheChain(t *testing.T) {
	broken := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return nil }}
	failure := newFarm(t, 1, hasher, broken).build(seal(map[string]*model.Step{
		"app": {Program: hasher, Inputs: []model.Input{{Path: "a", Reference: from("lib")}}},
		"lib": {Inputs: []model.Input{{Path: "a", Reference: from("obj")}}},
		"obj": {Program: broken},
	}, from("app"))).Failure
	if failure.Step != "obj" || !slices.Equal(failure.Chain, []string{"app", "lib", "obj"}) {
		t.Fatalf("got %+v", failure)
	}
}

func TestLostSourceFailsByName(t *testing.T) {
	f := newFarm(t, 1, hasher)
	b := f.submit(seal(map[string]*model.Step{"obj": {Program: hasher, Inputs: []model.Input{source("gone")}}}, from("obj")))
	f.store.Delete(model.File("gone").Digest)
	f.finish()
	wantFailure(t, *b.result, step.CacheUnavailable, model.File("gone").Digest.String())
}

func TestPlatformGetsItsImageLate(t *testing.T) {
	f := newFarm(t, 1, hasher)
	commit := seal(map[string]*model.Step{"obj": {Program: hasher}}, from("obj"))
	b := f.submit(commit, func(r *evaluator.Request) { r.Images = nil })
	for !b.waiting {
		b.resume()
	}
	f.running = nil // no builder has the zero image
	b.news.Images = map[string]content.Digest{step.DefaultPlatform: image}
	f.finish()
	checkOutputs(t, f, b.result, model.Interpret(commit, image))
}
