package content

import (
	"bytes"
	"io"
	"maps"
	"slices"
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
	// Fresh says that its trees have just been made, so it is not worth asking whether they are marked.
	Fresh bool
	// Bulk lets other uploads pass this one at a busy disk.
	Bulk bool

	mu       sync.Mutex
	blobs    map[Digest]*Blob
	catalogs []Catalog
	screen   func(io.ReadCloser) io.ReadCloser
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

// AddAll puts in the blobs that were added to another bundle.
func (b *Bundle) AddAll(other *Bundle) {
	other.mu.Lock()
	blobs := slices.Collect(maps.Values(other.blobs))
	other.mu.Unlock()
	b.Add(blobs...)
}

// A Catalog holds files that are too many to add to a Bundle one by one.
type Catalog interface {
	// Size returns a file's size, and whether the catalog has it.
	Size(Digest) (int64, bool)
	// Blob returns a file, or nil.
	Blob(Digest) *Blob
}

// Offer puts in a catalog, which is asked for what was not added.
func (b *Bundle) Offer(catalog Catalog) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.catalogs = append(b.catalogs, catalog)
}

// Len returns how many blobs the bundle has, or -1 if it has a catalog.
func (b *Bundle) Len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.catalogs) > 0 {
		return -1
	}
	return len(b.blobs)
}

// Get returns the blob with that digest, or nil.
func (b *Bundle) Get(digest Digest) *Blob {
	b.mu.Lock()
	defer b.mu.Unlock()
	blob := b.blobs[digest]
	for i := 0; blob == nil && i < len(b.catalogs); i++ {
		blob = b.catalogs[i].Blob(digest)
	}
	if blob == nil || b.screen == nil {
		return blob
	}
	screened, open, screen := *blob, blob.Open, b.screen
	screened.Open = func() (io.ReadCloser, error) {
		reader, err := open()
		if err != nil {
			return nil, err
		}
		return screen(reader), nil
	}
	return &screened
}

// Screen has the blobs of Get read through a reader that may refuse them. It replaces an earlier screen.
func (b *Bundle) Screen(screen func(io.ReadCloser) io.ReadCloser) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.screen = screen
}

// Peek describes the blob that Get would return, and allocates nothing. A tree is a blob with Below.
func (b *Bundle) Peek(digest Digest) (size int64, isTree, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if blob := b.blobs[digest]; blob != nil {
		return blob.Size, blob.Below != nil, true
	}
	for i := 0; !ok && i < len(b.catalogs); i++ {
		size, ok = b.catalogs[i].Size(digest)
	}
	return size, false, ok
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
