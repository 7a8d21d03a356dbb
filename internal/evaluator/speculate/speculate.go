// Package speculate guesses at the recipe that a running generator will write. It takes what the generator wrote
// for the nearest earlier inputs, and puts the new digests of the changed files and directories in place of the old.
// A workspace generator has written only text, which is sealed against the present inputs.
//
// A guess is an ordinary sealed recipe, which is evaluated apart from the build, and never stands for the generator's
// result. So each of its steps is resolved and recorded like any other, and a wrong one is only never asked for.
package speculate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// keptRuns is how many of a generator's runs are remembered. Several projects or branches may share its name and command.
const keptRuns = 8

// A Run is one of a generator that has succeeded.
type Run struct {
	Task    *step.Task
	Outputs []content.Entry
}

// A History has the latest runs of each generator. It is safe for concurrent use.
type History struct{ runs *memo.Table[[]Run] }

// NewHistory returns one that holds about limit bytes at most.
func NewHistory(limit int64) *History {
	return &History{memo.New(limit, func(runs []Run) (bytes int64) {
		for _, run := range runs {
			bytes += run.Task.Weight() + content.Footprint(run.Outputs)
		}
		return bytes
	})}
}

func keyOf(generator *step.Task) content.Digest {
	return content.Sum([]byte(step.FullName(generator.Route, generator.Name) + "^" + string(generator.Command)))
}

// Before returns the runs with a generator's full name and command, the latest first.
func (h *History) Before(generator *step.Task) []Run {
	runs, _ := h.runs.Get(keyOf(generator))
	return runs
}

// Note remembers a run.
func (h *History) Note(run Run) {
	runs := h.Before(run.Task)
	if !slices.ContainsFunc(runs, func(known Run) bool { return known.Task.ID == run.Task.ID }) {
		h.runs.Replace(keyOf(run.Task), append([]Run{run}, runs[:min(len(runs), keptRuns-1)]...))
	}
}

// An Occasion is a generator that a build has begun to wait for.
type Occasion struct {
	Generator *step.Task
	Asked     []recipe.Reference // what the build takes of its outputs
	Earlier   []Run
}

func outputName(asked int) string { return fmt.Sprintf("%08d", asked) }

// Routes returns, for each output of a guess, the route to the recipe that it stands for.
func (o *Occasion) Routes() map[string]string {
	routes := map[string]string{}
	for i, asked := range o.Asked {
		routes[outputName(i)] = step.FullName(step.FullName(o.Generator.Route, o.Generator.Name), asked.Output)
	}
	return routes
}

// ErrNoGuess says that no earlier run was near enough, or wrote what is asked for.
var ErrNoGuess = errors.New("there is nothing to guess from")

// Guess stores a recipe whose outputs are what is asked for, and returns it.
func Guess(ctx context.Context, o *Occasion, shared *evaluator.Memo, world evaluator.World) (content.Ref, error) {
	g := graph.New(graph.Config{Room: world.Room()}, shared.Graphs) // only for its working set
	defer g.Close()
	loader := load.New(g, &shared.Fetches, world)
	nearest, err := findNearest(ctx, loader, o)
	if err != nil {
		return content.Ref{}, err
	}
	r := &rewriter{loader: loader, replaced: nearest.replaced}
	root := &recipe.Root{First: &recipe.Page{}}
	isText := o.Generator.Command.HasWorkspace()
	if isText {
		if root.First, err = sealerOf(o.Generator, nearest.Outputs); err != nil {
			return content.Ref{}, err
		}
	}
	for i, asked := range o.Asked {
		reference := recipe.Reference{Selections: asked.Selections}
		switch written := content.Find(nearest.Outputs, asked.Output); {
		case written != nil && isText && asked.Output != step.WorkspaceOutput && asked.Output != step.RemovedOutput:
			reference.Step, reference.Output = root.First.Steps[0].Name, asked.Output
		case written != nil && written.Kind == content.KindRecipe:
			if reference.Content, err = r.replace(ctx, *written); err != nil {
				return content.Ref{}, err
			}
		default:
			continue
		}
		root.Outputs = append(root.Outputs, recipe.Output{Name: outputName(i), Reference: reference})
	}
	if len(root.Outputs) == 0 {
		return content.Ref{}, ErrNoGuess
	}
	guess := r.add(root.Append(nil))
	_, err = world.Upload(ctx, &r.bundle, r.roots)
	return guess, err
}
