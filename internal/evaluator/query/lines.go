package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/step"
)

// How a build came by a step.
const (
	Ran        = "ran"
	Cached     = "cached"
	Failed     = "failed"
	Unfinished = "unfinished" // it had resolved it, and has no result
)

// A Line is one step of a build. Its names keep their page of the recipe alive.
type Line struct {
	Name    string
	Routes  []string // to its recipe, the best first: see step.FullName
	ID      step.ID  // of its entry, if it has one
	How     string
	Entry   *step.Entry   // nil for a step that has only failed, or is unfinished
	Failure *step.Failure // if it failed
	Also    []string      // in List: the names of other workspace steps that came to the same entry, sorted
	Log     content.Ref   // in List: of its entry, or of a rerun if that is gone
	Reports content.Ref   // in List: of its failure, or else like Log; zero if it declares none

	// The rest is set in List, for a build that did not succeed.
	Lost           []string // the names of the outputs that are proved not to be whole
	Unproved       bool     // a cache node was silent, so more may be lost
	MaybeUnreached bool     // it has an entry, and the build may have ended before it came to that
}

// Route returns the best route to the step's recipe.
func (l *Line) Route() string {
	if len(l.Routes) == 0 {
		return ""
	}
	return l.Routes[0]
}

// FailedRuns returns how many runs had failed before the one that the line tells of.
func (l *Line) FailedRuns() int {
	if l.Failure != nil {
		return l.Failure.FailedRuns
	} else if l.Entry != nil {
		return l.Entry.FailedRuns
	}
	return 0
}

// A Resolved step is a Line with all that its identity rests on.
type Resolved struct {
	Line
	Command step.EncodedCommand
	Image   content.Digest
	Inputs  []content.Mount
	Sources []string // for each input, the step with a command that made it, or ""
}

func (v *View) line(s graph.Step) Line {
	line := Line{Name: s.Name, Routes: s.Routes, ID: s.ID, How: Unfinished, Entry: s.Entry}
	switch {
	case s.Entry != nil && (s.Entry.Index > v.request.AcceptedIndex ||
		v.request.Check && v.succeeded() && !s.Entry.Unreproducible):
		line.How = Ran
	case s.Entry != nil:
		line.How = Cached
	case s.ID != step.ID{} && v.failures[s.ID] != nil:
		if line.How, line.Failure, line.Entry = Failed, v.failures[s.ID], v.rerun[s.ID]; line.Entry != nil {
			line.ID = line.Entry.ID
		}
	case s.ID == step.ID{} && v.unresolved[s.Name] != nil:
		line.How, line.Failure = Failed, v.unresolved[s.Name]
	}
	return line
}

// Find returns the steps of one name that have a command and known inputs. Each recipe of a build may have one.
// Once the view has been evaluated, it costs what those steps do, and for an unfinished build what that waits for.
func (v *View) Find(ctx context.Context, name string) ([]*Resolved, error) {
	if err := v.CatchUp(ctx); err != nil {
		return nil, err
	}
	for {
		steps, missing := v.graph.Inspect().Describe(name)
		if len(missing) > 0 {
			pinned := v.loader.Pinned()
			err := v.loader.Blobs(ctx, missing)
			if err == nil || load.IgnoreMissing(err) == nil && v.loader.Pinned() > pinned {
				continue
			}
			if len(steps) > 0 || v.succeeded() || load.IgnoreMissing(err) != nil {
				return nil, err
			}
		}
		found := make([]*Resolved, len(steps))
		for i, s := range steps {
			found[i] = &Resolved{Line: v.line(s.Step), Command: s.Command, Image: s.Image, Inputs: s.Inputs, Sources: s.Sources}
		}
		return found, nil
	}
}

// Steps returns the steps with a command that were resolved, recipe by recipe, in the order of their names.
// Those of one identity have a line each, and so have sealers.
func (v *View) Steps(ctx context.Context) ([]Line, error) {
	if err := v.loadAll(ctx); err != nil {
		return nil, err
	}
	lines := make([]Line, 0, v.graph.Progress().Total)
	for s := range v.graph.Inspect().Steps {
		lines = append(lines, v.line(s))
	}
	return lines, nil
}

// Routes returns those of each recipe that the build has opened, or that an output of one refers to. It follows Find or Steps.
func (v *View) Routes() map[content.Digest][]string { return v.graph.Inspect().Routes() }

// PathTo returns the chain of steps that held up the step last: see graph.Graph.PathTo.
func (v *View) PathTo(ctx context.Context, last step.ID, ended map[step.ID]int64) ([]step.ID, error) {
	if err := v.loadAll(ctx); err != nil {
		return nil, err
	}
	return v.graph.Inspect().PathTo(last, ended), nil
}

func (v *View) loadAll(ctx context.Context) error {
	if err := v.CatchUp(ctx); err != nil {
		return err
	} else if v.atLimit && v.isShort() {
		return fmt.Errorf("%w: some lie beyond the limit that ended it", ErrIncomplete)
	}
	err := v.loader.Whole(ctx, v.graph.Recipes.Blobs())
	if failure, failed := errors.AsType[*step.Failure](err); failed {
		return v.incomplete(failure)
	} else if !v.succeeded() && load.IgnoreMissing(err) == nil && v.graph.Inspect().HasPagesOfDone() {
		return nil
	}
	return err
}

// List returns the distinct steps of a finished build, by name and ID. One that was neither recorded nor one that failed is left out.
func (v *View) List(ctx context.Context) ([]Line, error) {
	all, err := v.Steps(ctx)
	lines, places := all[:0], make(map[step.ID]int, len(all))
	for _, line := range all {
		if step.IsSealerName(line.Name) || line.How == Unfinished || line.How == Failed && line.Failure.ID == (step.ID{}) {
			continue
		}
		if line.How == Failed {
			line.Name = line.Failure.Step
		}
		if at, again := places[line.ID]; again {
			lines[at].join(line)
		} else {
			places[line.ID], lines = len(lines), append(lines, line)
		}
	}
	for i := range lines {
		lines[i].sortNames()
	}
	// Recipes are opened in whatever order their generators' results are found.
	slices.SortFunc(lines, func(a, b Line) int { return cmp.Or(cmp.Compare(a.Name, b.Name), bytes.Compare(a.ID[:], b.ID[:])) })
	if err == nil {
		err = v.chooseRuns(ctx, lines)
	}
	if err != nil || v.succeeded() {
		return lines, err
	}
	// All that the build had results for is in the view. So if the counts are equal, it had them all.
	beyond := v.done() > v.ending.Done
	for i := range lines {
		lines[i].MaybeUnreached = beyond && lines[i].How == Cached
	}
	return v.retain(ctx, lines)
}

// Repeatable says whether List, which gave these lines, will give the same for as long as the build is kept.
// Where content is gone it may not: another build can bring that back, and with it the steps that lie behind.
func (v *View) Repeatable(lines []Line) bool {
	return v.missing == nil && !v.stoodIn &&
		!slices.ContainsFunc(lines, func(line Line) bool { return len(line.Lost) > 0 })
}

// retain keeps what there still is of what the lines name, since a build that was cut short may not have come to all of its hits.
//
// If a silent node may have what the others lack, it neither waits nor names a loss. The next listing looks again.
// Only a list that went around missing content waits, since that one is stored whatever is found here.
func (v *View) retain(ctx context.Context, lines []Line) ([]Line, error) {
	if v.request.Period == 0 && !v.request.Restored {
		return lines, nil // nothing has been collected
	}
	var presumption content.Presumption
	if v.missing == nil {
		ctx = content.WithPresumption(ctx, &presumption)
	}
	entries := make([]*step.Entry, len(lines))
	var reports []retain.Choice
	for i, line := range lines {
		if entries[i] = line.Entry; line.Failure == nil && line.Reports.Size > 0 {
			reports = append(reports, retain.Choice{Own: content.Tree(line.Reports)})
		}
	}
	gone, err := v.keeper().Entries(ctx, entries)
	if err == nil {
		_, err = v.keeper().Choose(ctx, reports)
	}
	if failure, failed := errors.AsType[*step.Failure](err); failed {
		return nil, v.incomplete(failure)
	} else if err != nil {
		return nil, err
	} else if presumption.Made.Load() {
		for i := range lines {
			lines[i].Unproved = true
		}
		return lines, nil
	}
	for i, entry := range entries {
		for j := 0; entry != nil && j < len(entry.Outputs); j++ {
			if output := &entry.Outputs[j]; gone[output.Ref] {
				lines[i].Lost = append(lines[i].Lost, output.Name)
			}
		}
	}
	return lines, nil
}

// join adds another step with the same ID. One that failed names the line, and otherwise the first by name.
func (l *Line) join(other Line) {
	first := cmp.Or(cmp.Compare(other.Name, l.Name), cmp.Compare(other.Route(), l.Route())) < 0
	if other.How == Failed && l.How != Failed || first && (other.How == Failed) == (l.How == Failed) {
		other.Also = l.Also
		*l, other = other, *l
	}
	if l.Entry != nil && l.Entry.Observed != (content.Ref{}) {
		l.Also = append(l.Also, other.Name)
	}
}

func (l *Line) sortNames() {
	if len(l.Also) == 0 {
		return
	}
	names := slices.Compact(slices.Sorted(slices.Values(append(l.Also, l.Name))))
	l.Also = slices.DeleteFunc(names, func(name string) bool { return name == l.Name })
}
