package execute

import (
	"errors"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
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
	if len(covered) == 0 {
		return nil
	}
	if observed {
		if named := a.namedAsSources(covered); len(named) > 0 {
			return named
		}
	}
	switch {
	case a.stage.HasLinkedInput(): // holding the calls of an unobserved step would let signals interrupt them
		return covered
	case !observed && failed && slices.ContainsFunc(covered, a.stage.IsCopiedUpUnchanged): // git removes its link as it gives up
		return covered
	}
	return nil
}

// namedAsSources keeps the inputs that may have been linked: by their own last names, after a move, or through a symbolic link.
// The report has the calls that failed too, and each only once, so a removal counts only if a new file bears it out.
func (a *Attempt) namedAsSources(inputs []string) []string {
	replaced := map[string]bool{}
	for _, input := range inputs {
		if a.stage.IsReplaced(input) {
			replaced[path.Base(input)] = true
		}
	}
	symbolic := a.symbolicNames()
	names, removed, linked := map[string]bool{}, map[string]bool{}, false
	for _, access := range a.workspace.report.Accesses {
		switch name := path.Base(access.Path); {
		case access.Kind == tracer.Remove:
			removed[access.Path] = replaced[name]
		case access.Kind == tracer.List: // as by rmdir, which removes no file
			delete(removed, access.Path)
		case access.Kind == tracer.Rename:
			names[name], removed[access.Other] = true, false
		case access.Kind != tracer.HardLink:
		case access.Follow && symbolic[name]:
			return inputs
		case !removed[access.Path]: // or else it is a new file in the input's place
			names[name], linked = true, true
		}
	}
	return slices.DeleteFunc(slices.Clone(inputs), func(input string) bool { return !linked || !names[path.Base(input)] })
}

// symbolicNames returns each last name that a symbolic link may have had at some time in an observed run.
func (a *Attempt) symbolicNames() map[string]bool {
	names := map[string]bool{}
	for _, input := range a.stage.Leaves() {
		if a.stage.Lower.Find(input).Kind != content.KindFile {
			names[path.Base(input)] = true
		}
	}
	for _, access := range a.workspace.report.Accesses {
		switch access.Kind {
		case tracer.Symlink:
			names[path.Base(access.Path)] = true
		case tracer.Rename, tracer.HardLink:
			names[path.Base(access.Other)] = true
		}
	}
	return names
}
