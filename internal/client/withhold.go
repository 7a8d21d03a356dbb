package client

import (
	"context"
	"os"

	"github.com/quarrylabs/quarry/internal/content"
)

// Withhold has each upload refused that would include the file of a credential, since every user can read the cache.
// It must come before the first call.
func (c *Client) Withhold(paths ...string) { c.store = withholdingStore{c.store, paths} }

type withholdingStore struct {
	store
	paths []string
}

func (s withholdingStore) check(bundle *content.Bundle) error {
	for _, path := range s.paths {
		var text []byte
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() { // and no pipe
			text, _ = os.ReadFile(path) // anew, since it renews itself
		}
		if _, _, has := bundle.Peek(content.Sum(text)); has && len(text) > 0 {
			return inputErrorf("the files to upload include your credential, %s, and any user could read its key: "+
				"move it out of them", path)
		}
	}
	return nil
}

func (s withholdingStore) Upload(ctx context.Context, b *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	if err := s.check(b); err != nil {
		return nil, err
	}
	return s.store.Upload(ctx, b, roots)
}

func (s withholdingStore) UploadThoroughly(
	ctx context.Context, b *content.Bundle, roots []content.Ref,
) (*content.Upload, error) {
	if err := s.check(b); err != nil {
		return nil, err
	}
	return s.store.UploadThoroughly(ctx, b, roots)
}
