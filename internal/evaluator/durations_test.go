package evaluator_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/test/model"
)

func TestDurationsOutlastAnEdit(t *testing.T) {
	const width, edited, took = 4, "obj/2", time.Hour
	f := newFarm(t, 1, hasher)
	f.build(wide(width, ""))
	for _, entry := range f.trace {
		entry.Recorded = entry.Started.Add(took)
	}
	f.memo = evaluator.NewMemo(1 << 30) // as on a new leader, which learns from the trace
	f.build(wide(width, ""))

	f.submit(wide(width, "edit"))
	for len(f.running) == 0 && f.move() {
	}
	if len(f.running) != 1 || f.running[0].Name != edited {
		t.Fatalf("%d steps are wanted, want only %s", len(f.running), edited)
	}
	if got := f.running[0].Remaining.Round(time.Second); got != 2*took {
		t.Errorf("%s is %v from the end, want its own time and the link's, %v", edited, got, 2*took)
	}
}

// Only the outer reference shows that the inner recipe's output is a recipe too.
func TestAStepBeforeAGeneratorThatARecipeOffersIsFarFromTheEnd(t *testing.T) {
	inner := seal(map[string]*model.Step{
		"parse": {Program: hasher},
		"stubs": {Program: hasher, Inputs: []model.Input{{Path: "ir", Reference: from("parse")}}},
	}, from("stubs"))
	library := model.Input{Path: "lib", Reference: model.Reference{Local: inner, Selections: []string{"^out", "^lib"}}}
	f := newFarm(t, 1, hasher)
	f.submit(seal(map[string]*model.Step{"link": {Program: hasher, Inputs: []model.Input{library}}}, from("link"))).rest()
	if len(f.running) != 1 {
		t.Fatalf("%d steps are wanted", len(f.running))
	}
	if got := f.running[0].Remaining; got < 30*time.Second {
		t.Errorf("%s is only %v from the end", f.running[0].Name, got)
	}
}

// underHeader makes all compiles of a layered recipe depend on one header.
func underHeader(compiles int, text string) *model.Value {
	steps := layered(compiles, "", 0, 0).Recipe.Steps
	for _, s := range steps {
		if s.Program == nil {
			core := source(text)
			core.Path = "core.h"
			s.Inputs = append(s.Inputs, core)
		}
	}
	return seal(steps, from("link"))
}

func TestARebuildWantsItsLongestStepsFirst(t *testing.T) {
	const compiles = 5000
	f := newFarm(t, 1, hasher)
	f.losesNothing = true
	f.submit(underHeader(compiles, "before")).rest()
	first := slices.Clone(f.running)
	f.finish()
	for _, r := range first {
		f.trace[r.ID].Recorded = time.Time{}.Add(time.Duration(1+f.random.IntN(30_000)) * time.Millisecond)
	}
	f.memo = evaluator.NewMemo(1 << 30)
	f.build(underHeader(compiles, "before"))

	b := f.submit(underHeader(compiles, "after"))
	if _, walked := b.firstWants(); walked > compiles/10 {
		t.Errorf("the first wants left after a walk of %d steps", walked)
	}
	for _, r := range f.running {
		if missing := f.missingBelow(r.Inputs[slices.IndexFunc(r.Inputs, func(m content.Mount) bool { return m.Path == "include" })].Node); missing != nil {
			t.Fatalf("%s is wanted before %v is stored", r.Name, missing)
		}
	}
	b.rest()
	if len(f.running) != compiles || f.running[0].Remaining < 29*time.Second ||
		!slices.IsSortedFunc(f.running, func(a, b *run) int { return int(b.Remaining - a.Remaining) }) {
		t.Errorf("%d steps are wanted, from %v to %v", len(f.running), f.running[0].Remaining, f.running[len(f.running)-1].Remaining)
	}
}

// The time to the first want, and to the last, after an edit to a header that all compiles include.
func BenchmarkCoreHeader(b *testing.B) {
	const compiles = 40_000
	f := newFarm(b, 1, hasher)
	f.losesNothing = true
	f.build(underHeader(compiles, ""))
	for _, entry := range f.trace {
		entry.Recorded = time.Time{}.Add(time.Duration(1700*math.Exp(f.random.NormFloat64())) * time.Millisecond)
	}
	f.memo = evaluator.NewMemo(1 << 30)
	f.build(underHeader(compiles, ""))
	var first time.Duration
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		build := f.submit(underHeader(compiles, fmt.Sprint(i)))
		b.StartTimer()
		began := time.Now()
		f.running = nil
		build.firstWants()
		first += time.Since(began)
		for build.resume(); !build.waiting; {
			f.running = nil
			build.resume()
		}
	}
	b.ReportMetric(first.Seconds()*1000/float64(b.N), "first-ms")
}
