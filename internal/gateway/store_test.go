package gateway

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
)

// A receipting cache gives a receipt for every call.
type receipting struct{ contenttest.Store }

var someReceipts = []content.Receipt{{Node: "cache-1"}}

func (*receipting) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return &content.Upload{Receipts: someReceipts}, nil
}

func (*receipting) Retain(context.Context, []content.Ref) ([]content.Receipt, []content.Ref, error) {
	return someReceipts, nil, nil
}

func TestNothingIsConfirmedOnStaleReceipts(t *testing.T) {
	blob := content.BytesBlob([]byte("text"))
	calls := map[string]func(context.Context, *blobs) error{
		"an upload": func(ctx context.Context, b *blobs) error { return b.write(ctx, blob) },
		"a stamp": func(ctx context.Context, b *blobs) error {
			_, err := b.missing(ctx, []content.Ref{blob.Ref})
			return err
		},
	}
	for name, call := range calls {
		synctest.Test(t, func(t *testing.T) {
			refusals := 1 << 20
			b := newBlobs(t.Context(), &store{new(receipting), func(context.Context, []content.Receipt) (bool, error) {
				refusals--
				return refusals >= 0, nil
			}}, newLookout())
			if err := call(t.Context(), b); !errors.Is(err, content.ErrUnavailable) || b.isStamped(blob.Ref) {
				t.Errorf("%s whose receipts stay stale gave %v", name, err)
			}
			refusals = 2
			if err := call(t.Context(), b); err != nil || refusals != -1 || !b.isStamped(blob.Ref) {
				t.Errorf("%s gave %v, with %d refusals left", name, err, refusals)
			}
		})
	}
}

// In a silent cache, only a call that waits finds all of a blob.
type silent struct{ contenttest.Store }

func presumes(ctx context.Context) bool {
	p := content.PresumptionOf(ctx)
	if p != nil {
		p.Note(true)
		p.Weak.Store(true)
	}
	return p != nil
}

func (s *silent) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	if presumes(ctx) {
		return &content.MissingError{Refs: refs}
	}
	return s.Store.Fetch(ctx, refs, receive)
}

func (s *silent) Copy(ctx context.Context, ref content.Ref, to io.Writer) error {
	if presumes(ctx) {
		data, _ := s.Get(ref.Digest)
		_, err := to.Write(data[:2])
		return errors.Join(err, &content.MissingError{Refs: []content.Ref{ref}})
	}
	return s.Store.Copy(ctx, ref, to)
}

func (s *silent) Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	if presumes(ctx) {
		return nil, refs, nil
	}
	return s.Store.Retain(ctx, refs)
}

func TestABlobOnSilentNodesIsMissingOnlyForAnUploader(t *testing.T) {
	nodes, ctx := new(silent), t.Context()
	ref, b := nodes.Put([]byte("text")), newBlobs(ctx, &store{cache: nodes}, newLookout())
	if missing, err := b.unsent(ctx, []content.Ref{ref}); err != nil || len(missing) != 1 {
		t.Errorf("an uploader is told %v, %v", missing, err)
	}
	if data, err := b.readOne(ctx, ref); err != nil || string(data) != "text" {
		t.Errorf("a read gave %q, %v", data, err)
	}
	var copied strings.Builder
	if err := b.store.copy(ctx, ref, &copied); err != nil || copied.String() != "text" {
		t.Errorf("a copy gave %q, %v", copied.String(), err)
	}
	if missing, err := b.missing(ctx, []content.Ref{ref}); err != nil || len(missing) > 0 {
		t.Errorf("a hit lacks %v, %v", missing, err)
	}
}
