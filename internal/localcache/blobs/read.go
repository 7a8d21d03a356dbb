package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/quarrylabs/quarry/internal/content"
)

// ErrDamaged reports a disk that does not give back what has just been written to it.
var ErrDamaged = errors.New("the builder's disk does not keep what is written to it")

// maxFetches is how often one read may fetch its blob.
const maxFetches = 3

// Peek fills p, which must not reach past the blob's end, if it can do so without a fetch. It forgets a damaged blob.
func (c *Cache) Peek(ref content.Ref, p []byte, offset int64) (ok bool) {
	c.mu.Lock()
	e := c.find(ref)
	if e == nil {
		data, kept := c.kept[ref]
		c.mu.Unlock()
		if kept {
			copy(p, data[offset:])
		}
		return kept
	}
	c.packs.MoveToBack(e.pack.use)
	c.mu.Unlock()
	err := e.sums.ReadAt(io.NewSectionReader(e.pack.file, e.offset, ref.Size), ref.Size, p, offset)
	if err == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.find(ref) == e { // otherwise it was evicted meanwhile
		slog.Warn("a cached blob is damaged, and will be fetched again", "pack", e.pack.file.Name(), "error", err)
		c.places = newPlaces()
		delete(e.pack.retired, ref)
		if delete(c.entries, ref); c.open == e.pack {
			c.open = nil
		}
	}
	return false
}

// ReadAt is Peek that fetches and holds a blob which is absent or damaged.
func (h *Hold) ReadAt(ctx context.Context, ref content.Ref, p []byte, offset int64) error {
	for fetches := 0; !h.cache.Peek(ref, p, offset); fetches++ {
		if fetches == maxFetches {
			return fmt.Errorf("%w: %s", ErrDamaged, h.cache.dir)
		}
		if err := h.Fetch(ctx, []content.Ref{ref}); err != nil {
			return err
		}
	}
	return nil
}

// Copy writes a blob to w. Whatever w gets is right, but an error may follow some of it.
func (c *Cache) Copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	h := c.Hold()
	defer h.Release()
	return h.copy(ctx, ref, w)
}

func (h *Hold) copy(ctx context.Context, ref content.Ref, w io.Writer) error {
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for offset := int64(0); offset < ref.Size; offset += bufferBytes {
		part := buffer[:min(bufferBytes, ref.Size-offset)]
		if err := h.ReadAt(ctx, ref, part, offset); err != nil {
			return err
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Read returns a blob's bytes.
func (c *Cache) Read(ctx context.Context, ref content.Ref) ([]byte, error) {
	h, data := c.Hold(), make([]byte, ref.Size)
	defer h.Release()
	return data, h.ReadAt(ctx, ref, data, 0)
}
