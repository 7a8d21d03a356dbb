package evaluator_test

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

func TestAPreviewedRecipeIsFetchedAheadAndDecidesNothing(t *testing.T) {
	generated, other := layered(1000, "", 0, 0), layered(1000, "other", 0, 0)
	generator := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": generated}
	}}
	commit := seal(map[string]*model.Step{"configure": {Program: generator}}, from("configure", "^out"))
	want := model.Interpret(commit, image)
	for name, shown := range map[string]*model.Value{
		"right": generated, "another": other, "no recipe": model.File("no recipe"), "missing": model.File("missing"),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 1, hasher, generator)
			if name != "missing" {
				f.put(shown)
			}
			b := f.submit(commit).rest()
			b.news.Previews = []step.Preview{{ID: f.running[0].ID, Recipe: shown.Ref}}
			b.resume()
			if b.rest(); f.wants != 1 {
				t.Fatalf("%d steps are wanted before the generator has a result", f.wants)
			}
			fetched := f.fetched
			if f.finish(); (f.fetched == fetched) != (name == "right") {
				t.Errorf("it fetched %d blobs after the result", f.fetched-fetched)
			}
			if b.result.Failure != nil || !slices.Equal(b.result.Outputs, model.Entries(want.Outputs)) {
				t.Errorf("got %+v", b.result)
			}
		})
	}
}
