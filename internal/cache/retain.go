package cache

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// Retain implements content.Store. Asking for a receipt is what stamps a blob. One
// that fewer than a quorum of its owners have is read from wherever it is, and written again.
func (c *Client) Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref content.Ref) bool { return ref == content.Empty })
	for {
		var receipts receipts
		scarce, err := c.absent(ctx, refs, scrutiny{}, &receipts)
		if err != nil {
			return nil, nil, err
		}
		var mu sync.Mutex
		var missing []content.Ref
		batches := cutBatches(scarce)
		err = inParallel(ctx, len(batches), func(ctx context.Context, index int) error {
			err := c.rewrite(ctx, batches[index], &receipts)
			if gone, some := errors.AsType[*content.MissingError](err); some {
				mu.Lock()
				defer mu.Unlock()
				missing, err = append(missing, gone.Refs...), nil
			}
			return err
		})
		if list, consistent := receipts.list(); consistent || err != nil {
			return list, missing, err
		}
	}
}

// rewrite makes those of a batch durable that some node has. Like Fetch, it lists the others in its error.
func (c *Client) rewrite(ctx context.Context, batch []content.Ref, receipts *receipts) error {
	var bundle content.Bundle
	if ref := batch[0]; chunk.Large(ref.Size) {
		bundle.Add(&content.Blob{Ref: ref, Open: func() (io.ReadCloser, error) {
			reader, writer := io.Pipe()
			go func() { writer.CloseWithError(c.Copy(ctx, ref, writer)) }()
			return reader, nil
		}})
		return c.write(ctx, &bundle, batch, false, receipts)
	}
	fetching := c.Fetch(ctx, batch, func(_ content.Ref, data []byte) error {
		bundle.Add(content.BytesBlob(data))
		return nil
	})
	found := slices.DeleteFunc(slices.Clone(batch), func(ref content.Ref) bool { return bundle.Get(ref.Digest) == nil })
	if len(found) > 0 {
		if err := c.write(ctx, &bundle, found, false, receipts); err != nil {
			return err
		}
	}
	return fetching
}
