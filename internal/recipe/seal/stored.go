package seal

import (
	"context"
	"errors"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A storedUse is the first reference to some content that the cluster should hold.
type storedUse struct {
	node content.Node
	file source
	at   place
}

// cutStored splits off the stored content with which a reference begins. That is never a recipe,
// so text with a ^ that selects is a step's output, whatever the step is called.
func cutStored(text string) (stored, path string, ok bool) {
	stored, _, _ = strings.Cut(text, "/")
	if _, ok := recipe.ParseStored(stored); !ok {
		return "", "", false
	}
	_, selection := cutPath(text)
	return stored, text[len(stored):], selection == ""
}

// isStored tells stored content, and the program, from the other references that count as local.
func (r *draftReference) isStored() bool { return r.isLocal() && !recipe.IsLocal(r.start) }

// isClients reports whether r is to what only a client's Files have: its program, or git's answers.
func (r *draftReference) isClients() bool {
	return r.start == recipe.ProgramReference || strings.HasPrefix(r.start, recipe.GitReference)
}

func (s *Sealer) resolveStored(d *draft, section *placedSection, reference int32) error {
	r := &section.references[reference]
	at := section.origin + r.offset
	if !s.TakesStored {
		return d.fault(step.InvalidRecipe, at, "a generated recipe cannot name stored content: give it to the generator")
	}
	node, _ := recipe.ParseStored(r.start)
	section.nodes[reference], s.stored = &node, append(s.stored, storedUse{node, d.source, at})
	return nil
}

// walkStored is walkAdopted for stored content. It takes all together, and halves them only to find one to blame.
func walkStored(
	ctx context.Context, store content.Store, uses []storedUse, finish func(*closure, context.Context) error,
) error {
	c := closure{store: store, seen: map[part]bool{}}
	for _, use := range uses {
		c.addNode(use.node)
	}
	err := c.walk(ctx)
	if err == nil && len(c.seen) > 0 {
		err = finish(&c, ctx)
	}
	if _, missing := errors.AsType[*content.MissingError](err); !missing && !errors.Is(err, errForged) {
		return err
	} else if len(uses) == 1 {
		return uses[0].file.fault(step.InvalidRecipe, uses[0].at,
			"the cluster does not hold all of this content; store it with 'quarry put': %v", err)
	}
	if err := walkStored(ctx, store, uses[:len(uses)/2], finish); err != nil {
		return err
	}
	return walkStored(ctx, store, uses[len(uses)/2:], finish)
}
