package content

import (
	"bytes"
	"io"
	"sync"
)

// A Blob is content on its way to a Store.
type Blob struct {
	Ref
	// Open reads the bytes. It may be called several times, also at once.
	Open func() (io.ReadCloser, error)
	// Below lists what a directory or a recipe refers to directly. It is nil for other blobs.
	Below func() []Ref
	// Origin names the blob in errors: a path, where it has one.
	Origin string
}

// A Bundle collects the blobs that an upload may need. Its zero value is ready,
// and it is safe for concurrent use.
type Bundle struct {
	mu    sync.Mutex
	blobs map[Digest]*Blob
	finds []func(Digest) *Blob
}

// Add puts blobs in the bundle. Of two with the same bytes, one with Below
// wins: a file may hold the very bytes of a directory or a recipe.
func (b *Bundle) Add(blobs ...*Blob) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.blobs == nil {
		b.blobs = map[Digest]*Blob{}
	}
	for _, blob := range blobs {
		if blob.Below != nil || b.blobs[blob.Digest] == nil {
			b.blobs[blob.Digest] = blob
		}
	}
}

// Offer puts in files that are too many to add one by one. Get asks find, which
// returns nil if it has none, for what was not added.
func (b *Bundle) Offer(find func(Digest) *Blob) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finds = append(b.finds, find)
}

// Get returns the blob with that digest, or nil.
func (b *Bundle) Get(digest Digest) *Blob {
	b.mu.Lock()
	defer b.mu.Unlock()
	blob := b.blobs[digest]
	for i := 0; blob == nil && i < len(b.finds); i++ {
		blob = b.finds[i](digest)
	}
	return blob
}

// BytesBlob returns a Blob that holds data in memory.
func BytesBlob(data []byte) *Blob {
	return &Blob{Ref: RefOf(data), Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }}
}

// Blob returns d as a Blob.
func (d *Directory) Blob() *Blob {
	return &Blob{
		Ref:   d.Ref,
		Open:  func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(d.Encode())), nil },
		Below: d.Below,
	}
}

// Below returns the blobs that d refers to. Links are inside d itself.
func (d *Directory) Below() []Ref {
	refs := make([]Ref, 0, len(d.Entries))
	for i := range d.Entries {
		if d.Entries[i].Kind != KindLink {
			refs = append(refs, d.Entries[i].Ref)
		}
	}
	return refs
}
