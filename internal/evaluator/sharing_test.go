package evaluator_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/test/model"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestASelectedFileDoesNotKeepItsDirectory(t *testing.T) {
	const limit, commits, files = 8 << 20, 80, 4000
	memo, children := evaluator.NewMemo(limit), map[string]*model.Value{}
	for i := range files {
		children[fmt.Sprint(i)] = model.File("")
	}
	before := liveBytes()
	for i := range commits {
		t.Run("", func(t *testing.T) { // so that its farm is let go
			children["edited"] = model.File(fmt.Sprint(i))
			header := model.Reference{Local: model.Directory(children), Selections: []string{"/0"}}
			f := newFarm(t, 1, hasher)
			f.memo = memo
			commit := seal(map[string]*model.Step{"obj": {Program: hasher, Inputs: []model.Input{{Path: "h", Reference: header}}}}, from("obj"))
			if failure := f.build(commit).Failure; failure != nil {
				t.Fatal(failure)
			}
		})
	}
	if grown := liveBytes() - before; grown > limit {
		t.Errorf("a memo of %d MiB keeps %d MiB", limit>>20, grown>>20)
	}
	runtime.KeepAlive(memo)
}

// selecting has compiles that each select every header from one directory.
func selecting(compiles, headers int, edit string) *model.Value {
	children, inputs := map[string]*model.Value{}, []model.Input{}
	for i := range headers {
		name := fmt.Sprint(i)
		children[name] = model.File(name)
		inputs = append(inputs, model.Input{Path: "include/" + name, Reference: from("headers", "/"+name)})
	}
	children["0"] = model.File(edit)
	steps := map[string]*model.Step{
		"headers": {Inputs: []model.Input{{Path: ".", Reference: model.Reference{Local: model.Directory(children)}}}},
		"link":    {Program: hasher},
	}
	for i := range compiles {
		name := fmt.Sprint("obj/", i)
		steps[name] = &model.Step{Program: hasher, Inputs: append([]model.Input{source(name)}, inputs...)}
		steps["link"].Inputs = append(steps["link"].Inputs, model.Input{Path: name, Reference: from(name)})
	}
	return seal(steps, from("link"))
}

func TestStepsThatShareASelectionAllSeeItChange(t *testing.T) {
	const compiles = 3 * pageSteps
	f := newFarm(t, 1, hasher)
	for i, build := range []struct {
		header string
		ran    int
	}{{"old", compiles + 1}, {"old", 0}, {"new", compiles + 1}, {"old", 0}} {
		result := f.build(selecting(compiles, 20, build.header))
		if want := (evaluator.Progress{Total: compiles + 1, Ran: build.ran, Cached: compiles + 1 - build.ran}); result.Failure != nil || result.Progress != want {
			t.Fatalf("build %d: %+v, want %+v", i, result, want)
		}
	}
}

func BenchmarkAllHitsOf200Selections(b *testing.B) { benchmarkHits(b, selecting(10_000, 200, "")) }
