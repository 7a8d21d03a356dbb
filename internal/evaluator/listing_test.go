package evaluator_test

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

// view returns a new one of a build that has ended.
func (b *build) view() *query.View {
	b.yield = func(struct{}) bool { return true }
	return query.NewView(b.request, b.ending, b.farm.memo, b)
}

func TestAListingIsWholeOrAnError(t *testing.T) {
	const compiles, headers = 400, 3000
	files, steps := map[string]*model.Value{}, map[string]*model.Step{}
	for i := range headers {
		files[fmt.Sprint(i, ".h")] = model.File("")
	}
	include, all := model.Input{Path: ".", Reference: model.Reference{Local: model.Directory(files)}}, &model.Step{}
	for i := range compiles {
		merge, compile := fmt.Sprint("headers", i), fmt.Sprint("compile", i)
		steps[merge] = &model.Step{Inputs: []model.Input{include, source(merge)}}
		steps[compile] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "own.h", Reference: from(merge, "/source")}}}
		all.Inputs = append(all.Inputs, model.Input{Path: compile, Reference: from(compile)})
	}
	steps["all"] = all
	f := newFarm(t, 1, hasher)
	f.room, f.memo = 100<<20, evaluator.NewMemo(50<<20)
	b := f.submit(seal(steps, from("all")))
	f.finish()

	for _, when := range []string{"after the build", "after a failover"} {
		b.occupied = 0
		if lines, err := b.view().List(t.Context()); err != nil || len(lines) != compiles || b.occupied > f.room {
			t.Errorf("%s: %d lines in %d bytes, %v", when, len(lines), b.occupied, err)
		}
		f.forget()
	}
	f.room = 100 << 10
	if lines, err := b.view().List(t.Context()); !errors.Is(err, query.ErrIncomplete) {
		t.Errorf("with too little memory: %d lines, %v", len(lines), err)
	}
	clear(f.trace)
	f.room = 0
	f.forget()
	if lines, err := b.view().List(t.Context()); !errors.Is(err, query.ErrIncomplete) {
		t.Errorf("without the entries: %d lines, %v", len(lines), err)
	}
}

func TestAFailedBuildIsNotListedAroundWhatItPassed(t *testing.T) {
	inner := seal(map[string]*model.Step{"inner": {Program: hasher}}, from("inner"))
	f := newFarm(t, 1, hasher, failing)
	b := f.submit(seal(map[string]*model.Step{
		"last": {Program: failing, Inputs: []model.Input{{Path: "in", Reference: model.Reference{Local: inner, Selections: []string{"^out"}}}}},
	}, from("last")))
	f.finish()
	b.ending = query.EndingOf(&wire.Build{Result: b.result.Wire(), FinishedIndex: b.ending.Index})
	f.store.Delete(inner.Digest)
	f.forget()
	if lines, err := b.view().List(t.Context()); err == nil {
		t.Fatalf("got %d of 2 lines, and no error", len(lines))
	}
}

func TestAReusedIDHasItsOwnView(t *testing.T) {
	f := newFarm(t, 1, hasher)
	views := query.NewCache(1<<30, f.memo)
	for _, name := range []string{"old", "new"} {
		b := f.submit(seal(map[string]*model.Step{name: {Program: hasher}}, from(name)))
		f.finish()
		b.yield = func(struct{}) bool { return true }
		record := b.record()
		err := views.Ask(t.Context(), record, b, func(view *query.View) error {
			lines, err := view.Steps(t.Context())
			if len(lines) != 1 || lines[0].Name != name {
				t.Errorf("got %+v, want the step %s", lines, name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestThePathOfALongChainNeedsNoStack(t *testing.T) {
	const length = 50_000
	steps := map[string]*model.Step{"0": {Program: hasher}}
	for i := 1; i < length; i++ {
		steps[fmt.Sprint(i)] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from(fmt.Sprint(i - 1))}}}
	}
	f := newFarm(t, 1, hasher)
	b := f.submit(seal(steps, from(fmt.Sprint(length-1))))
	f.finish()
	ended, last := map[step.ID]int64{}, &step.Entry{}
	for id, entry := range f.trace {
		if ended[id] = int64(entry.Index); entry.Index > last.Index {
			last = entry
		}
	}
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	if path, err := b.view().PathTo(t.Context(), last.ID, ended); err != nil || len(path) != length {
		t.Fatalf("got %d steps, %v", len(path), err)
	}
}

func TestCheckRunsEachStepThatMatchesOneEntry(t *testing.T) {
	s := newSolo(t)
	tree := func(unrelated string) model.Input {
		return model.Input{Path: ".", Reference: model.Reference{Local: model.Directory(map[string]*model.Value{"index": model.File("a"), "unrelated": model.File(unrelated)})}}
	}
	commit := seal(map[string]*model.Step{
		"one": {Program: s.program, Inputs: []model.Input{tree("1")}},
		"two": {Program: s.program, Inputs: []model.Input{tree("2"), {Path: "earlier", Reference: from("one")}}},
	}, from("two"))
	for round := 1; round <= 2; round++ { // the entry is new in the first
		if result := s.build(commit, check); result.Failure != nil || len(s.runs) != 2 || len(s.trace) != 1 {
			t.Fatalf("got %v after runs of %d steps, and %d entries", result.Failure, len(s.runs), len(s.trace))
		}
		for _, runs := range s.runs {
			if runs != round {
				t.Fatalf("a step has run %d times in %d checks", runs, round)
			}
		}
	}
}

// record returns the ledger's of a build that has ended. All have one id.
func (b *build) record() *wire.Build {
	return &wire.Build{
		Id: "nightly", Request: &wire.BuildRequest{Recipe: wire.FromRef(b.request.Recipe)}, AcceptedIndex: b.request.AcceptedIndex,
		Images: []*wire.PlatformImage{{Platform: step.DefaultPlatform, Image: image[:]}}, Result: b.result.Wire(), FinishedIndex: b.ending.Index,
	}
}

// A cold build gets on with the small recipe while the generator runs. A query comes to both at once.
func TestABuildThatEndedAtALimitIsListedWholeOrNotAtAll(t *testing.T) {
	large := seal(map[string]*model.Step{"used": {Program: hasher}, strings.Repeat("x", 1<<20): {}}, from("used"))
	generator := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": large} }}
	small := model.Reference{Local: seal(map[string]*model.Step{"small": {Program: hasher}}, from("small")), Selections: []string{"^out"}}
	commit := (&model.Recipe{
		Steps:   map[string]*model.Step{"generator": {Program: generator}},
		Outputs: map[string]model.Reference{"a": from("generator", "^out"), "b": small},
	}).Seal(pageSteps)
	for seed := range uint64(8) {
		f := newFarm(t, seed, hasher, generator)
		f.room = 1 << 19
		b := f.submit(commit)
		f.finish()
		b.ending = query.EndingOf(&wire.Build{Result: b.result.Wire(), FinishedIndex: b.ending.Index})
		for range 2 {
			if lines, err := b.view().List(t.Context()); len(lines) < b.ending.Done && !errors.Is(err, query.ErrIncomplete) {
				t.Errorf("seed %d: got %d of %d lines, and %v", seed, len(lines), b.ending.Done, err)
			}
			f.forget()
		}
	}
}

func TestAListingIsInOrderOfNamesWhicheverRecipeWasOpenedFirst(t *testing.T) {
	generators, leaf := branching(3, 2), &model.Program{Number: 9, Run: hasher.Run}
	generators[2] = &model.Program{Number: 2, Run: func(tree content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": seal(map[string]*model.Step{"a": {Program: leaf, Inputs: []model.Input{source(tree.Hex())}}}, from("a"))}
	}}
	f := newFarm(t, 1, append(generators, leaf)...)
	b := f.submit(generators[0].Run(content.Digest{})["out"])
	f.finish()
	var keys []string
	for _, line := range b.steps() {
		keys = append(keys, line.Name+"\x00"+line.ID.Hex())
	}
	if len(keys) != 3+9+9 || !slices.IsSorted(keys) {
		t.Errorf("the steps are %q", keys)
	}
}
