package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"path"
	"sync/atomic"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/content"
)

const anchorsFolder = "anchors"

// ErrNoAnchor says that the bucket is not the one that a node has used, or has lost its objects.
var ErrNoAnchor = errors.New("the bucket is empty, or is not the one that this cluster has used")

// An anchor is an empty object with a random name. A node writes it once, and knows its bucket by it from then on.
// A bucket's name would not do: a server that has come up without its data has that too.
type anchor struct {
	name atomic.Pointer[string] // nil before Moor, and "" while the store has none
	gone atomic.Bool
}

// Moor ties the store to the bucket that has an anchor, or with "" makes a new one. Call it before any other use.
// In a bucket that takes no writes it shares another node's, or else makes its own before its first write.
func (s *Store) Moor(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, provePatience)
	defer cancel()
	if name == "" && !s.unproven.Load() {
		return s.makeAnchor(ctx)
	} else if name == "" {
		keys, err := s.list(ctx, s.anchorKey("")+"/")
		if err != nil {
			return err
		}
		for _, key := range keys {
			_, name = path.Split(key) // the folder itself may come first
		}
	}
	s.anchor.name.Store(&name)
	return s.checkAnchor(ctx)
}

// moorLate follows the proof of a bucket that took no writes at first.
func (s *Store) moorLate(ctx context.Context) error {
	if s.anchor.name.Load() == nil || s.Anchor() != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, provePatience)
	defer cancel()
	return s.makeAnchor(ctx)
}

func (s *Store) makeAnchor(ctx context.Context) error {
	name := rand.Text()
	if err := s.put(ctx, s.anchorKey(name), nil, content.Empty.Digest); err != nil {
		return err
	}
	s.anchor.name.Store(&name)
	return s.checkAnchor(ctx)
}

// Anchor returns the name of the store's anchor, or "".
func (s *Store) Anchor() string { return *cmp.Or(s.anchor.name.Load(), new("")) }

// FindAnchor returns ErrNoAnchor if the bucket says that it lacks one. Any bucket has "".
func (s *Store) FindAnchor(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	err := s.reading.doFirst(ctx, func() error {
		body, _, _, err := s.s3.GetObject(ctx, s.place.Name, s.anchorKey(name), minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		return body.Close()
	})
	if isAbsent(err) {
		return ErrNoAnchor
	}
	return err
}

func (s *Store) anchorKey(name string) string { return path.Join(s.place.Prefix, anchorsFolder, name) }

func (s *Store) checkAnchor(ctx context.Context) error {
	err := s.FindAnchor(ctx, s.Anchor())
	if errors.Is(err, ErrNoAnchor) {
		s.anchor.gone.Store(true)
		s.seen.InvalidateAll() // some of it may have been written to the wrong bucket
	} else if err == nil {
		s.anchor.gone.Store(false)
	}
	return err
}
