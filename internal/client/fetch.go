package client

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
)

// spoolAbove is the size, in bytes, past which Cat holds a blob on disk instead of in memory.
const spoolAbove = 32 << 20

// Save writes each output to dir/NAME.
func (c *Client) Save(ctx context.Context, outputs []content.Entry, dir string) error {
	if err := c.checkCount(ctx, outputs); err != nil {
		return err
	}
	return filetree.WriteAll(ctx, c.store, outputs, dir)
}

// checkCount refuses too many files before any is written. It reads a directory
// once a level, however many paths lead to it.
func (c *Client) checkCount(ctx context.Context, outputs []content.Entry) error {
	var mu sync.Mutex
	var total int64
	below := map[content.Ref]int64{}
	count := func(entries []content.Entry, copies int64) {
		mu.Lock()
		defer mu.Unlock()
		total += copies * int64(len(entries))
		for _, entry := range entries {
			if entry.Kind == content.KindDirectory && entry.Ref != content.Empty {
				below[entry.Ref] += copies
			}
		}
	}
	for count(outputs, 1); total <= filetree.MaxWriteEntries; {
		level := below
		if below = map[content.Ref]int64{}; len(level) == 0 {
			return nil
		}
		err := c.store.Fetch(ctx, slices.Collect(maps.Keys(level)), func(ref content.Ref, data []byte) error {
			directory, err := content.DecodeDirectory(data)
			if err == nil {
				count(directory.Entries, level[ref])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("the outputs hold more than %d files and directories", filetree.MaxWriteEntries)
}

// Cat writes a blob to w, starting only once all of it is verified. If there is
// no such blob, the error is a *content.MissingError.
func (c *Client) Cat(ctx context.Context, digest content.Digest, w io.Writer) error {
	ref := content.Ref{Digest: digest}
	err := c.unlessSilent(ctx, func(ctx context.Context) error {
		sizes, err := c.store.Sizes(ctx, []content.Digest{digest})
		if err == nil {
			ref.Size = sizes[0]
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case ref.Size < 0:
		return &content.MissingError{Refs: []content.Ref{{Digest: digest}}}
	case ref.Size > spoolAbove:
		return c.spool(ctx, ref, w)
	}
	return c.store.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) error {
		_, err := w.Write(data)
		return err
	})
}

func (c *Client) spool(ctx context.Context, ref content.Ref, w io.Writer) error {
	file, err := os.CreateTemp("", "quarry-cat-")
	if err != nil {
		return fmt.Errorf("a large blob is verified in TMPDIR before it is printed: %w", err)
	}
	defer func() { _ = file.Close() }()
	// Without a name, the file goes away however the process ends.
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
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
