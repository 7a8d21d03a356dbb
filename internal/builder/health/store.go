package health

import (
	"context"
	"io"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Store tells a Monitor of another store's transfers. Whoever reads files for an upload must call Moved itself.
type Store struct {
	content.Store
	Monitor *Monitor
	// Reading gives the context for each read.
	Reading func(context.Context) context.Context
}

// Fetch implements content.Store.
func (s Store) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	defer s.Monitor.Begin(Fetch)()
	return s.Store.Fetch(s.Reading(ctx), refs, func(ref content.Ref, data []byte) error {
		s.Monitor.Moved(len(data))
		return receive(ref, data)
	})
}

// Copy implements content.Store.
func (s Store) Copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	defer s.Monitor.Begin(Fetch)()
	return s.Store.Copy(s.Reading(ctx), ref, io.MultiWriter(counter{s.Monitor}, w))
}

// Upload implements content.Store.
func (s Store) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	defer s.Monitor.Begin(Upload)()
	return s.Store.Upload(ctx, bundle, roots)
}

type counter struct{ *Monitor }

func (c counter) Write(data []byte) (int, error) {
	c.Moved(len(data))
	return len(data), nil
}
