package blobs

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// A small file that is copied stays in memory, where it costs no inode and no reading.
const (
	maxSmallBytes = 32 << 10
	smallBudget   = 8 << 20
	smallOverhead = 128 // of an entry in the table
	// More absent files than this are likely shared headers. They go to the disk, where steps that arrive together share one fetch.
	maxOwnFetch = 8
)

// Originals are files that are ready to be copied.
type Originals struct {
	hold  *Hold
	small map[content.Ref][]byte
}

// AcquireOriginals is like Acquire, for files that will not be linked.
func (c *Cache) AcquireOriginals(ctx context.Context, keys []Key) (*Originals, error) {
	o := &Originals{small: map[content.Ref][]byte{content.Empty: nil}}
	var onDisk []Key
	var absent []Key
	for _, key := range keys {
		if key.Ref == content.Empty {
			continue
		}
		if data, ok := c.inMemory(key); ok {
			o.small[key.Ref] = data
		} else if key.Size > maxSmallBytes || c.has(key) {
			onDisk = append(onDisk, key)
		} else {
			absent = append(absent, key)
		}
	}
	var refs []content.Ref
	for _, key := range absent {
		if len(absent) > maxOwnFetch {
			onDisk = append(onDisk, key)
		} else if !slices.Contains(refs, key.Ref) {
			refs = append(refs, key.Ref)
		}
	}
	o.hold = c.hold(onDisk)
	var missing Missing
	err := missing.Absorb(o.hold.fill(ctx))
	if err == nil && len(refs) > 0 {
		var mu sync.Mutex
		err = missing.Absorb(c.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
			mu.Lock()
			defer mu.Unlock()
			o.small[ref] = bytes.Clone(data) // data may be part of a large message
			c.small.Add(ref.Digest, o.small[ref])
			return nil
		}))
	}
	if err = cmp.Or(err, missing.Err()); err != nil {
		o.Release()
		return nil, err
	}
	return o, nil
}

func (c *Cache) inMemory(key Key) ([]byte, bool) {
	data, ok := c.small.Get(key.Digest)
	return data, ok && int64(len(data)) == key.Size
}

func (c *Cache) has(key Key) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[key] != nil
}

// Copy writes a file's bytes to w, and returns their checksum.
func (o *Originals) Copy(key Key, w io.Writer) (sum Checksum, err error) {
	data, ok := o.small[key.Ref]
	if !ok {
		data, ok = o.hold.cache.inMemory(key)
	}
	if ok {
		_, err = io.MultiWriter(&sum, w).Write(data)
		return sum, err
	}
	e := o.hold.entries[key]
	if key.Size > maxSmallBytes {
		return e.sum, o.hold.cache.copyTo(e, w)
	}
	kept := bytes.NewBuffer(make([]byte, 0, key.Size))
	if err = o.hold.cache.copyTo(e, io.MultiWriter(kept, w)); err == nil { // other slots will want it too
		o.hold.cache.small.Add(key.Digest, kept.Bytes())
	}
	return e.sum, err
}

// Release lets the files be evicted.
func (o *Originals) Release() { o.hold.Release() }
