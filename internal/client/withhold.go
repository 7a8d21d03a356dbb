package client

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/enrol"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// keyLine finds the first line of a private key, in PEM or in JSON. That line is in no other key.
var keyLine = lazy.Regexp(`BEGIN PRIVATE KEY-----(?:\s|\\[rn])+([A-Za-z0-9+/]{64})`)

const keyLineBytes = trust.KeyLineBytes

// Withhold has each upload refused that would send one of the user's keys, since every user can read the cache. Those
// are the credential's, the one for gateways, and any that the files at paths have or have had.
// It must come before the first call.
func (c *Client) Withhold(paths ...string) { c.store = withholdingStore{c.store, c.credential, paths} }

type withholdingStore struct {
	store
	credential trust.Credential
	paths      []string
}

// guard has each blob searched as it is sent, so a file that the cache holds is still not read.
func (s withholdingStore) guard(bundle *content.Bundle) error {
	derived, err := s.credential.GatewayKey()
	if err != nil {
		return err
	}
	secrets := append(privateKeyText(derived), s.credential.Key...)
	for _, path := range s.paths {
		var text []byte
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() { // and no pipe
			text, _ = os.ReadFile(path) // anew, since it renews itself
		}
		if _, _, has := bundle.Peek(content.Sum(text)); has && len(text) > 0 { // even if it has leaked already
			return inputErrorf("%s: %w", path, errHasKey)
		}
		secrets = append(secrets, text...)
	}
	var keys []trust.KeyMark
	for _, found := range keyLine().FindAllSubmatch(secrets, -1) {
		keys = append(keys, trust.MarkOf(found[1]))
	}
	for _, path := range s.paths { // after the files, so that a renewal in between hides nothing
		keys = append(keys, enrol.EarlierKeys(path)...)
	}
	bundle.Screen(func(blob io.ReadCloser) io.ReadCloser { return &keySearch{ReadCloser: blob, keys: keys} })
	return nil
}

var errHasKey = inputErrorf("it has a key of your credential, which any user could read: " +
	"move it out of the files to upload")

// A keySearch is a reader that fails before it has given the whole of a key.
type keySearch struct {
	io.ReadCloser
	keys []trust.KeyMark
	tail []byte // of what it has given
}

func (s *keySearch) Read(buffer []byte) (int, error) {
	n, err := s.ReadCloser.Read(buffer)
	seam := slices.Concat(s.tail, buffer[:min(n, keyLineBytes)])
	if s.finds(seam) || s.finds(buffer[:n]) {
		return 0, errHasKey
	}
	s.tail = tailOf(append(s.tail, tailOf(buffer[:n])...))
	return n, err
}

func (s *keySearch) finds(text []byte) bool {
	for _, start := range trust.KeyLineStarts {
		for rest := text; ; rest = rest[1:] {
			at := bytes.Index(rest, start)
			if at < 0 || len(rest)-at < keyLineBytes {
				break
			}
			if rest = rest[at:]; slices.Contains(s.keys, trust.MarkOf(rest[:keyLineBytes])) {
				return true
			}
		}
	}
	return false
}

func tailOf(text []byte) []byte { return text[max(0, len(text)-keyLineBytes):] }

func (s withholdingStore) Upload(ctx context.Context, b *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	if err := s.guard(b); err != nil {
		return nil, err
	}
	return s.store.Upload(ctx, b, roots)
}

func (s withholdingStore) UploadThoroughly(
	ctx context.Context, b *content.Bundle, roots []content.Ref,
) (*content.Upload, error) {
	if err := s.guard(b); err != nil {
		return nil, err
	}
	return s.store.UploadThoroughly(ctx, b, roots)
}
