package seal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

func (s *Sealer) adopt(file string, data []byte, root *recipe.Root) *sealedFile {
	sealed := s.addRoot(file, data, root, root.Below())
	sealed.root, s.adopted = root, append(s.adopted, sealed)
	return sealed
}

// Verify checks that all that is below the adopted recipes is well formed and in
// the store. If not, the error is an *Error. With none adopted, it costs nothing.
//
// It skips the recipes in trusted, which the caller knows to be whole: a step's
// inputs, for example.
func (s *Sealer) Verify(ctx context.Context, store content.Store, trusted ...content.Ref) error {
	return s.walkAdopted(ctx, store, trusted, (*closure).checkFiles)
}

// Retain is Verify that also makes all of that as durable as an upload would, and returns the receipts.
// The client has no copy of it, so it gets the whole retention time, however briefly the build is kept.
func (s *Sealer) Retain(ctx context.Context, store content.Store) (receipts []content.Receipt, err error) {
	ctx = content.Backdated(ctx, 0)
	err = s.walkAdopted(ctx, store, nil, func(c *closure, ctx context.Context) error {
		more, missing, err := store.Retain(ctx, slices.Concat(c.trees, c.files))
		if receipts = append(receipts, more...); err == nil && len(missing) > 0 {
			return &content.MissingError{Refs: missing}
		}
		return err
	})
	return receipts, err
}

// walkAdopted opens the trees below each adopted recipe, and leaves it to finish to look for the files.
func (s *Sealer) walkAdopted(ctx context.Context, store content.Store, trusted []content.Ref, finish func(*closure, context.Context) error) error {
	c := closure{store: store, seen: map[part]bool{}}
	for _, sealed := range s.adopted {
		if slices.Contains(trusted, sealed.node.Ref) {
			continue
		}
		c.trees, c.files = nil, nil
		c.addRoot(sealed.root)
		err := c.walk(ctx)
		if err == nil && len(c.trees)+len(c.files) > 0 {
			err = finish(&c, ctx)
		}
		if _, missing := errors.AsType[*content.MissingError](err); missing || errors.Is(err, errForged) {
			message := fmt.Sprintf("the file is already sealed, but the cluster does not hold what it refers to: %v", err)
			return &Error{Failure: step.InvalidRecipe, File: sealed.file, Message: shorten(message)}
		}
		if err != nil {
			return err
		}
	}
	return walkStored(ctx, store, s.stored, finish)
}

var errForged = errors.New("not what it is said to be")

// A part is a blob, and what it must be.
type part struct {
	recipe.PageRef              // of which only a page has more than the Ref
	kind           content.Kind // 0 for a page
}

// A closure walks down from sealed recipes, one level in each round trip.
type closure struct {
	store   content.Store
	seen    map[part]bool
	trees   []content.Ref
	files   []content.Ref
	pending map[content.Ref][]part
}

func (c *closure) add(p part) {
	if c.seen[p] || (p.Ref == content.Empty && (p.kind == content.KindFile || p.kind == content.KindDirectory)) {
		return
	}
	if c.seen[p] = true; p.kind == content.KindFile {
		c.files = append(c.files, p.Ref)
		return
	}
	if c.pending == nil {
		c.pending = map[content.Ref][]part{}
	}
	c.trees, c.pending[p.Ref] = append(c.trees, p.Ref), append(c.pending[p.Ref], p)
}

// addNode takes the zero Node of a reference to a step too.
func (c *closure) addNode(node content.Node) {
	if node.Kind != 0 && node.Kind != content.KindLink {
		c.add(part{recipe.PageRef{Ref: node.Ref}, node.Kind})
	}
}

func (c *closure) addRoot(root *recipe.Root) {
	c.addPage(root.First)
	for _, page := range root.Pages {
		c.add(part{PageRef: page})
	}
	for i := range root.Outputs {
		c.addNode(root.Outputs[i].Reference.Content)
	}
}

func (c *closure) addPage(page *recipe.Page) {
	for i := range page.References {
		c.addNode(page.References[i].Content)
	}
}

func (c *closure) walk(ctx context.Context) error {
	var mu sync.Mutex
	for len(c.pending) > 0 {
		level := c.pending
		c.pending = nil
		err := c.store.Fetch(ctx, slices.Collect(maps.Keys(level)), func(ref content.Ref, data []byte) error {
			mu.Lock()
			defer mu.Unlock()
			for _, p := range level[ref] {
				if err := c.open(p, data); err != nil {
					return fmt.Errorf("%s is %w: %w", ref.Digest, errForged, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *closure) open(p part, data []byte) error {
	switch p.kind {
	case content.KindDirectory:
		directory, err := content.DecodeDirectory(data)
		if err != nil {
			return err
		}
		for i := range directory.Entries {
			c.addNode(directory.Entries[i].Node)
		}
	case content.KindRecipe:
		root, err := recipe.DecodeRoot(data)
		if err != nil {
			return err
		}
		c.addRoot(root)
	default:
		page, err := recipe.DecodePage(data)
		if err != nil {
			return err
		}
		if len(page.Steps) != p.Steps || page.Steps[0].Name != p.FirstName {
			return recipe.ErrMalformed
		}
		c.addPage(page)
	}
	return nil
}

func (c *closure) checkFiles(ctx context.Context) error {
	files := c.files
	if len(files) == 0 {
		return nil
	}
	digests := make([]content.Digest, len(files))
	for i, file := range files {
		digests[i] = file.Digest
	}
	sizes, err := c.store.Sizes(ctx, digests)
	if err != nil {
		return err
	}
	for i, file := range files {
		if sizes[i] != file.Size {
			return &content.MissingError{Refs: []content.Ref{file}}
		}
	}
	return nil
}
