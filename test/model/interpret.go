package model

import (
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// An Expectation is what a build must come to.
type Expectation struct {
	Outputs map[string]*Value
	// Failures holds every failure that some order of events meets first. It is empty for a build that succeeds.
	Failures map[step.FailureName]bool
	// Steps holds the input tree of each identity that the build may resolve. One that succeeds needs them all.
	// Workspace steps are left out.
	Steps map[step.ID]*Value
	// Workspaces holds the output of each workspace step, by name.
	Workspaces map[string]content.Node
	// Merges holds the output of each step without a command.
	Merges []*Value
}

type place struct {
	recipe content.Digest
	name   string
	output bool
}

type interpreter struct {
	Expectation
	image   content.Digest
	results map[place]map[string]*Value // nil if it failed
	entered map[place]bool
}

// Interpret builds all outputs of a sealed recipe.
func Interpret(sealed *Value, image content.Digest) Expectation {
	in := &interpreter{
		Expectation: Expectation{
			Outputs: map[string]*Value{}, Failures: map[step.FailureName]bool{}, Steps: map[step.ID]*Value{}, Workspaces: map[string]content.Node{},
		},
		image: image, results: map[place]map[string]*Value{}, entered: map[place]bool{},
	}
	for _, name := range slices.Sorted(maps.Keys(sealed.Recipe.Outputs)) {
		in.Outputs[name] = in.output(sealed, name)
	}
	return in.Expectation
}

func (in *interpreter) fail(name step.FailureName) *Value {
	in.Failures[name] = true
	return nil
}

func (in *interpreter) once(at place, compute func() map[string]*Value) map[string]*Value {
	if result, done := in.results[at]; done {
		return result
	}
	if in.entered[at] {
		in.fail(step.Cycle)
		return nil
	}
	in.entered[at] = true
	in.results[at] = compute()
	return in.results[at]
}

func (in *interpreter) output(sealed *Value, name string) *Value {
	if sealed.Recipe == nil {
		return in.fail(step.NotARecipe)
	}
	reference, ok := sealed.Recipe.Outputs[name]
	if !ok {
		return in.fail(step.NoSuchOutput)
	}
	return in.once(place{sealed.Digest, name, true}, func() map[string]*Value {
		return map[string]*Value{name: in.reference(sealed, reference)}
	})[name]
}

func (in *interpreter) reference(sealed *Value, r Reference) *Value {
	value := r.Local
	if value == nil {
		value = in.once(place{sealed.Digest, r.Step, false}, func() map[string]*Value { return in.step(sealed, r.Step) })[r.Output]
		if r.Output == step.RemovedOutput {
			value = File("")
		} else if s := sealed.Recipe.Steps[r.Step]; value != nil && s.Program != nil && s.Program.Recipe == r.Output {
			r.Step = step.SealerName(r.Step)
			return in.reference(sealed, r)
		}
	}
	for _, selection := range r.Selections {
		switch {
		case value == nil:
		case selection[0] == '^':
			value = in.output(value, selection[1:])
		default:
			for name := range strings.SplitSeq(selection[1:], "/") {
				if value = value.Children[name]; value == nil {
					return in.fail(step.NoSuchPath)
				}
			}
		}
	}
	return value
}

func (in *interpreter) step(sealed *Value, name string) map[string]*Value {
	s := sealed.Recipe.Steps[name]
	var placed []*Value
	for _, input := range s.Inputs {
		value := in.reference(sealed, input.Reference)
		if value != nil && value.Recipe != nil {
			value = File(string(value.Data))
		}
		if value != nil && input.Path != "." && input.Path != content.LayerPath && input.Path != content.ImagePath {
			value = At(input.Path, value)
		}
		placed = append(placed, value)
	}
	if slices.Contains(placed, nil) {
		return nil
	}
	tree, system := Directory(nil), in.image
	for i, value := range placed {
		if s.Inputs[i].Path == content.ImagePath {
			system = step.System(in.image, []content.Mount{{Path: content.ImagePath, Node: value.Node}})
		} else if s.Inputs[i].Path == content.LayerPath {
			tree = Cover(tree, value)
		} else if tree = Overlay(tree, value); tree == nil {
			in.fail(step.InputConflict)
			return nil
		}
	}
	if s.Program == nil {
		in.Merges = append(in.Merges, tree)
		return map[string]*Value{"out": tree}
	}
	var outputs map[string]*Value
	if s.Program.Workspace == nil {
		in.Steps[step.Identify(s.Program.Command(), tree.Digest, system)] = tree
		outputs = s.Program.Run(tree.Digest)
	} else if _, outputs = s.Program.sight(tree.Node, tree.directories()); outputs != nil {
		in.Workspaces[name] = outputs[step.WorkspaceOutput].Node
	}
	if outputs == nil {
		in.fail(step.StepFailed)
	}
	return outputs
}

// Overlay merges two values at one path. It returns nil if they conflict.
func Overlay(a, b *Value) *Value {
	if a.Node == b.Node {
		return a
	}
	if a.Kind != content.KindDirectory || b.Kind != content.KindDirectory {
		return nil
	}
	children := map[string]*Value{}
	maps.Copy(children, a.Children)
	for name, child := range b.Children {
		if other := children[name]; other != nil {
			if child = Overlay(other, child); child == nil {
				return nil
			}
		}
		children[name] = child
	}
	return Directory(children)
}
