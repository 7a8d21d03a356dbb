package execute

import (
	"errors"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// errLinked has a step run again with some inputs raised: see staging.Stage.Raise.
var errLinked = errors.New("it may have made a hard link to an input in an overlay")

// toRaise returns the inputs that the next run must have raised, or nil if this one's outcome stands.
// A second run that links yet others is followed by one with all, which is the last.
func (a *Attempt) toRaise(outcome error) []string {
	if failure, failed := errors.AsType[*step.Failure](outcome); outcome != nil && (!failed || failure.Name != step.StepFailed) {
		return nil
	}
	linked := a.linked(outcome != nil)
	if len(a.raised) == 0 || len(linked) == 0 {
		return linked
	}
	return a.stage.Leaves()
}

// linked lists the inputs below the upper directory to which the run may have made a hard link.
func (a *Attempt) linked(failed bool) []string {
	observed := a.workspace != nil && a.workspace.report.Unsure == ""
	if observed && !slices.ContainsFunc(a.workspace.report.Accesses, func(access tracer.Access) bool { return access.Kind == tracer.HardLink }) {
		return nil
	}
	raised := make(map[string]bool, len(a.raised))
	for _, name := range a.raised {
		raised[name] = true
	}
	covered := slices.DeleteFunc(a.stage.Covered(), func(name string) bool { return raised[name] })
	switch {
	case len(covered) == 0:
		return nil
	case observed:
		return namedAsSources(covered, a.workspace.report.Accesses)
	case a.stage.HasLinkedInput(): // holding the calls of such a step would let signals interrupt them
		return covered
	case failed && slices.ContainsFunc(covered, a.stage.IsCopiedUpUnchanged): // git removes its link as it gives up
		return covered
	}
	return nil
}

// namedAsSources keeps the inputs that may have been linked: by their own last names, after a move, or through a symbolic link.
func namedAsSources(inputs []string, accesses []tracer.Access) []string {
	names, removed, linked := map[string]bool{}, map[string]bool{}, false
	for _, access := range accesses {
		switch {
		case access.Kind == tracer.Remove:
			removed[access.Path] = true
		case access.Kind == tracer.Rename:
			names[path.Base(access.Path)], removed[access.Other] = true, false
		case access.Kind != tracer.HardLink:
		case access.Follow:
			return inputs
		case !removed[access.Path]: // or else it is a new file in the input's place
			names[path.Base(access.Path)], linked = true, true
		}
	}
	return slices.DeleteFunc(inputs, func(input string) bool { return !linked || !names[path.Base(input)] })
}
