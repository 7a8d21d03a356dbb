package evaluator_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

func TestKeepingGoingReachesItsLimitWhateverStepsObserved(t *testing.T) {
	observed := make([]byte, step.MaxObservedBytes)
	for _, count := range []int{graph.MaxFailures - 1, graph.MaxFailures + 1} {
		steps := map[string]*model.Step{}
		for i := range count {
			steps[fmt.Sprint(i)] = &model.Step{Program: failing, Inputs: []model.Input{source(fmt.Sprint(i))}}
		}
		mergeAll(steps, "all")
		f := newFarm(t, 1, failing)
		f.dispatch = func(b *build, wants []step.Want) {
			for _, want := range wants {
				failure := &step.Failure{Name: step.StepFailed, ID: want.ID, Observed: observed}
				b.news.Answers = append(b.news.Answers, &step.Answer{ID: want.ID, Failure: failure})
			}
		}
		result := f.build(seal(steps, from("all")), keepGoing).Wire()
		failures := wire.ToFailures(result)
		if len(failures) != min(count, graph.MaxFailures) || failures[0].Observed == nil || proto.Size(result) > 17<<20 {
			t.Fatalf("%d of %d failures are listed, in %d bytes", len(failures), count, proto.Size(result))
		}
		last := failures[len(failures)-1].Message
		if strings.Contains(last, "limit of 1000 failures") != (count > graph.MaxFailures) {
			t.Errorf("with %d failures, the last says %q", count, last)
		}
	}
}

func TestKeptViewsAreWeighedWithTheirFailures(t *testing.T) {
	const limit, builds = 8 << 20, 64
	f := newFarm(t, 1)
	cache, before := query.NewCache(limit, f.memo), liveBytes()
	for i := range builds {
		failure := &step.Failure{Name: step.StepFailed, Observed: make([]byte, step.MaxObservedBytes)}
		record := &wire.Build{Id: fmt.Sprint(i), Result: evaluator.Result{Failure: failure}.Wire()}
		err := cache.Ask(t.Context(), record, &build{Store: &f.store, farm: f}, func(*query.View) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
	}
	if grown := liveBytes() - before; grown > 2*limit {
		t.Errorf("a cache of %d MiB keeps %d MiB", limit>>20, grown>>20)
	}
	runtime.KeepAlive(cache)
}

func TestADeepMergeNamesItsOwnLimit(t *testing.T) {
	merge := new(model.Step)
	for _, name := range []string{"left", "right"} {
		tree := model.Directory(map[string]*model.Value{name: model.File("")})
		for range content.MaxMergeDepth + 1 {
			tree = model.Directory(map[string]*model.Value{"d": tree})
		}
		merge.Inputs = append(merge.Inputs, model.Input{Path: ".", Reference: model.Reference{Local: tree}})
	}
	f := newFarm(t, 1)
	f.room = 256 << 20
	failure := f.build(seal(map[string]*model.Step{"merge": merge}, from("merge"))).Failure
	if failure == nil || failure.Name != step.LimitExceeded || !strings.Contains(failure.Message, "2048 levels") {
		t.Fatalf("got %v", failure)
	}
}

func TestTheMemoIsWeighedWithItsStepsOutputs(t *testing.T) {
	const limit, commits = 8 << 20, 80
	memo, outputs := evaluator.NewMemo(limit), map[string]*model.Value{"out": model.File("")}
	for i := range 5000 {
		outputs[fmt.Sprint(i)] = outputs["out"]
	}
	generator := &model.Program{Run: func(content.Digest) map[string]*model.Value { return outputs }}
	before := liveBytes()
	for i := range commits {
		t.Run("", func(t *testing.T) { // so that its farm is let go
			f := newFarm(t, 1, generator)
			f.memo = memo
			steps := map[string]*model.Step{"code": {Program: generator, Inputs: []model.Input{source(fmt.Sprint(i))}}}
			if failure := f.build(seal(steps, from("code"))).Failure; failure != nil {
				t.Fatal(failure)
			}
		})
	}
	if grown := liveBytes() - before; grown > limit {
		t.Errorf("a memo of %d MiB keeps %d MiB", limit>>20, grown>>20)
	}
	runtime.KeepAlive(memo)
}

func TestALargeListingIsWithinTheLimitsAsAHitToo(t *testing.T) {
	listing := directoryOf(20_000, "").Local
	maker := &model.Program{Number: 1000, Run: func(content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": listing}
	}}
	f, commit := newFarm(t, 1, maker, hasher), seal(map[string]*model.Step{
		"make": {Program: maker},
		"use":  {Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from("make")}}},
	}, from("use"))
	f.room = 2 * listing.Size
	if failure := f.build(commit, inPeriod(0)).Failure; failure != nil {
		t.Fatalf("cold: %v", failure)
	}
	if failure := f.build(commit, inPeriod(4)).Failure; failure != nil {
		t.Fatalf("as a hit: %s: %s", failure.Name, failure.Message)
	}
}
