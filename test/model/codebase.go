package model

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Codebase is a random series of commits to libraries and programs. Unlike a Universe's recipes, they have steps
// with many alike inputs, and each shares most of its pages with an earlier one.
type Codebase struct {
	random    *rand.Rand
	compiler  *Program
	pageSteps int
	commits   []map[string]*Step
	edits     int
}

// NewCodebase returns one in which builds sometimes fail, or never do.
func NewCodebase(random *rand.Rand, withMistakes bool) *Codebase {
	c := &Codebase{random: random, pageSteps: 3 + random.IntN(14)}
	c.compiler = &Program{Run: func(tree content.Digest) map[string]*Value {
		if withMistakes && tree[1] < 2 {
			return nil
		}
		few := File(fmt.Sprint("one of few: ", tree[0]%3)) // which makes early cutoff common
		return map[string]*Value{"out": File(tree.Hex()), "few": few, "dir": directoryOf(few)}
	}}
	steps := map[string]*Step{"config": {Program: c.compiler}, "core": {Inputs: []Input{c.source()}}}
	var objects, libraries []string
	for i := range 2 + random.IntN(4) {
		libraries = append(libraries, c.addLibrary(steps, fmt.Sprint("lib", i), &objects))
	}
	for _, program := range []string{"a program", "z program"} {
		steps[program] = &Step{Program: c.compiler}
		for i, name := range slices.Concat(libraries, objects) {
			if i < 2 || random.IntN(3) == 0 {
				input := Input{name + ".in", Reference{Step: name, Output: "out"}}
				steps[program].Inputs = append(steps[program].Inputs, input)
			}
		}
	}
	c.commits = append(c.commits, steps)
	return c
}

// Program returns the program that any command names.
func (c *Codebase) Program(step.EncodedCommand) *Program { return c.compiler }

func (c *Codebase) source() Input {
	c.edits++
	return Input{"source", Reference{Local: File(fmt.Sprint("edit ", c.edits))}}
}

func (c *Codebase) addLibrary(steps map[string]*Step, name string, objects *[]string) string {
	headers := name + "/headers"
	steps[headers] = &Step{Inputs: []Input{c.source(), {"core", Reference{Step: "core", Output: "out"}}}}
	shared := []Input{
		{"include", Reference{Step: headers, Output: "out"}},
		{"config", Reference{Step: "config", Output: "few"}},
		{"common", Reference{Step: "config", Output: "dir", Selections: []string{"/sub/common"}}},
		{"sealed", Reference{Local: directoryOf(File(name)), Selections: []string{"/sub"}}},
	}
	shared = slices.DeleteFunc(shared, func(Input) bool { return c.random.IntN(2) == 0 })
	library, width := &Step{}, 3+c.random.IntN(12)
	if c.random.IntN(4) > 0 {
		library.Program = c.compiler
	}
	if c.random.IntN(8) == 0 {
		width += step.GroupSize
	}
	own, chained := c.source(), c.random.IntN(4) == 0
	for i := range width {
		object := fmt.Sprint(name, "/object", i)
		if c.random.IntN(12) > 0 { // or else it is the twin of the one before
			own = c.source()
		}
		steps[object] = &Step{Program: c.compiler, Inputs: append([]Input{own}, shared...)}
		if chained && len(*objects) > 0 && c.random.IntN(8) == 0 {
			earlier := Input{"earlier", Reference{Step: pick(c.random, *objects), Output: "few"}}
			steps[object].Inputs = append(steps[object].Inputs, earlier)
		}
		library.Inputs = append(library.Inputs, Input{object, Reference{Step: object, Output: "out"}})
		if *objects = append(*objects, object); c.random.IntN(12) == 0 {
			library.Inputs = append(library.Inputs, Input{object + ".d", Reference{Step: object, Output: "few"}})
		}
	}
	steps[name] = library
	return name
}

// Commit returns a recipe that differs little, or not at all, from a recent one.
func (c *Codebase) Commit() *Value {
	steps := maps.Clone(c.commits[max(len(c.commits)-1-c.random.IntN(3), 0)])
	for range c.random.IntN(3) {
		c.edit(steps)
	}
	c.commits = append(c.commits, steps)
	outputs := map[string]Reference{"a": {Step: "a program", Output: "out"}, "z": {Step: "z program", Output: "out"}}
	return (&Recipe{Steps: steps, Outputs: outputs}).Seal(c.pageSteps)
}

func (c *Codebase) edit(steps map[string]*Step) {
	name := pick(c.random, slices.Sorted(maps.Keys(steps)))
	if c.random.IntN(4) == 0 {
		name = pick(c.random, []string{"core", "config"})
	}
	edited := &Step{Program: steps[name].Program, Inputs: slices.Clone(steps[name].Inputs)}
	source := slices.IndexFunc(edited.Inputs, func(input Input) bool { return input.Path == "source" })
	switch choice := c.random.IntN(8); {
	case choice == 0: // which moves all later steps on their pages
		steps[fmt.Sprint(name, " and ", c.edits)] = &Step{Program: c.compiler, Inputs: []Input{c.source()}}
	case choice == 1 && len(edited.Inputs) > 1:
		at := c.random.IntN(len(edited.Inputs))
		edited.Inputs = slices.Delete(edited.Inputs, at, at+1)
	case source >= 0:
		edited.Inputs[source] = c.source()
	default:
		edited.Inputs = append(edited.Inputs, c.source())
	}
	steps[name] = edited
}
