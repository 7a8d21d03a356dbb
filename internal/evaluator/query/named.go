package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Finder finds the steps of a build.
type Finder interface {
	Find(ctx context.Context, name string) ([]*Resolved, error)
	Steps(ctx context.Context) ([]Line, error)
}

// FindByFullName is Find for a name that may have a route before it.
func FindByFullName(ctx context.Context, finder Finder, asked string) ([]*Resolved, error) {
	caret := strings.LastIndexByte(step.ShownName(asked), '^')
	found, err := finder.Find(ctx, asked[caret+1:])
	if caret >= 0 {
		found = slices.DeleteFunc(found, func(r *Resolved) bool { return !slices.Contains(r.Routes, asked[:caret]) })
	}
	return found, err
}

// Named returns what a Stored needs in order to take the view's place.
func (v *View) Named(ctx context.Context) (named []*wire.NamedStep, _ error) {
	if err := v.loadAll(ctx); err != nil {
		return nil, err
	}
	for s := range v.graph.Inspect().Steps {
		named = append(named, v.name(v.line(s), s.Command))
	}
	v.noteImages(ctx, named)
	for _, name := range slices.Sorted(maps.Keys(v.unresolved)) {
		found, err := v.Find(ctx, name)
		if failure, failed := errors.AsType[*step.Failure](err); failed {
			return nil, v.incomplete(failure)
		} else if err != nil {
			return nil, err
		}
		for _, r := range found {
			if r.ID == (step.ID{}) { // as for inputs that conflict
				named = append(named, v.name(r.Line, r.Command))
			}
		}
	}
	return named, nil
}

// noteImages leaves them unknown after an error, since the other answers matter more.
func (v *View) noteImages(ctx context.Context, named []*wire.NamedStep) {
	images := map[step.ID]*wire.Ref{}
	for _, one := range named {
		id := wire.ToDigest(one.GetId())
		if images[id] == nil {
			found, err := v.Find(ctx, string(one.GetName()))
			if err != nil {
				return
			}
			for _, r := range found {
				images[r.ID] = new(wire.Ref)
				if image := step.OwnImage(r.Inputs); image != nil {
					images[r.ID] = wire.FromRef(image.Ref)
				}
			}
		}
		one.OwnImage = images[id]
	}
}

func (v *View) name(line Line, command step.EncodedCommand) *wire.NamedStep {
	named := &wire.NamedStep{
		Name: []byte(line.Name), Route: []byte(line.Route()), Id: line.ID[:], How: line.How, Recorded: line.Entry != nil,
		Failure: uint32(slices.Index(v.ending.Failures, line.Failure) + 1),
	}
	if line.Entry == nil || line.Entry.Log.Size == 0 || !command.HasWorkspace() {
		return named
	}
	if whole, err := command.Decode(); err == nil {
		brief := step.Command{Workspace: &step.Workspace{Mounts: whole.Workspace.Mounts, Dir: whole.Workspace.Dir}}
		named.Workspace = brief.Append(nil)
	}
	return named
}

// Stored is a Finder that evaluates nothing. Of their inputs, its steps have only their own image, and nil if that is
// not known. Of their commands they have only what spelling a log takes.
type Stored struct {
	Named    []*wire.NamedStep
	Failures []*step.Failure // the build's
	Lookup   func([]step.ID) ([]*step.Entry, error)
}

// Find implements Finder.
func (s Stored) Find(_ context.Context, name string) ([]*Resolved, error) {
	isOther := func(named *wire.NamedStep) bool { return string(named.GetName()) != name }
	return s.resolve(slices.DeleteFunc(slices.Clone(s.Named), isOther))
}

// Steps implements Finder.
func (s Stored) Steps(context.Context) ([]Line, error) {
	all, err := s.resolve(s.Named)
	lines := make([]Line, len(all))
	for i, r := range all {
		lines[i] = r.Line
	}
	return lines, err
}

func (s Stored) resolve(named []*wire.NamedStep) ([]*Resolved, error) {
	ids := make([]step.ID, len(named))
	for i, one := range named {
		ids[i] = wire.ToDigest(one.GetId())
	}
	entries, err := s.Lookup(ids)
	if err != nil {
		return nil, err
	}
	found := make([]*Resolved, len(named))
	for i, one := range named {
		line := Line{Name: string(one.GetName()), Routes: []string{string(one.GetRoute())}, ID: ids[i], How: one.GetHow()}
		if one.GetRecorded() {
			line.Entry = entries[i]
		}
		if place := one.GetFailure(); place > 0 {
			line.Failure = s.Failures[place-1]
		}
		found[i] = &Resolved{Line: line, Command: step.EncodedCommand(one.GetWorkspace())}
		if image := wire.ToRef(one.GetOwnImage()); image != (content.Ref{}) {
			found[i].Inputs = []content.Mount{{Path: content.ImagePath, Node: content.Tree(image)}}
		} else if one.OwnImage != nil {
			found[i].Inputs = []content.Mount{}
		}
	}
	return found, nil
}
