// Package contenttest provides a content.Store in memory, for tests.
package contenttest

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Store keeps blobs in memory. Its zero value is ready, and it is safe for concurrent use.
type Store struct {
	mu    sync.Mutex
	blobs map[content.Digest][]byte
}

var _ content.Store = (*Store)(nil)

// Put stores data and returns its Ref.
func (s *Store) Put(data []byte) content.Ref {
	ref := content.RefOf(data)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blobs == nil {
		s.blobs = map[content.Digest][]byte{}
	}
	s.blobs[ref.Digest] = bytes.Clone(data)
	return ref
}

// Get returns a copy of a blob's bytes.
func (s *Store) Get(digest content.Digest) ([]byte, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	data, ok := s.blobs[digest]
	return bytes.Clone(data), ok || digest == content.Empty.Digest
}

// Delete loses a blob.
func (s *Store) Delete(digest content.Digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.blobs, digest)
}

// Fetch implements content.Store.
func (s *Store) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	var missing []content.Ref
	seen := map[content.Ref]bool{}
	for _, ref := range refs {
		if seen[ref] {
			continue
		}
		seen[ref] = true
		if data, ok := s.Get(ref.Digest); !ok || int64(len(data)) != ref.Size {
			missing = append(missing, ref)
		} else if err := receive(ref, data); err != nil {
			return err
		}
	}
	if missing != nil {
		return &content.MissingError{Refs: missing}
	}
	return ctx.Err()
}

// Copy implements content.Store.
func (s *Store) Copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	return s.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) error {
		_, err := w.Write(data)
		return err
	})
}

// Sizes implements content.Store.
func (s *Store) Sizes(ctx context.Context, digests []content.Digest) ([]int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sizes := make([]int64, len(digests))
	for i, digest := range digests {
		sizes[i] = -1
		if data, ok := s.blobs[digest]; ok || digest == content.Empty.Digest {
			sizes[i] = int64(len(data))
		}
	}
	return sizes, ctx.Err()
}

// Upload implements content.Store. It gives no receipts.
func (s *Store) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	upload := &content.Upload{}
	seen := map[content.Digest]bool{}
	for queue := append([]content.Ref(nil), roots...); len(queue) > 0; queue = queue[1:] {
		blob := bundle.Get(queue[0].Digest)
		if blob == nil || seen[blob.Digest] {
			continue
		}
		seen[blob.Digest] = true
		data, err := readAll(blob)
		if err != nil || content.RefOf(data) != blob.Ref {
			return nil, &content.ChangedError{Origin: blob.Origin}
		}
		s.Put(data)
		if blob.Below != nil {
			upload.Trees = append(upload.Trees, blob.Digest)
			queue = append(queue, blob.Below()...)
		}
	}
	return upload, ctx.Err()
}

// Retain implements content.Store. It gives no receipts.
func (s *Store) Retain(ctx context.Context, refs []content.Ref) (_ []content.Receipt, missing []content.Ref, err error) {
	for _, ref := range refs {
		if _, ok := s.Get(ref.Digest); !ok {
			missing = append(missing, ref)
		}
	}
	return nil, missing, ctx.Err()
}

// Suggest implements content.Store.
func (s *Store) Suggest(context.Context, *content.Upload) {}

func readAll(blob *content.Blob) ([]byte, error) {
	reader, err := blob.Open()
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	return io.ReadAll(reader)
}

// UploadThoroughly implements content.Store.
func (s *Store) UploadThoroughly(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return s.Upload(ctx, bundle, roots)
}
