package model

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

const generatorNumber, firstSealerNumber = 7, 8

// generated returns a recipe that comes to a commit's by way of a workspace generator and its sealer.
// The generator only glances at the sources, so it is mostly a hit while the sealer is not.
func (p *Project) generated(commit *Value, checkout string) *Value {
	generator := p.known(&Program{
		Number: generatorNumber, Workspace: &step.Workspace{Dir: step.DefaultDir}, Recipe: "text",
		Work: func(s *Sighting) *Value {
			return At("text", File(s.Look("0/a.h", observe.Exists)+s.Look("0/c", observe.Sized)))
		},
	})
	sealer := p.known(&Program{
		Number: firstSealerNumber + slices.Index(checkouts, checkout), Traits: step.Traits{Seals: true},
		Run: func(tree content.Digest) map[string]*Value {
			return map[string]*Value{generator.Recipe: p.sealed[sealing{tree, checkout}]}
		},
	})
	tree := At("0", p.sources)
	_, written := generator.sight(tree.Node, tree.directories())
	tree = Cover(Cover(tree, At(step.SealingChanges, written[step.WorkspaceOutput])), At(step.SealingRemoved, File("")))
	p.sealed[sealing{tree.Digest, checkout}] = commit

	const name = "configure"
	sources := Input{"0", Reference{Local: p.sources}}
	return (&Recipe{
		Steps: map[string]*Step{
			name: {Inputs: []Input{sources}, Program: generator},
			step.SealerName(name): {Program: sealer, Inputs: []Input{
				sources,
				{step.SealingChanges, Reference{Step: name, Output: step.WorkspaceOutput}},
				{step.SealingRemoved, Reference{Step: name, Output: step.RemovedOutput}},
			}},
		},
		Outputs: map[string]Reference{"out": {Step: name, Output: generator.Recipe, Selections: []string{"^out"}}},
	}).Seal(3)
}

// A sealing is the inputs of a sealer, and which one that is.
type sealing struct {
	tree     content.Digest
	checkout string
}
