package speculate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// sealerOf returns a page with the sealer that a workspace generator will have if it repeats some earlier outputs.
func sealerOf(generator *step.Task, outputs []content.Entry) (*recipe.Page, error) {
	command, err := generator.Command.Decode()
	changes := content.Find(outputs, step.WorkspaceOutput)
	if err != nil || command.Sealer() == nil || changes == nil {
		return nil, ErrNoGuess
	}
	removed := cmp.Or(content.Find(outputs, step.RemovedOutput), new(content.File(content.Empty, false)))
	mounts := append(slices.Clone(generator.Inputs),
		content.Mount{Path: step.SealingChanges, Node: *changes}, content.Mount{Path: step.SealingRemoved, Node: *removed})
	slices.SortStableFunc(mounts, func(a, b content.Mount) int { return strings.Compare(a.Path, b.Path) })
	sealer := recipe.Step{Name: step.SealerName(generator.Name), Command: command.Sealer().Encode()}
	page, numbers := new(recipe.Page), map[content.Node]int32{}
	for _, mount := range mounts {
		if mount.Node.Kind == content.KindLink { // which no recipe can name
			return nil, ErrNoGuess
		} else if _, known := numbers[mount.Node]; !known {
			numbers[mount.Node] = int32(len(page.References))
			page.References = append(page.References, recipe.Reference{Content: mount.Node})
		}
		sealer.Inputs = append(sealer.Inputs, recipe.Input{Path: mount.Path, Reference: numbers[mount.Node]})
	}
	page.Steps = []recipe.Step{sealer}
	return page, nil
}
