package staging

import (
	"context"

	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

// leastMeanBytes tells the inputs of a link or an archive, which are read whole, from a tree of sources.
const leastMeanBytes = 64 << 10

// ReadAhead follows Prefetch. It brings large inputs into the kernel's cache, where a step finds those that it has at
// the same paths. A failure costs only time.
func (s *Stager) ReadAhead(ctx context.Context, inputs *trees.Tree) {
	if s.Views == nil || inputs.Bytes <= mostCopiedBytes || inputs.Bytes < inputs.Files*leastMeanBytes ||
		inputs.Bytes > s.Sandbox.Limits().MemoryBytes || !s.Blobs.Fits(inputs.Files, inputs.Bytes) {
		return
	}
	if s.readingAhead.Acquire(ctx, 1) != nil {
		return
	}
	defer s.readingAhead.Release(1)
	view, err := s.Views.Inputs(ctx, inputs)
	if err != nil {
		return
	}
	defer view.Release()
	if unread := view.Unread(); len(unread) > 0 && view.Await("") == nil {
		s.Sandbox.ReadAhead(ctx, sandbox.Dir{Name: view.Name()}, unread)
	}
}
