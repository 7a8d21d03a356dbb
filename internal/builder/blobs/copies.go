package blobs

import (
	"bytes"
	"context"
	"io"

	"github.com/quarrylabs/quarry/internal/content"
)

// A small file that is copied stays in memory, where it costs no inode and no reading. If it
// has been pushed out of there and must be fetched again, it goes to the disk.
const (
	maxSmallBytes = 32 << 10
	smallBudget   = 16 << 20
	smallOverhead = 128 // of an entry in the table
	// rememberedFetches is how many small files are known to have been fetched.
	rememberedFetches = 64 << 10
)

// Originals are files that are ready to be copied.
type Originals struct{ hold *Hold }

// AcquireOriginals is like Acquire, for a few files, of which the small ones need not be on the disk.
func (c *Cache) AcquireOriginals(ctx context.Context, keys []Key) (*Originals, error) {
	small := make(map[content.Ref][]byte, len(keys))
	var others []Key
	for _, key := range keys {
		if data, ok := c.inMemory(key.Ref); ok {
			small[key.Ref] = data
		} else {
			others = append(others, key)
		}
	}
	h := c.hold(others)
	h.small = small
	if err := h.fill(ctx); err != nil {
		h.Release()
		return nil, err
	}
	return &Originals{h}, nil
}

func (c *Cache) inMemory(ref content.Ref) ([]byte, bool) {
	if ref == content.Empty {
		return nil, true
	}
	data, ok := c.small.Get(ref.Digest)
	return data, ok && int64(len(data)) == ref.Size
}

// receive takes a claimed file from the store.
func (h *Hold) receive(ctx context.Context, e *entry, data []byte) error {
	c := h.cache
	if _, again := c.fetched.Get(e.Digest); again || h.small == nil || e.Size > maxSmallBytes {
		return c.writeBytes(ctx, e, data)
	}
	c.fetched.Add(e.Digest, struct{}{})
	data = bytes.Clone(data) // it may be part of a large message
	c.small.Add(e.Digest, data)
	return h.recall(ctx, e, data)
}

// recall takes a claimed file from memory.
func (h *Hold) recall(ctx context.Context, e *entry, data []byte) error {
	if h.small == nil {
		return h.cache.writeBytes(ctx, e, data)
	}
	h.cache.mu.Lock()
	defer h.cache.mu.Unlock()
	h.small[e.Ref] = data
	return nil
}

// Copy writes a file's bytes to w, and returns their checksum.
func (o *Originals) Copy(key Key, w io.Writer) (sum Checksum, err error) {
	data, ok := o.hold.small[key.Ref]
	if !ok {
		data, ok = o.hold.cache.inMemory(key.Ref)
	}
	if ok {
		_, err = io.MultiWriter(&sum, w).Write(data)
		return sum, err
	}
	e := o.hold.entries[key]
	if key.Size > maxSmallBytes {
		return e.sum, o.hold.cache.copyTo(&e.File, w)
	}
	kept := bytes.NewBuffer(make([]byte, 0, key.Size))
	if err = o.hold.cache.copyTo(&e.File, io.MultiWriter(kept, w)); err == nil { // other slots will want it too
		o.hold.cache.small.Add(key.Digest, kept.Bytes())
	}
	return e.sum, err
}

// Release lets the files be evicted.
func (o *Originals) Release() { o.hold.Release() }
