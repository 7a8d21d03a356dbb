package model

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Project is a small source tree that is edited at random, and workspace steps that build it in several checkouts.
// What a step looks at next depends on what it has found, so each family comes to have many records.
type Project struct {
	random   *rand.Rand
	fails    bool
	sources  *Value
	history  []*Value
	programs map[step.EncodedCommand]*Program
	sealed   map[sealing]*Value
}

var checkouts = []string{"/home/a", "/home/b", "/opt/c"}

// NewProject returns a Project in which builds sometimes fail, or never do.
func NewProject(random *rand.Rand, withMistakes bool) *Project {
	p := &Project{random: random, fails: withMistakes, sources: Directory(nil), programs: map[step.EncodedCommand]*Program{}}
	p.sealed = map[sealing]*Value{}
	for range 20 {
		p.edit()
	}
	return p
}

// Program returns the program that a command names, or nil.
func (p *Project) Program(command step.EncodedCommand) *Program { return p.programs[command] }

// somePath returns one of a few dozen paths.
func somePath(choices content.Digest) string {
	names := make([]string, 1+min(choices[0]%6, 2))
	for i := range names {
		names[i] = []string{"a", "b", "a.h", "c"}[choices[1+i]%4]
	}
	return strings.Join(names, "/")
}

func (p *Project) edit() {
	value := File(fmt.Sprint(p.random.IntN(3)))
	switch p.random.IntN(8) {
	case 0:
		value = Link(string(value.Data))
	case 1:
		value.Executable = true
	case 2:
		value = Directory(nil)
	case 3:
		value = nil
	}
	p.sources = replace(p.sources, somePath(content.Sum(fmt.Append(nil, p.random.Uint64()))), value)
}

// replace puts value at a path, or removes what is there if value is nil.
func replace(tree *Value, path string, value *Value) *Value {
	children := map[string]*Value{}
	if tree != nil {
		maps.Copy(children, tree.Children)
	}
	name, rest, deeper := strings.Cut(path, "/")
	if children[name] = value; deeper {
		children[name] = replace(tree.child(name), rest, value)
	} else if value == nil {
		delete(children, name)
	}
	return Directory(children)
}

func (v *Value) child(name string) *Value {
	if v == nil {
		return nil
	}
	return v.Children[name]
}

// Commit returns a recipe to submit: mostly of an edit, and sometimes of an earlier tree or another checkout.
func (p *Project) Commit() *Value {
	if len(p.history) > 0 && p.random.IntN(4) == 0 {
		p.sources = pick(p.random, p.history)
	}
	for range p.random.IntN(3) {
		p.edit()
	}
	p.history = append(p.history, p.sources)
	checkout := checkouts[max(0, p.random.IntN(2*len(checkouts))-len(checkouts))]
	layers := func(names ...string) (inputs []Input) {
		for _, name := range names {
			inputs = append(inputs, Input{content.LayerPath, Reference{Step: name, Output: "out"}})
		}
		return inputs
	}
	steps := map[string]*Step{
		"base":     {Inputs: []Input{{"0", Reference{Local: p.sources}}}},
		"generate": {Inputs: layers("base"), Program: p.program(0, checkout, "0/a/a.h")},
		"twin":     {Inputs: layers("base", "generate"), Program: p.program(1, checkout, "0/obj/1")},
		"cousin":   {Inputs: layers("base"), Program: p.program(2, checkout, "0/obj/2")},
		"link":     {Inputs: layers("base", "view"), Program: p.program(6, checkout, "0/app", "0/obj/1", "0/obj/2", "0/obj/3", "0/obj/4", "0/obj/5")},
		"view":     {Inputs: layers("twin", "cousin")},
		"all":      {Inputs: layers("view", "link")},
	}
	for i := 1; i <= 5; i++ {
		name := fmt.Sprint("obj/", i)
		steps[name] = &Step{Inputs: layers("base", "generate"), Program: p.program(i, checkout, "0/"+name)}
		steps["view"].Inputs = append(steps["view"].Inputs, layers(name)...)
	}
	commit := (&Recipe{Steps: steps, Outputs: map[string]Reference{"out": {Step: "all", Output: "out"}}}).Seal(3)
	if len(p.history)%3 == 0 {
		return p.generated(commit, checkout)
	}
	return commit
}

// program looks at its inputs and three other paths, and has few distinct results.
func (p *Project) program(number int, checkout, output string, inputs ...string) *Program {
	program := &Program{
		Number:    number,
		Workspace: &step.Workspace{Mounts: []step.Place{{Name: "0", Path: checkout}}, Dir: checkout, Portable: number != 5},
		Work: func(s *Sighting) *Value {
			seen := content.Sum([]byte(output))
			learn := func(fact string) { seen = content.Sum(append(seen[:], fact...)) }
			for _, input := range inputs {
				learn(s.Look(input, observe.Node))
			}
			for range 3 {
				learn(s.Look("0/"+somePath(seen), []observe.Sight{observe.Node, observe.Node, observe.Names, observe.Whole}[seen[9]%4]))
			}
			switch outside := checkouts[2]; {
			case p.fails && seen[10]%32 == 0:
				return nil
			case seen[11]%4 == 0:
				s.HoldsPath = true
				learn(checkout)
			case seen[11]%4 == 1 && checkout == outside:
				s.HoldsPath = true
				learn(s.Look("0/c", observe.Node))
			case seen[11]%4 == 1:
				s.Outside = []string{outside + "/c"}
			}
			return At(output, File(fmt.Sprint(seen[0]%16)))
		},
	}
	return p.known(program)
}

// known returns the first program that had a command.
func (p *Project) known(program *Program) *Program {
	if known := p.programs[program.Command()]; known != nil {
		return known
	}
	p.programs[program.Command()] = program
	return program
}
