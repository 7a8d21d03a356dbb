// Package storage says what a cache node asks of the place where its blobs are kept:
// its own disk (package disk) or an S3 bucket (package bucket).
package storage

import (
	"cmp"
	"context"
	"errors"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// ErrMismatch reports bytes that are not what their Ref says.
var ErrMismatch = errors.New("the bytes do not match their digest")

// ErrUnread reports a blob that is there, but cannot be read for now. That proves no loss.
var ErrUnread = errors.New("it has a blob, but cannot read it for now")

// A Blob is a small blob with its bytes.
type Blob struct {
	Digest content.Digest
	Data   []byte
	Size   int // of the plain bytes, if Data is packed (see package chunk); otherwise it may be 0
	Stamp  content.Period
	// Checked says that this process has compared Data with Digest already.
	Checked bool
}

// Length returns the number of plain bytes.
func (b Blob) Length() int { return cmp.Or(b.Size, len(b.Data)) }

// Plain returns the blob's plain bytes, perhaps in *buffer, or ErrMismatch.
func (b Blob) Plain(buffer *[]byte) ([]byte, error) {
	plain, err := chunk.Unpack(b.Data, b.Length(), buffer)
	if err != nil || chunk.Large(int64(len(plain))) || content.Sum(plain) != b.Digest {
		return nil, ErrMismatch
	}
	return plain, nil
}

// A Cursor is a place in a disk's log of its blobs. Each opening of the disk begins a new epoch.
type Cursor struct{ Epoch, Position uint64 }

// A Logged is one entry of that log.
type Logged struct {
	content.Ref
	Position uint64
	Stamp    content.Period
	Marked   bool
}

// A Listing is a stretch of that log.
type Listing struct {
	Refs   []content.Ref
	Stamps []content.Stamp
	Marked []bool
	Next   uint64 // where to go on
	End    uint64 // of the log
}

// Add appends an entry.
func (l *Listing) Add(e Logged) {
	l.Refs, l.Marked = append(l.Refs, e.Ref), append(l.Marked, e.Marked)
	l.Stamps = append(l.Stamps, content.Stamp{Digest: e.Digest, Period: e.Stamp})
}

// A Priority says who waits for a write. The first is the most urgent.
type Priority uint8

// The priorities.
const (
	// Foreground is for a write that a build waits for.
	Foreground Priority = iota
	// Bulk is for one among the thousands of a large build.
	Bulk
	// Background is for a further copy of what is durable already.
	Background
)

// A Question asks which blobs are held, with their stamps or later ones.
type Question struct {
	Blobs []content.Stamp
	// Keep first raises the stamps of those that are held, for a receipt.
	Keep bool
	// Marked counts only trees that are marked as whole.
	Marked bool
	// Reading says that the asker only wants the bytes, so a copy counts though it may not outlast a loss of power.
	Reading bool
	// ReadBack goes with Reading, and is for a bucket. A copy then counts only once all its bytes have just been read.
	ReadBack bool
	// Early, if not nil, goes with Reading. A copy then counts whatever its stamp, and Early[i] is set if that is too early.
	Early []bool
	// Uploading says that the asker has the bytes, so a wrong no costs only a write.
	Uploading bool
	// Leaves, if not nil, picks the blobs that another node should copy, if Keep needs that. Their size is given as Left.
	Leaves func(content.Digest) bool
}

// Left stands for the size of a blob that is there, and has not been stamped: see Question.Leaves.
const Left = chunk.Unread - 1

// A Store is safe for concurrent use. None of its errors says that a blob is missing.
type Store interface {
	// Ask returns the size of each blob, or -1, or chunk.Unread.
	Ask(ctx context.Context, question Question) ([]int64, error)
	// Verify reads blobs back, after which Ask counts no bad copy.
	Verify(ctx context.Context, blobs []content.Stamp) error
	// Read returns the same chunk of each blob, verified and perhaps packed, or nil where there is no good copy.
	// The bytes must not be changed. With ErrUnread, it still returns the chunks that it could read.
	Read(ctx context.Context, refs []content.Ref, index int64) ([][]byte, error)
	// Write returns once a good copy of every blob is durable.
	Write(ctx context.Context, blobs []Blob, priority Priority) error
	// WriteLarge is Write for the blob that fill writes. It calls fill only if it needs the bytes.
	WriteLarge(ctx context.Context, ref content.Ref, stamp content.Period, priority Priority, fill func(chunk.Writer) error) error
	// Mark notes that trees are whole. A crash may forget it.
	Mark(trees []content.Stamp)
	// Collect deletes the blobs that are stamped before horizon. One call may run at a time.
	Collect(ctx context.Context, horizon content.Period) error
	// Ready returns the error with which a Write of new blobs would now be refused.
	Ready() error
	// Full reports whether writes are being refused for lack of room.
	Full() bool
	// DamagedCount returns how many blobs were found bad, and await a good copy.
	DamagedCount() int
	// Losses returns a count that grows whenever a blob that someone may rely on is found bad or gone.
	Losses() uint64
}
