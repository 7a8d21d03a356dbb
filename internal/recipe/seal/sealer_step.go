package seal

import (
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// addSealer follows the step that was just read with its sealer, if it has one: see step.SealingDir.
// References go on naming the generator, and the evaluator passes from there to the sealer.
func (p *parser) addSealer(generator draftStep) {
	command := p.step.Sealer()
	if command == nil || generator.command == "" {
		return
	}
	sealer := generator
	sealer.name, sealer.command, sealer.outputs = step.SealerName(generator.name), command.Encode(), nil
	sealer.hash, sealer.startsRun = hashOf(sealer.name), startsRun(sealer.name)
	take := func(path, output string) use {
		number, _ := p.referenceOf.insert(generator.hash, func(int32) bool { return false })
		reference := draftReference{start: generator.name, hash: generator.hash, output: output, offset: generator.offset}
		p.references, p.spellings = append(p.references, reference), append(p.spellings, "") // no text may find it
		return use{path, number, generator.offset}
	}
	sealer.inputs = append(slices.Clone(generator.inputs),
		take(step.SealingChanges, step.WorkspaceOutput), take(step.SealingRemoved, step.RemovedOutput))
	slices.SortStableFunc(sealer.inputs, func(a, b use) int { return strings.Compare(a.name, b.name) })
	p.steps = append(p.steps, sealer)
}
