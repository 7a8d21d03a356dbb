package client

import (
	"context"
	"os"

	"github.com/quarrylabs/quarry/internal/content"
)

// Withhold has each upload refused that would include the file of a credential, since every user can read the cache.
// It must come before the first call.
func (c *Client) Withhold(path string) { c.store = withholdingStore{c.store, path} }

type withholdingStore struct {
	store
	path string
}

func (s withholdingStore) check(bundle *content.Bundle) error {
	var text []byte
	if info, err := os.Stat(s.path); err == nil && info.Mode().IsRegular() { // and no pipe
		text, _ = os.ReadFile(s.path) // anew, since it renews itself
	}
	if _, _, has := bundle.Peek(content.Sum(text)); has && len(text) > 0 {
		return inputErrorf("the files to upload include your credential, %s, and any user could read its key: "+
			"move it out of them", s.path)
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
