package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/quarrylabs/quarry/internal/content"
)

// spoolAbove is the size, in bytes, past which Cat holds a blob on disk instead of in memory.
const spoolAbove = 32 << 20

// Store returns the cluster's cache.
func (c *Client) Store() content.Store { return c.store }

// confirmed returns err, unless that calls a blob missing which may yet come back.
func (c *Client) confirmed(ctx context.Context, err error) error {
	if missing, ok := errors.AsType[*content.MissingError](err); ok {
		return cmp.Or(c.store.ConfirmMissing(ctx, missing.Refs), err)
	}
	return err
}

// Cat writes a blob to w, starting only once all of it is verified. If there is
// no such blob, the error is a *content.MissingError.
func (c *Client) Cat(ctx context.Context, digest content.Digest, w io.Writer) error {
	ref, err := c.measure(ctx, digest)
	switch {
	case err != nil:
		return err
	case ref.Size > spoolAbove:
		return c.confirmed(ctx, c.spool(ctx, ref, w))
	}
	return c.confirmed(ctx, c.store.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) error {
		_, err := w.Write(data)
		return err
	}))
}

// unnamedFile returns a temporary file that goes away however the process ends.
func unnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "quarry-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func (c *Client) spool(ctx context.Context, ref content.Ref, w io.Writer) error {
	file, err := unnamedFile()
	if err != nil {
		return fmt.Errorf("a large blob is verified in TMPDIR before it is printed: %w", err)
	}
	defer func() { _ = file.Close() }()
	if err := c.store.Copy(ctx, ref, file); err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	for left := ref.Size; left > 0 && err == nil; left -= spoolAbove {
		if err = ctx.Err(); err == nil {
			_, err = io.CopyN(w, file, min(left, spoolAbove))
		}
	}
	return err
}

// Identify returns the node that a digest stands for. Bytes that are a directory's listing are taken for one,
// unless there are none. If there is no such blob, the error is a *content.MissingError.
func (c *Client) Identify(ctx context.Context, digest content.Digest) (content.Node, error) {
	ref, err := c.measure(ctx, digest)
	node := content.File(ref, false)
	if err != nil || ref.Size == 0 || ref.Size > content.MaxDirectoryBytes {
		return node, err
	}
	err = c.store.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) error {
		if directory, err := content.DecodeDirectory(data); err == nil {
			node = directory.Node()
		}
		return nil
	})
	return node, c.confirmed(ctx, err)
}

func (c *Client) measure(ctx context.Context, digest content.Digest) (content.Ref, error) {
	ref := content.Ref{Digest: digest}
	err := c.unlessSilent(ctx, func(ctx context.Context) error {
		sizes, err := c.store.Sizes(ctx, []content.Digest{digest})
		if err == nil {
			ref.Size = sizes[0]
		}
		return err
	})
	if err == nil && ref.Size < 0 {
		err = &content.MissingError{Refs: []content.Ref{{Digest: digest}}}
	}
	return ref, c.confirmed(ctx, err)
}
