package evaluator_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

func TestOneOversizedViewServesACrowd(t *testing.T) {
	const limit, width = 64 << 10, 1000
	steps := map[string]*model.Step{}
	for i := range width {
		steps[fmt.Sprint(i)] = &model.Step{Program: hasher, Inputs: []model.Input{source(fmt.Sprint(i))}}
	}
	mergeAll(steps, "all")
	f := newFarm(t, 1, hasher)
	built, cache := f.submit(seal(steps, from("all"))), query.NewCache(limit, f.memo)
	f.finish()
	built.yield = func(struct{}) bool { return true }
	ask := func(id string) (lent *query.View) {
		record := &wire.Build{
			Id: id, Request: &wire.BuildRequest{Recipe: wire.FromRef(built.request.Recipe)},
			Result: built.result.Wire(), Images: built.result.Wire().GetImages(), FinishedIndex: built.ending.Index,
		}
		err := cache.Ask(t.Context(), record, built, func(view *query.View) error {
			lent = view
			return view.CatchUp(t.Context())
		})
		if err != nil {
			t.Fatal(err)
		}
		return lent
	}
	first := ask("a")
	if cache.Oversized() < width*400 { // it keeps each step's result alive, although the build made those
		t.Errorf("a view of %d steps weighs %d bytes", width, cache.Oversized())
	}
	if ask("a") != first {
		t.Error("the next question evaluated the build again")
	}
	if ask("b"); ask("a") == first {
		t.Error("two such views were kept")
	}
	last := ask("a")
	if cache.DropOversized(); ask("a") == last {
		t.Error("the view was not dropped")
	}
}

// The page of a step remembers its inputs, each of which is one of many outputs.
func TestPagesKeepNoListsOfOutputsAlive(t *testing.T) {
	const limit, commits = 8 << 20, 80
	memo, outputs := evaluator.NewMemo(limit), map[string]*model.Value{"out": model.File("")}
	for i := range 5000 {
		outputs[fmt.Sprint(i)] = outputs["out"]
	}
	maker := &model.Program{Number: 1000, Run: func(content.Digest) map[string]*model.Value { return outputs }}
	before := liveBytes()
	for i := range commits {
		t.Run("", func(t *testing.T) { // so that its farm is let go
			f := newFarm(t, 1, maker, hasher)
			f.memo = memo
			if failure := f.build(seal(map[string]*model.Step{
				"make": {Program: maker, Inputs: []model.Input{source(fmt.Sprint(i))}},
				"use":  {Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from("make")}}},
			}, from("use"))).Failure; failure != nil {
				t.Fatal(failure)
			}
		})
	}
	if grown := liveBytes() - before; grown > limit {
		t.Errorf("a memo of %d MiB keeps %d MiB", limit>>20, grown>>20)
	}
	runtime.KeepAlive(memo)
}

func TestTheBlobsOfAHitCountWhileTheyAreStamped(t *testing.T) {
	const directories, files = 20, 2000
	below := map[string]*model.Value{}
	for i := range directories {
		entries := map[string]*model.Value{}
		for j := range files {
			entries[fmt.Sprint(j)] = model.File(fmt.Sprint(i, j))
		}
		below[fmt.Sprint(i)] = model.Directory(entries)
	}
	maker := &model.Program{Number: 1000, Run: func(content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": model.Directory(below)}
	}}
	f, commit := newFarm(t, 1, maker), seal(map[string]*model.Step{"make": {Program: maker}}, from("make"))
	f.room = 1 << 20 // so that it holds few listings at once
	f.build(commit, inPeriod(0))
	hit := f.submit(commit, inPeriod(4))
	if f.finish(); hit.result.Failure != nil || hit.occupied < 100*directories*files {
		t.Errorf("it was charged %d bytes: %v", hit.occupied, hit.result.Failure)
	}
}
