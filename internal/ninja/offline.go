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
		b, err := p.newBuild()
		if err != nil {
			return 0, err
		}
		b.findMakers()
		if err := b.planTargets(); err != nil {
			return 0, err
		}
		for _, t := range b.tasks {
			if b.runsNothing(t) {
				b.finishPhony(t)
			} else if b.isDue(t) {
				b.renew(t.AllOutputs()...)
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
