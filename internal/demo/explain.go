package demo

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// flatten returns the steps of a recipe and of those that it generates, each after those that it needs.
func flatten(recipe *plan.Recipe) []plan.Step {
	var steps []plan.Step
	for _, step := range recipe.Steps {
		steps = append(steps, step)
		if step.Generates != nil {
			steps = append(steps, flatten(step.Generates)...)
		}
	}
	return steps
}

// inOrder returns the named steps, each after those that it needs.
func (d *demo) inOrder(names []string) []plan.Step {
	named := map[string]bool{}
	for _, name := range names {
		named[name] = true
	}
	configure := plan.Step{Name: string(plan.Configure), Verb: plan.Configure}
	steps := append([]plan.Step{configure}, flatten(d.repo.Root(d.repo.Modules))...)
	return slices.DeleteFunc(steps, func(step plan.Step) bool { return !named[step.Name] })
}

// countKinds sums up the steps of a cold build, which are too many to list.
func (d *demo) countKinds(ran []string) {
	count := map[plan.Verb]int{}
	for _, step := range d.inOrder(ran) {
		count[step.Verb]++
	}
	row := func(steps int, what string) { d.printf("   %6d  %s\n", steps, what) }
	row(count[plan.Configure]+count[plan.Schema]+count[plan.Stubs], "generators, nested three deep")
	row(count[plan.Compile], "compiles, with up to 200 headers each")
	row(count[plan.Archive], "archives")
	row(count[plan.Link], "links, with five outputs each")
	row(count[plan.Parse]+count[plan.Release], "others")
}

// explain lists the steps that ran, each with an input whose digest differs from the last build's.
func (d *demo) explain(ran []string, outputs map[string]runner.Outputs, edited string) {
	changed := map[string]bool{edited: true}
	for _, step := range d.inOrder(ran) {
		cause := "the source tree"
		if i := slices.IndexFunc(step.Inputs, func(input plan.Input) bool { return changed[input.Path] }); i >= 0 {
			cause = step.Inputs[i].Path
		}
		now, before := outputs[step.Name], d.previous[step.Name]
		for _, output := range step.Outputs {
			changed[output.Path] = now[output.Name] != before[output.Name]
		}
		result := ""
		if maps.Equal(now, before) {
			result = ", but its output did not"
		}
		d.printf("     %-24s  %s changed%s\n", step.Name, cause, result)
	}
}
