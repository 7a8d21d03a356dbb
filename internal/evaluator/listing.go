package evaluator

import (
	"context"
	"errors"

	"github.com/quarrylabs/quarry/internal/step"
)

// How a build came by a step.
const (
	Ran    = "ran"
	Cached = "cached"
	Failed = "failed"
)

// A Line is one distinct step of a finished build.
type Line struct {
	Name  string
	ID    step.ID
	How   string
	Entry *step.Entry // nil for a step that has only failed
}

// An Ending says where a finished build stopped.
type Ending struct {
	Index   uint64 // later entries came too late for it
	Failure *step.Failure
}

// List returns the steps of a finished build. They are stored nowhere: it
// evaluates the build again, against the trace as it was at the end. A step that
// was neither recorded nor the one that failed is left out. It runs nothing.
func List(ctx context.Context, request Request, ending Ending, library *Library, world World) ([]Line, error) {
	b := NewBuild(request, library, world)
	l := &listing{build: b, ending: ending, listed: map[step.ID]bool{}}
	b.graph.policy, b.place, b.listing = l, l.lookUp, true
	defer b.uncount()
	err := b.evaluate(ctx)
	if _, failed := errors.AsType[*step.Failure](err); failed {
		err = nil // it stopped the build at the same place
	}
	return l.lines, err
}

type listing struct {
	build  *Build
	ending Ending
	listed map[step.ID]bool
	lines  []Line
}

func (l *listing) hot(id step.ID) *step.Entry { return l.build.hot(id) }

func (l *listing) accepts(entry *step.Entry, name string) bool {
	return l.note(entry.ID, name, entry) != nil
}

func (*listing) endsAtFailure() bool { return false }

func (l *listing) lookUp(wants []step.Want) error {
	entries, err := l.build.lookUp(wants)
	if err != nil {
		return err
	}
	for i, want := range wants {
		if entry := l.note(want.ID, want.Name, entries[i]); entry != nil {
			l.build.graph.answer(step.Answer{ID: want.ID, Entry: entry})
		}
	}
	return nil
}

// note lists a step, and returns its entry if the build went on from it.
func (l *listing) note(id step.ID, name string, entry *step.Entry) *step.Entry {
	if entry != nil && entry.Index > l.ending.Index {
		entry = nil
	}
	line := Line{Name: name, ID: id, How: Cached, Entry: entry}
	switch request, failure := &l.build.request, l.ending.Failure; {
	case failure != nil && failure.ID == id:
		line.Name, line.How, entry = failure.Step, Failed, nil
	case entry == nil:
		return nil
	case entry.Index > request.AcceptedIndex, request.Check && failure == nil:
		line.How = Ran
	}
	if !l.listed[id] {
		l.listed[id] = true
		l.lines = append(l.lines, line)
	}
	return entry
}
