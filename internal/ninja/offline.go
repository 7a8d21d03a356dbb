package ninja

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// DryRun reports the edges that are out of date by the times of their files, and returns how many. It changes nothing.
func (p *Project) DryRun() (int, error) {
	due, err := p.dueGenerators()
	if err != nil {
		return 0, err
	}
	if len(due) == 0 {
		b, err := newBuild(p, nil)
		if err != nil {
			return 0, err
		}
		outdated := map[*manifest.Edge]bool{}
		for _, t := range b.tasks {
			outdated[t.Edge] = !b.runsNothing(t) && p.runner.Outdated(t.Edge, p.logs) ||
				slices.ContainsFunc(slices.Concat(t.Inputs, t.Implicit), func(input *manifest.Node) bool { return outdated[input.Producer] })
			if outdated[t.Edge] && !b.runsNothing(t) {
				due = append(due, t.Edge)
			}
		}
	}
	for i, edge := range due {
		p.report.Edge(Event{Edge: edge, Done: i + 1, Total: len(due), Ran: true})
	}
	return len(due), nil
}

// dueGenerators returns the edges by which ninja would write the manifest again.
func (p *Project) dueGenerators() ([]*manifest.Edge, error) {
	edges, err := p.manifestEdges()
	return slices.DeleteFunc(edges, func(edge *manifest.Edge) bool {
		return !p.generators[edge] || !p.runner.Outdated(edge, p.logs) || edge.Restat() && !edge.Console()
	}), err
}
