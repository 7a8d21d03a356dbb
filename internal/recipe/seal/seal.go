// Package seal turns a recipe's JSON into its sealed form.
package seal

import (
	"context"
	"errors"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// Seal seals the recipe file at path, and adds the roots and pages of it and of
// the recipe files that it uses to the bundle. A fault of the recipe is an *Error.
//
// A file whose bytes are already a sealed recipe is adopted as it is. Those bytes
// may be forged, so before an upload vouches for them, use a Sealer and call Verify.
func Seal(ctx context.Context, files Files, path string, bundle *content.Bundle) (content.Node, *recipe.Root, error) {
	return NewSealer(files, bundle).Seal(ctx, path)
}

// A Sealer seals recipe files, each once.
type Sealer struct{}

// NewSealer returns a Sealer that adds what it makes to bundle.
func NewSealer(files Files, bundle *content.Bundle) *Sealer { return &Sealer{} }

// Seal is as the function Seal.
func (s *Sealer) Seal(ctx context.Context, path string) (content.Node, *recipe.Root, error) {
	return content.Node{}, nil, errors.ErrUnsupported
}

// Adopted lists the recipes that were found already sealed.
func (s *Sealer) Adopted() []content.Ref { return nil }

// Verify checks that all that is below the adopted recipes is well formed and in
// the store. If not, the error is an *Error. With none adopted, it costs nothing.
func (s *Sealer) Verify(ctx context.Context, store content.Store) error { return errors.ErrUnsupported }
