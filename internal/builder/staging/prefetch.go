package staging

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/trees"
)

// minPrefetchedWeight is the size from which a part's layer is built ahead. A step writes fewer entries in a few milliseconds.
const minPrefetchedWeight = 512

// Prefetch fetches the inputs' files and builds the layers that they would need, so that staging inputs like them is quick.
func (s *Stager) Prefetch(ctx context.Context, inputs *trees.Inputs) error {
	parts, err := split(inputs)
	if err != nil {
		return err
	}
	// The files come first: a layer that is being built claims all of its own at once, and outlives ctx.
	if err := s.blobs.Prefetch(ctx, appendFiles(nil, patch(inputs.Root, s.bases(parts)))); err != nil {
		return err
	}
	for i, part := range parts {
		if part.Weight < minPrefetchedWeight {
			continue
		}
		l := s.acquire(part, false, i == 0)
		err := l.await(ctx)
		if s.release(l); err != nil {
			return err
		}
	}
	return nil
}

// bases returns the trees of the layers that resemble parts, top first.
func (s *Stager) bases(parts []*trees.Tree) (stack []*trees.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, part := range slices.Backward(parts) {
		if base, _ := s.nearest(part); base != nil {
			stack = append(stack, base.tree)
		}
	}
	return stack
}
