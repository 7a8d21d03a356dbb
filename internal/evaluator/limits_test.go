package evaluator_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// endings builds a commit cold, again, and once more on a scheduler that remembers nothing.
func (f *farm) endings(commit *model.Value) (failures []*step.Failure) {
	failures = append(failures, f.build(commit).Failure, f.build(commit).Failure)
	f.forget()
	return append(failures, f.build(commit).Failure)
}

func directoryOf(files int, prefix string) model.Input {
	entries, empty := map[string]*model.Value{}, model.File("")
	for i := range files {
		entries[fmt.Sprint(prefix, i)] = empty
	}
	return model.Input{Path: ".", Reference: model.Reference{Local: model.Directory(entries)}}
}

// A cold build opens these recipes one at a time, and rests in between. A build of hits opens all at once.
func TestTheLimitOfMemoryGoesByTheRecipes(t *testing.T) {
	const stages, stageBytes = 12, 1 << 20
	programs, steps := []*model.Program{hasher}, map[string]*model.Step{}
	for i := range stages {
		made := seal(map[string]*model.Step{"used": {Program: hasher, Inputs: []model.Input{source(fmt.Sprint(i))}}, strings.Repeat("x", stageBytes): {}}, from("used"))
		programs = append(programs, &model.Program{Number: 1 + i, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": made} }})
		if steps[fmt.Sprint(i)] = (&model.Step{Program: programs[1+i]}); i > 0 {
			steps[fmt.Sprint(i)].Inputs = []model.Input{{Path: "before", Reference: from(fmt.Sprint(i-1), "^out")}}
		}
	}
	for room, fits := range map[int64]bool{(stages + 1) * stageBytes: true, (stages - 1) * stageBytes: false} {
		f := newFarm(t, 1, programs...)
		f.room = room
		for i, failure := range f.endings(seal(steps, from(fmt.Sprint(stages-1), "^out"))) {
			if (failure == nil) != fits || !fits && failure.Name != step.LimitExceeded {
				t.Errorf("in %d MiB, build %d: %v", room>>20, i, failure)
			}
		}
	}
}

func TestHitsThatOpenManyDirectoriesDoSoInParts(t *testing.T) {
	steps := map[string]*model.Step{}
	for i := range 100 {
		tree := directoryOf(1000, fmt.Sprint(i, "-"))
		tree.Selections = []string{fmt.Sprint("/", i, "-0")}
		steps[fmt.Sprint(i)] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: fmt.Sprint(i), Reference: tree.Reference}}}
	}
	mergeAll(steps, "all")
	f := newFarm(t, 1, hasher)
	f.room, f.memo = 4<<20, evaluator.NewMemo(0)
	for range 2 {
		b := f.submit(seal(steps, from("all")))
		if f.finish(); b.result.Failure != nil || b.occupied > f.room {
			t.Fatalf("got %v in %d bytes", b.result.Failure, b.occupied)
		}
	}
}

// addChain adds merges that each add a file to a tree, and returns the last.
func addChain(steps map[string]*model.Step, tree model.Input, links int) model.Reference {
	steps["link0"] = &model.Step{Inputs: []model.Input{tree}}
	for i := 1; i < links; i++ {
		added := source("")
		added.Path = fmt.Sprint("added", i)
		steps[fmt.Sprint("link", i)] = &model.Step{Inputs: []model.Input{{Path: ".", Reference: from(fmt.Sprint("link", i-1))}, added}}
	}
	return from(fmt.Sprint("link", links-1))
}

// Only a build of hits comes to the compile before it has walked the chain.
func TestAChainOfMergesIsDeferredWhateverElseIsNot(t *testing.T) {
	const links = 4000 // whose directories would be past the limit on a build's content
	include := directoryOf(10_000, "")
	steps := map[string]*model.Step{
		"config":  {Program: hasher},
		"headers": {Inputs: []model.Input{include, {Path: "config.h", Reference: from("config")}}},
		"compile": {Program: hasher, Inputs: []model.Input{{Path: "include", Reference: from("headers")}}},
		"package": {Inputs: []model.Input{{Path: "a", Reference: from("headers")}, {Path: "b", Reference: from("compile")}}},
	}
	commit := (&model.Recipe{Steps: steps, Outputs: map[string]model.Reference{"package": from("package"), "sdk": addChain(steps, include, links)}}).Seal(pageSteps)
	if failures := newFarm(t, 1, hasher).endings(commit); slices.ContainsFunc(failures, func(f *step.Failure) bool { return f != nil }) {
		t.Fatalf("got %v", failures)
	}
}

// turns notes the most steps that one turn has come to want.
type turns struct {
	*build
	most int
}

func (t *turns) Compute(_ context.Context, work func()) error { work(); return nil }
func (t *turns) Want(wants []step.Want)                       { t.most = max(t.most, len(wants)) }

func (t *turns) Await(context.Context, evaluator.Progress, bool) (evaluator.News, error) {
	return evaluator.News{}, context.Canceled
}

func TestATurnTakesFewLargeMerges(t *testing.T) {
	const steps = 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))                                         // each worker has a turn's worth
	tree, recipe := directoryOf(10_000, strings.Repeat("n", 240)), map[string]*model.Step{} // a listing of nearly 3 MB
	for i := range steps {
		recipe[fmt.Sprint(i)] = &model.Step{Program: hasher, Inputs: []model.Input{tree, source(fmt.Sprint(i))}}
	}
	mergeAll(recipe, "all")
	f := newFarm(t, 1, hasher)
	world := &turns{build: f.submit(seal(recipe, from("all")))}
	_, _ = evaluator.NewBuild(world.request, f.memo, world).Run(t.Context()) // up to its first wait
	if world.most == 0 || world.most > 4 {
		t.Fatalf("one turn merged for %d steps", world.most)
	}
}

func through(recipe *model.Value) model.Reference {
	return model.Reference{Local: recipe, Selections: []string{"^out"}}
}

// Each recipe leads to the one before, and the build's own leads to all.
func TestNestingGoesByTheLongestRoute(t *testing.T) {
	for length, fits := range map[int]bool{graph.MaxNesting: true, graph.MaxNesting + 1: false} {
		for _, order := range []int{1, -1} {
			outputs, last := map[string]model.Reference{}, seal(map[string]*model.Step{"s": {Program: hasher}}, from("s"))
			for i := range length {
				outputs[fmt.Sprint(5000+order*i)], last = through(last), seal(nil, through(last))
			}
			failure := newFarm(t, 1, hasher).build((&model.Recipe{Outputs: outputs}).Seal(pageSteps)).Failure
			if (failure == nil) != fits || !fits && failure.Name != step.LimitExceeded {
				t.Errorf("%d recipes in order %d: %v", length, order, failure)
			}
		}
	}
}

// One output of a generated recipe leads back to another, by way of a chain. That is no cycle.
func TestRecipesThatLeadToEachOtherAreNotNestedWithoutEnd(t *testing.T) {
	var first *model.Value
	generator := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value {
		last := seal(nil, model.Reference{Local: first, Selections: []string{"^leaf"}})
		for range 2 * graph.DeepNesting {
			last = seal(nil, through(last))
		}
		return map[string]*model.Value{"out": last}
	}}
	first = (&model.Recipe{
		Steps:   map[string]*model.Step{"generator": {Program: generator}, "leaf": {Program: hasher}},
		Outputs: map[string]model.Reference{"out": from("generator", "^out"), "leaf": from("leaf")},
	}).Seal(pageSteps)
	if failure := newFarm(t, 1, hasher, generator).build(first).Failure; failure != nil {
		t.Fatal(failure)
	}
}

// A recipe is reached both from a generator and by a chain that is one level too deep.
func TestNestingDoesNotDependOnTheOrderOfTheWalk(t *testing.T) {
	shared := seal(map[string]*model.Step{"s": {Program: hasher}}, from("s"))
	deep := shared
	for range graph.MaxNesting {
		deep = seal(nil, through(deep))
	}
	generator := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": shared} }}
	steps := map[string]*model.Step{"generator": {Program: generator}}
	commit := (&model.Recipe{Steps: steps, Outputs: map[string]model.Reference{"a": from("generator", "^out"), "b": through(deep)}}).Seal(pageSteps)
	f := newFarm(t, 1, hasher, generator)
	cold := f.build(commit).Failure
	f.build(seal(steps, from("generator")))
	if cached := f.build(commit).Failure; cold == nil || cached == nil || cold.Name != step.LimitExceeded || cached.Name != step.LimitExceeded {
		t.Fatalf("the order of the routes decides: %v, and with the generator cached %v", cold, cached)
	}
}

func TestTheDirectoriesOfOneStepCountWhetherOrNotTheyAreRemembered(t *testing.T) {
	f := newFarm(t, 1, hasher)
	f.room = 1 << 20
	all := &model.Step{Program: hasher}
	for i := range 20 {
		tree := directoryOf(100, fmt.Sprint(i, strings.Repeat("n", 200)))
		all.Inputs = append(all.Inputs, tree)
		f.build(seal(map[string]*model.Step{"one": {Program: hasher, Inputs: []model.Input{tree, source("")}}}, from("one")))
	}
	if failures := f.endings(seal(map[string]*model.Step{"all": all}, from("all"))); (failures[0] == nil) != (failures[2] == nil) {
		t.Fatalf("what is remembered decides: %v", failures)
	}
}

// Each case needs far more directories than fit at once, but no merge or reference does.
func TestDirectoriesThatDoNotFitAtOnceAreTakenInParts(t *testing.T) {
	const levels, count = 12, 20
	// A tower has a listing of over 20 kB at each level.
	tower := func(name string, levels int) model.Reference {
		var below *model.Value
		for level := range levels {
			entries := map[string]*model.Value{}
			for i := range 80 {
				entries[fmt.Sprint(name, level, i, strings.Repeat("n", 220))] = model.File("")
			}
			if entries["below"] = below; below == nil {
				entries["below"] = model.File("")
			}
			below = model.Directory(entries)
		}
		return model.Reference{Local: below}
	}
	bottom := strings.Repeat("/below", levels)
	looker := &model.Program{Number: 1, Workspace: &step.Workspace{Dir: step.DefaultDir}, Work: func(run *model.Sighting) *model.Value {
		return model.At("copy", model.File(run.Look(bottom[1:], observe.Node)))
	}}
	maker := &model.Program{Number: 2, Run: func(tree content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": tower(tree.Hex()[:8], levels).Local}
	}}
	for name, newStep := range map[string]func(name string) *model.Step{
		"merges": func(name string) *model.Step {
			return &model.Step{Program: hasher, Inputs: []model.Input{
				{Path: ".", Reference: tower(name, levels)}, {Path: bottom[1:len(bottom)-len("below")] + "added", Reference: source("").Reference},
			}}
		},
		"references": func(name string) *model.Step {
			s := &model.Step{Program: hasher}
			for _, path := range []string{"a", "b", "c"} {
				reference := tower(name+path, levels)
				reference.Selections = []string{bottom}
				s.Inputs = append(s.Inputs, model.Input{Path: path, Reference: reference})
			}
			return s
		},
		"searches": func(name string) *model.Step {
			return &model.Step{Program: looker, Inputs: []model.Input{{Path: ".", Reference: tower(name, levels)}}}
		},
		"outputs": func(name string) *model.Step { return &model.Step{Program: maker, Inputs: []model.Input{source(name)}} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1, hasher, looker, maker)
			f.room = 1 << 20
			for round, memo := range []int64{1 << 30, 0} {
				steps := map[string]*model.Step{}
				for i := range count {
					steps[fmt.Sprint(i)] = newStep(fmt.Sprint(round, "-", i, "-"))
				}
				mergeAll(steps, "all")
				f.memo = evaluator.NewMemo(memo)
				b := f.submit(seal(steps, from("all")), inPeriod(content.Period(1+round)))
				if f.finish(); b.result.Failure != nil || b.occupied > 2*f.room {
					t.Fatalf("got %v in %d bytes", b.result.Failure, b.occupied)
				}
				if name == "searches" && round > 0 && b.result.Progress.Ran > 0 {
					t.Errorf("%d steps ran although an entry matched", b.result.Progress.Ran)
				}
			}
		})
	}
}

// discarding is a scheduler whose cache takes no memory.
type discarding struct{ *build }

func (discarding) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return &content.Upload{}, nil
}

func TestMergesCountWhateverWasWalkedBefore(t *testing.T) {
	const links = 800
	large := directoryOf(10_000, strings.Repeat("n", 240)) // a listing of nearly 3 MB
	steps := map[string]*model.Step{"config": {Program: hasher}}
	sdk := addChain(steps, large, links)
	// A conflict ends deferring. Only a build of hits comes to it before it has walked the chain.
	steps["headers"] = &model.Step{Inputs: []model.Input{large, source("one")}}
	steps["clash"] = &model.Step{Inputs: []model.Input{{Path: ".", Reference: from("headers")}, {Path: "source", Reference: from("config")}}}
	commit := (&model.Recipe{Steps: steps, Outputs: map[string]model.Reference{"clash": from("clash"), "sdk": sdk}}).Seal(pageSteps)
	f := newFarm(t, 1, hasher)
	f.memo = evaluator.NewMemo(64 << 20)
	keepGoing := func(r *evaluator.Request) { r.KeepGoing = true }
	cold := f.build(commit, keepGoing)
	hits := f.submit(commit, keepGoing)
	hits.yield = func(struct{}) bool { return true }
	result, err := evaluator.NewBuild(hits.request, f.memo, discarding{hits}).Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if cold.Failure.Name != result.Failure.Name {
		t.Fatalf("the order of the walk decides: %v, and with hits %v", cold.Failure, result.Failure)
	}
}

// meetsLimitBesideAConflict builds outputs cold, and then with hits. A conflict ends deferring, and only the second comes to it first.
func meetsLimitBesideAConflict(t *testing.T, large model.Input, steps map[string]*model.Step, outputs map[string]model.Reference) (met [2]bool) {
	steps["config"] = &model.Step{Program: hasher}
	steps["headers"] = &model.Step{Inputs: []model.Input{large, source("one")}}
	steps["clash"] = &model.Step{Inputs: []model.Input{{Path: ".", Reference: from("headers")}, {Path: "source", Reference: from("config")}}}
	outputs["clash"] = from("clash")
	commit := (&model.Recipe{Steps: steps, Outputs: outputs}).Seal(pageSteps)
	f := newFarm(t, 1, hasher)
	f.memo = evaluator.NewMemo(64 << 20)
	for i := range met {
		b := f.submit(commit, func(r *evaluator.Request) { r.KeepGoing = true })
		b.yield = func(struct{}) bool {
			for len(f.running) > 0 {
				f.complete(0)
			}
			return true
		}
		result, err := evaluator.NewBuild(b.request, f.memo, discarding{b}).Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		failures := slices.Concat(result.LaterFailures, []*step.Failure{result.Failure})
		met[i] = slices.ContainsFunc(failures, func(f *step.Failure) bool { return f.Name == step.LimitExceeded })
		if !met[i] && (len(failures) > 1 || result.Failure.Name != step.InputConflict) {
			t.Fatalf("got %v", failures)
		}
		f.builds, f.memo = nil, evaluator.NewMemo(64<<20)
		f.build(seal(steps, from("clash"))) // so that the conflict waits for no run, and no fetch
	}
	return met
}

// The results of the layered merges are within the limit on content, but not together with their inputs.
func TestTheInputsOfAMergeWithLayersDoNotCount(t *testing.T) {
	large, steps := directoryOf(10_000, strings.Repeat("n", 240)), map[string]*model.Step{}
	outputs := map[string]model.Reference{"absent": from("0", "/absent")} // so that it verifies nothing that was discarded
	for i := range 220 {
		name, layer := fmt.Sprint(i), directoryOf(1, "layer")
		layer.Path = content.LayerPath
		steps[name+" inner"] = &model.Step{Inputs: []model.Input{large, source(name)}}
		steps[name], outputs[name] = &model.Step{Inputs: []model.Input{{Path: ".", Reference: from(name + " inner")}, layer}}, from(name)
	}
	f := newFarm(t, 1)
	f.memo = evaluator.NewMemo(64 << 20)
	b := f.submit((&model.Recipe{Steps: steps, Outputs: outputs}).Seal(pageSteps), func(r *evaluator.Request) { r.KeepGoing = true })
	b.yield = func(struct{}) bool { return true }
	result, err := evaluator.NewBuild(b.request, f.memo, discarding{b}).Run(t.Context())
	if err != nil || result.Failure.Name != step.NoSuchPath || len(result.LaterFailures) > 0 {
		t.Fatalf("got %v and %v, with the error %v", result.Failure, result.LaterFailures, err)
	}
}

// In each of many short chains, a link has the one before as a subdirectory.
func TestNestedMergesCountWhateverWasWalkedBefore(t *testing.T) {
	large := directoryOf(10_000, strings.Repeat("n", 240))
	steps, outputs := map[string]*model.Step{}, map[string]model.Reference{}
	for chain := range 100 {
		inner := source(fmt.Sprint(chain))
		for link := range 5 {
			name := fmt.Sprint(chain, "-", link)
			steps[name], inner = &model.Step{Inputs: []model.Input{large, inner}}, model.Input{Path: "inner", Reference: from(name)}
		}
		outputs[fmt.Sprint("sdk", chain)] = inner.Reference
	}
	if met := meetsLimitBesideAConflict(t, large, steps, outputs); met[0] || met[1] {
		t.Fatalf("cold and with hits, the limit is met: %v", met)
	}
}

func TestKeepingGoingReportsAConflictInADeferredMerge(t *testing.T) {
	result := newFarm(t, 1, failing).build(seal(map[string]*model.Step{
		"broken":  {Program: failing},
		"clash":   {Inputs: []model.Input{directoryOf(1000, ""), source("one"), source("other")}},
		"package": {Inputs: []model.Input{{Path: "a", Reference: from("broken")}, {Path: "b", Reference: from("clash")}}},
	}, from("package")), func(r *evaluator.Request) { r.KeepGoing = true })
	if len(result.LaterFailures) != 1 {
		t.Fatalf("the conflict is not reported beside %v", result.Failure)
	}
}

// Link by link, the sound chain would be past the bound on merges.
func TestKeepingGoingMakesOnlyTheEndOfAChainThatNothingTook(t *testing.T) {
	for _, clashes := range []bool{false, true} {
		steps, want := map[string]*model.Step{"broken": {Program: failing}}, "[step_failed broken]"
		last := addChain(steps, directoryOf(10_000, strings.Repeat("n", 240)), 800)
		if clashes {
			steps["link1"].Inputs, want = append(steps["link1"].Inputs, source("one"), source("other")), "[step_failed broken input_conflict link1]"
		}
		steps["package"] = &model.Step{Inputs: []model.Input{{Path: "a", Reference: from("broken")}, {Path: "b", Reference: last}}}
		result := newFarm(t, 1, failing).build(seal(steps, from("package")), func(r *evaluator.Request) { r.KeepGoing = true })
		var got []string
		for _, failure := range append([]*step.Failure{result.Failure}, result.LaterFailures...) {
			got = append(got, string(failure.Name), failure.Step)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}

// Counting again must not let a build through that is past the limit however it is walked.
func TestTheEndsOfNestedMergesStillCount(t *testing.T) {
	large := directoryOf(10_000, strings.Repeat("n", 240))
	steps, outputs := map[string]*model.Step{}, map[string]model.Reference{}
	steps["inner"] = &model.Step{Inputs: []model.Input{large, source("one")}}
	for end := range 400 {
		name := fmt.Sprint(end)
		steps[name] = &model.Step{Inputs: []model.Input{large, source(name), {Path: "inner", Reference: from("inner")}}}
		outputs[name] = from(name)
	}
	if met := meetsLimitBesideAConflict(t, large, steps, outputs); !met[0] || !met[1] {
		t.Fatalf("cold and with hits, the limit is met: %v", met)
	}
}
