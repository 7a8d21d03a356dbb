package evaluator_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/test/model"
)

func gather(steps map[string]*model.Step, name string) {
	if steps["all"] == nil {
		steps["all"] = &model.Step{Program: hasher}
	}
	steps["all"].Inputs = append(steps["all"].Inputs, model.Input{Path: name, Reference: from(name)})
}

// flat has steps that each add a file to a directory that has one for each of them.
func flat(count int, edit string) *model.Value {
	files, steps := map[string]*model.Value{}, map[string]*model.Step{}
	for i := range count {
		files[fmt.Sprint(i, ".h")] = model.File(fmt.Sprint(i))
		name, own := fmt.Sprint("obj/", i), source(fmt.Sprint(i, edit[:len(edit)*(i/(count-1))]))
		own.Path = fmt.Sprint(i, ".c")
		steps[name] = &model.Step{Program: hasher, Inputs: []model.Input{own, {Path: ".", Reference: from("headers")}}}
		gather(steps, name)
	}
	steps["headers"] = &model.Step{Inputs: []model.Input{{Path: ".", Reference: model.Reference{Local: model.Directory(files)}}}}
	return seal(steps, from("all"))
}

// chained has merges that each add a header to the one before, and a compile beside every so many.
func chained(count, every int, edit string) *model.Value {
	steps := map[string]*model.Step{}
	for i := range count {
		name, header := fmt.Sprint("headers/", i), source(fmt.Sprint(i))
		header.Path = fmt.Sprint(i, ".h")
		if steps[name] = (&model.Step{Inputs: []model.Input{header}}); i > 0 {
			steps[name].Inputs = append(steps[name].Inputs, model.Input{Path: ".", Reference: from(fmt.Sprint("headers/", i-1))})
		}
		if compile := fmt.Sprint("obj/", i); (i+1)%every == 0 {
			steps[compile] = &model.Step{Program: hasher, Inputs: []model.Input{source(edit[:len(edit)*(i/(count-1))]), {Path: "include", Reference: from(name)}}}
			gather(steps, compile)
		}
	}
	return seal(steps, from("all"))
}

// listing has compiles that each name their headers one by one.
func listing(compiles, headers int, edit string) *model.Value {
	random, steps := rand.New(rand.NewPCG(1, 0)), map[string]*model.Step{}
	all := make([]model.Input, 20*headers)
	for i := range all {
		all[i] = source(fmt.Sprint("header ", i))
		all[i].Path = fmt.Sprintf("include/%d/%d.h", i/50, i)
	}
	for i := range compiles {
		name := fmt.Sprint("obj/", i)
		steps[name] = &model.Step{Program: hasher, Inputs: []model.Input{source(fmt.Sprint(i, edit[:len(edit)*(i/(compiles-1))]))}}
		for _, h := range random.Perm(len(all))[:headers] {
			steps[name].Inputs = append(steps[name].Inputs, all[h])
		}
		gather(steps, name)
	}
	return seal(steps, from("all"))
}

func TestHeavyShapesMatchTheInterpreter(t *testing.T) {
	for name, shape := range map[string]func(edit string) *model.Value{
		"flat":          func(edit string) *model.Value { return flat(300, edit) },
		"chained":       func(edit string) *model.Value { return chained(300, 1, edit) },
		"chained, once": func(edit string) *model.Value { return chained(300, 300, edit) },
		"listing":       func(edit string) *model.Value { return listing(40, 130, edit) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1, hasher)
			for i, edit := range []string{"", "edited", "again"} {
				if i == 2 { // so the merges are to be stored again
					f.memo.DoubtCache()
				}
				commit := shape(edit)
				result := f.build(commit, inPeriod(content.Period(i/2)))
				if checkOutputs(t, f, &result, model.Interpret(commit, image)); i > 0 && result.Progress.Ran != 2 {
					t.Errorf("after an edit: %+v", result.Progress)
				}
			}
		})
	}
}

func TestAChainOfMergesIsMergedOnce(t *testing.T) {
	const length = 20_000 // whose directories would be past the limit on a build's content
	f := newFarm(t, 1, hasher)
	if result := f.build(chained(length, length, "")); result.Failure != nil || result.Progress.Ran != 2 {
		t.Fatalf("got %+v", result)
	}
}

// Random merges over a large directory, some of which other steps need too, and some of which conflict.
func TestDeferredMergesMatchTheInterpreter(t *testing.T) {
	files := map[string]*model.Value{}
	for i := range 250 {
		files[fmt.Sprint(i)] = model.File("")
	}
	large := model.Input{Path: ".", Reference: model.Reference{Local: model.Directory(files)}}
	for seed := range uint64(seeds) {
		f := newFarm(t, seed, hasher)
		steps, last := map[string]*model.Step{"m0": {Inputs: []model.Input{large}}, "run": {Program: hasher}}, "m0"
		for i := 1; i < 8; i++ {
			own := source(fmt.Sprint(i))
			if own.Path = fmt.Sprint("own", f.random.IntN(40)); f.random.IntN(4) == 0 {
				own.Reference = from("run")
			} else if f.random.IntN(12) == 0 {
				own.Path, own.Reference = "a", from(last, "/7")
			}
			s := &model.Step{Inputs: []model.Input{own}}
			for _, before := range []string{last, fmt.Sprint("m", f.random.IntN(i))} {
				path := []string{".", ".", ".", "sub", "sub/sub", content.LayerPath}[f.random.IntN(5+int(seed%2))]
				s.Inputs = append(s.Inputs, model.Input{Path: path, Reference: from(before)})
			}
			slices.SortStableFunc(s.Inputs, func(a, b model.Input) int { return min(len(b.Path), 1) - min(len(a.Path), 1) })
			if f.random.IntN(12) == 0 {
				steps["use "+last] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from(last, [][]string{nil, {"/7"}}[i%2]...)}}}
				gather(steps, "use "+last)
			}
			last = fmt.Sprint("m", i)
			steps[last] = s
		}
		gather(steps, last)
		commit := seal(steps, from("all"))
		want := model.Interpret(commit, image)
		for range 2 {
			switch result := f.build(commit); {
			case len(want.Failures) == 0:
				checkOutputs(t, f, &result, want)
			case result.Failure == nil || !want.Failures[result.Failure.Name]:
				t.Fatalf("seed %d: got %v, want one of %v", seed, result.Failure, want.Failures)
			}
		}
	}
}

func TestAConflictInAChainOfMergesNamesItsLink(t *testing.T) {
	steps := chained(400, 400, "").Recipe.Steps
	steps["headers/300"].Inputs[0].Path = "7.h"
	if failure := newFarm(t, 1, hasher).build(seal(steps, from("all"))).Failure; failure == nil || failure.Step != "headers/300" {
		t.Fatalf("got %+v", failure)
	}
}

// Only the evaluator's own time counts: with nothing in memory, and then for an edit of one source.
func BenchmarkHeavyShapes(b *testing.B) {
	for name, shape := range map[string]func(edit string) *model.Value{
		"flat 4000":          func(edit string) *model.Value { return flat(4000, edit) },
		"flat 16000":         func(edit string) *model.Value { return flat(16000, edit) },
		"chained 3000":       func(edit string) *model.Value { return chained(3000, 1, edit) },
		"chained 3000, once": func(edit string) *model.Value { return chained(3000, 3000, edit) },
		"listing 10000":      func(edit string) *model.Value { return listing(10_000, 210, edit) },
	} {
		b.Run(name, func(b *testing.B) {
			f := newFarm(b, 1, hasher)
			for _, stage := range []string{"cold", "edit"} {
				build := f.submit(shape(stage))
				began := time.Now()
				build.rest()
				b.ReportMetric(float64(time.Since(began).Milliseconds()), stage+"-ms")
				f.running = nil
			}
		})
	}
}

func BenchmarkAllHitsOf210Headers(b *testing.B) {
	f := newFarm(b, 1, hasher)
	f.losesNothing = true
	f.benchmarkHits(b, listing(10_000, 210, ""))
}
