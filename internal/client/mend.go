package client

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// mendSources uploads what the cache has lost below the marks that an upload has trusted.
// Each blob costs a bucket a request: see journal/bugs/marks-over-lost-sources.md.
func (c *Client) mendSources(ctx context.Context, sealed *Sealed, upload *content.Upload) error {
	digests := sealed.blobs()
	if len(digests) <= upload.Sent {
		return nil
	}
	// A wrong miss costs only a closer look, so no silent node is waited for.
	sizes, err := c.store.Sizes(content.WithPresumption(ctx, new(content.Presumption)), digests)
	if err == nil && slices.Contains(sizes, -1) {
		_, err = c.Restore(ctx, sealed)
	}
	return err
}

// blobs returns the recipe and all that it uploads.
func (s *Sealed) blobs() []content.Digest {
	digests, seen := []content.Digest{s.recipe.Digest}, map[content.Digest]bool{}
	for i := 0; i < len(digests); i++ {
		if _, isTree, _ := s.bundle.Peek(digests[i]); !isTree {
			continue
		}
		for _, ref := range s.bundle.Get(digests[i]).Below() {
			if _, _, own := s.bundle.Peek(ref.Digest); own && !seen[ref.Digest] {
				digests, seen[ref.Digest] = append(digests, ref.Digest), true
			}
		}
	}
	return digests
}
