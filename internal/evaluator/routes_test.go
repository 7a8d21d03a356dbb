package evaluator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// fullNames builds a commit, and returns those of the steps that it wanted, and those that a query lists.
func (f *farm) fullNames(commit *model.Value, adjust func(*evaluator.Request)) (wanted, listed string) {
	b, seen := f.submit(commit, adjust), map[string]bool{}
	var wants, lines []string
	for f.move() {
		for _, r := range f.running {
			if name := step.FullName(r.Route, r.Name); !seen[name] {
				wants, seen[name] = append(wants, name), true
			}
		}
	}
	for _, line := range b.steps() {
		lines = append(lines, step.FullName(line.Route(), line.Name))
	}
	return strings.Join(slices.Sorted(slices.Values(wants)), " "), strings.Join(slices.Sorted(slices.Values(lines)), " ")
}

func TestRoutesDependNeitherOnTheTargetNorOnEdits(t *testing.T) {
	for seed, c := range []struct{ target, want string }{
		{"app", "app^test app^test/vendored^test lib^test"},
		{"lib", "lib^test"},
		{"all", "all/tool^test app^test app^test/vendored^test gen gen^out^test lib^test"},
	} {
		test := &model.Program{Run: func(tree content.Digest) map[string]*model.Value {
			return map[string]*model.Value{"out": model.File(tree.Hex())}
		}}
		pack := func(name string, inputs ...model.Input) *model.Value {
			inputs = append(inputs, source(fmt.Sprint(name, seed)))
			slices.SortFunc(inputs, func(a, b model.Input) int { return strings.Compare(a.Path, b.Path) })
			return seal(map[string]*model.Step{"test": {Program: test, Inputs: inputs}}, from("test"))
		}
		at := func(path string, reference model.Reference) model.Input {
			return model.Input{Path: path, Reference: reference}
		}
		generate := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value {
			return map[string]*model.Value{"out": pack("generated")}
		}}
		lib := through(pack("lib"))
		app := through(pack("app", at("lib", lib), at("vendored", through(pack("vendored")))))
		top := (&model.Recipe{
			Steps: map[string]*model.Step{
				"all": {Inputs: []model.Input{at("app", app), at("made", from("gen", "^out")), at("tool", through(pack("tool")))}},
				"gen": {Program: generate},
			},
			Outputs: map[string]model.Reference{"app": app, "lib": lib, "all": from("all")},
		}).Seal(pageSteps)
		wanted, listed := newFarm(t, uint64(seed), test, generate).fullNames(top, func(r *evaluator.Request) { r.Target = &c.target })
		if wanted != c.want || listed != c.want {
			t.Errorf("%s wanted %q and lists %q; want %q", c.target, wanted, listed, c.want)
		}
		if c.target == "lib" { // as in a guess
			rename := func(r *evaluator.Request) { r.Target, r.OutputRoutes = &c.target, map[string]string{"lib": "gen^out"} }
			if wanted, _ := newFarm(t, 1, test).fullNames(top, rename); wanted != "gen^out^test" {
				t.Errorf("a stand-in wanted %q", wanted)
			}
		}
	}
}
