package seal

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

const noStep = -1

// link checks the steps against one another: their names, what they refer to, and cycles.
func (d *draft) link() *Error {
	byName := newIndex(len(d.steps))
	for _, s := range d.steps {
		if first, known := byName.insert(s.hash, func(i int32) bool { return d.steps[i].name == s.name }); known {
			return d.repeated(key{s.name, s.at()}, d.steps[first].at())
		}
	}
	for i := range d.sections {
		s := &d.sections[i]
		s.targets = make([]int32, len(s.references))
		for j := range s.references {
			r := &s.references[j]
			if s.targets[j] = noStep; r.isLocal() {
				continue
			}
			target, found := byName.find(r.hash, func(i int32) bool { return d.steps[i].name == r.start })
			if !found {
				return d.invalid(s.origin+r.offset, "unknown step %q%s", r.start, recipe.Suggest(r.start, d.stepNames()))
			}
			outputs := d.steps[target].outputs
			if _, found := slices.BinarySearch(outputs, r.output); !found && r.output != step.RemovedOutput {
				return d.invalid(s.origin+r.offset, "step %q has no output %q%s", r.start, r.output, hint(r.output, outputs))
			}
			s.targets[j] = target
		}
	}
	return d.findCycle()
}

func (d *draft) stepNames() []string {
	names := make([]string, len(d.steps))
	for i, s := range d.steps {
		names[i] = s.name
	}
	return names
}

// hint follows a message about an unknown name with the nearest known one, or else the first few.
func hint(name string, known []string) string {
	const listed = 8
	if suggestion := recipe.Suggest(name, known); suggestion != "" || len(known) == 0 {
		return suggestion
	}
	if len(known) > listed {
		return fmt.Sprintf("; expected one of %q or %d others", known[:listed], len(known)-listed)
	}
	return fmt.Sprintf("; expected one of %q", known)
}

// findCycle searches depth first with a stack of its own, since a chain may hold every step.
func (d *draft) findCycle() *Error {
	const unseen, onPath, done = 0, 1, 2
	type frame struct{ step, nextInput int32 }
	states := make([]uint8, len(d.steps))
	var path []frame
	for start := range d.steps {
		if states[start] == unseen {
			states[start], path = onPath, append(path, frame{step: int32(start)})
		}
		for len(path) > 0 {
			top := &path[len(path)-1]
			s := d.steps[top.step]
			if int(top.nextInput) == len(s.inputs) {
				states[top.step], path = done, path[:len(path)-1]
				continue
			}
			input := s.inputs[top.nextInput]
			top.nextInput++
			switch target := s.section.targets[input.reference]; {
			case target == noStep || states[target] == done:
			case states[target] == unseen:
				states[target], path = onPath, append(path, frame{step: target})
			default:
				var names []string
				for _, member := range path[slices.IndexFunc(path, func(f frame) bool { return f.step == target }):] {
					names = append(names, d.steps[member.step].name)
				}
				return d.fault(step.Cycle, s.section.origin+input.offset, "cycle among steps: %s", describeCycle(names))
			}
		}
	}
	return nil
}

// describeCycle takes names of which each needs the next, and the last the first.
func describeCycle(names []string) string {
	const listed = 10
	var text strings.Builder
	for _, name := range names[:min(len(names), listed)] {
		fmt.Fprintf(&text, "%q -> ", name)
	}
	if len(names) > listed {
		fmt.Fprintf(&text, "%d more -> ", len(names)-listed)
	}
	fmt.Fprintf(&text, "%q", names[0])
	return text.String()
}
