package client

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/wire"
)

// needs is what a finished build's recipes say that it needed. A list of its steps has less: nothing that
// was stopped or never reached, and one name for each identity.
type needs struct {
	steps map[*recipe.Step]bool
	// partial says that a recipe was never generated, or is gone, so its steps are not known.
	partial bool

	client    *Client
	generated map[[2]string][]content.Ref // by step and output; steps of several recipes may share a name
	recipes   map[content.Ref]*openRecipe
	followed  map[*recipe.Reference][]content.Ref
	queue     []func() error
}

type openRecipe struct {
	*recipe.Root
	pages []*recipe.Page
}

func (c *Client) needsOf(ctx context.Context, request *wire.BuildRequest, steps []Step) (*needs, error) {
	n := &needs{
		steps: map[*recipe.Step]bool{}, client: c, generated: map[[2]string][]content.Ref{},
		recipes: map[content.Ref]*openRecipe{}, followed: map[*recipe.Reference][]content.Ref{},
	}
	for _, s := range steps {
		for i := 0; s.Entry != nil && i < len(s.Entry.Outputs); i++ {
			if output := s.Entry.Outputs[i]; output.Kind == content.KindRecipe {
				key := [2]string{s.Name, output.Name}
				n.generated[key] = append(n.generated[key], output.Ref)
			}
		}
	}
	top, err := n.open(ctx, wire.ToRef(request.GetRecipe()))
	for i := 0; err == nil && i < len(top.Outputs); i++ {
		if target := request.GetTarget(); target == nil || string(target) == top.Outputs[i].Name {
			_, err = n.follow(ctx, top, &top.Outputs[i].Reference)
		}
	}
	for i := 0; err == nil && i < len(n.queue); i++ {
		err = n.queue[i]()
	}
	return n, err
}

// open gives a recipe that is gone as one with no outputs.
func (n *needs) open(ctx context.Context, ref content.Ref) (*openRecipe, error) {
	if r := n.recipes[ref]; r != nil {
		return r, nil
	}
	r, err := n.client.openRecipe(ctx, ref)
	if _, gone := errors.AsType[*content.MissingError](err); gone {
		r, n.partial, err = &openRecipe{Root: &recipe.Root{}}, true, nil
	}
	n.recipes[ref] = r
	return r, err
}

func (c *Client) openRecipe(ctx context.Context, ref content.Ref) (*openRecipe, error) {
	r := new(openRecipe)
	err := c.store.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) (err error) {
		r.Root, err = recipe.DecodeRoot(data)
		return err
	})
	if err != nil {
		return nil, err
	}
	r.pages = append([]*recipe.Page{r.First}, make([]*recipe.Page, len(r.Pages))...)
	refs, places := make([]content.Ref, len(r.Pages)), map[content.Ref]int{}
	for i, page := range r.Pages {
		refs[i], places[page.Ref] = page.Ref, i+1
	}
	return r, c.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) (err error) {
		r.pages[places[ref]], err = recipe.DecodePage(data)
		return err
	})
}

// follow returns the recipes that a reference may stand for.
func (n *needs) follow(ctx context.Context, in *openRecipe, reference *recipe.Reference) ([]content.Ref, error) {
	found, followed := n.followed[reference]
	if followed {
		return found, nil
	}
	n.followed[reference] = nil // a cycle ends here
	if reference.Step != "" {
		n.need(ctx, in, reference.Step)
		found = n.generated[[2]string{reference.Step, reference.Output}]
	} else if reference.Content.Kind == content.KindRecipe {
		found = []content.Ref{reference.Content.Ref}
	}
	for _, selection := range reference.Selections {
		if len(selection.Path) > 0 {
			return nil, nil
		}
		recipes := found
		found, n.partial = nil, n.partial || len(recipes) == 0
		for _, ref := range recipes {
			below, err := n.open(ctx, ref)
			if err != nil {
				return nil, err
			}
			if output := below.Output(selection.Output); output != nil {
				more, err := n.follow(ctx, below, output)
				if err != nil {
					return nil, err
				}
				found = append(found, more...)
			}
		}
	}
	n.followed[reference] = found
	return found, nil
}

func (n *needs) need(ctx context.Context, in *openRecipe, name string) {
	page := in.pages[sort.Search(len(in.Pages), func(i int) bool { return in.Pages[i].FirstName > name })]
	at, found := slices.BinarySearchFunc(page.Steps, name, func(s recipe.Step, name string) int {
		return strings.Compare(s.Name, name)
	})
	if !found || n.steps[&page.Steps[at]] {
		return
	}
	n.steps[&page.Steps[at]] = true
	n.queue = append(n.queue, func() error {
		for _, input := range page.Steps[at].Inputs {
			if _, err := n.follow(ctx, in, &page.References[input.Reference]); err != nil {
				return err
			}
		}
		return nil
	})
}
