package ninja

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/git/standin"
	"github.com/quarrylabs/quarry/internal/ninja/generator"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
)

// WriteRecipe writes the translation of a freshly configured build directory, for a generator step to leave behind.
// Each text of together names edges that run in one step.
func (p *Project) WriteRecipe(file string, together []string) error {
	if !offline.InStep() {
		return &InputError{errors.New("--recipe works only in a generator step, whose inputs are all that a build can find")}
	} else if err := standin.CheckWrapped(); err != nil {
		return &InputError{err}
	}
	if err := p.checkManifest(); err != nil {
		return err
	}
	translation, err := generator.Translate(generator.Project{
		Dir: p.runner.Dir, Graph: p.graph, Targets: p.options.Targets, Together: together, Platform: p.options.Platform,
		Regenerators: p.generators, Logged: p.logs.Outputs(),
		Outdated: func(edge *manifest.Edge) bool { return p.runner.Outdated(edge, p.logs) },
	})
	if err != nil {
		return &InputError{err}
	}
	return translation.Write(file)
}

// checkManifest returns an error if ninja would write the manifest again. As ninja would,
// it runs the edges that may leave it as it is, such as the one by which CMake checks its globs.
func (p *Project) checkManifest() error {
	edges, err := p.manifestEdges()
	if err != nil {
		return err
	}
	before := p.manifestStats()
	for _, edge := range edges {
		if !p.generators[edge] || !p.runner.Outdated(edge, p.logs) {
			continue
		}
		if edge.Restat() {
			if run := p.runner.RunEdge(context.Background(), edge, local.Command{Text: edge.Command()}); run.Err != nil {
				return fmt.Errorf("%s: cannot check %s: %w\n%s", edge.Position, p.options.File, run.Err, run.Output)
			}
		}
		if !edge.Restat() || !slices.Equal(before, p.manifestStats()) {
			return &InputError{fmt.Errorf("%s is out of date, and ninja would write it again; configure after the last change to its sources", p.options.File)}
		}
	}
	return nil
}
