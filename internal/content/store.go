package content

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
)

// MaxBlobBytes bounds one file.
const MaxBlobBytes = 64 << 30

// A Store is the cluster's cache. Every byte that it returns is verified. It
// rides out failing nodes itself, and gives up with ErrUnavailable.
type Store interface {
	// Fetch hands each blob to receive, once, possibly from several goroutines.
	// receive may keep data. If some do not exist, the rest are still delivered
	// and the error is a *MissingError that lists them all.
	Fetch(ctx context.Context, refs []Ref, receive func(ref Ref, data []byte) error) error
	// Copy streams one blob in bounded memory. After an error, discard what w got.
	Copy(ctx context.Context, ref Ref, w io.Writer) error
	// Sizes returns each blob's length, or -1 where it does not exist.
	Sizes(ctx context.Context, digests []Digest) ([]int64, error)
	// Upload makes roots, and all that is below them, durable. It takes a blob
	// that is not in the bundle to be durable already, with all below it.
	Upload(ctx context.Context, bundle *Bundle, roots []Ref) (*Upload, error)
	// UploadThoroughly is Upload that looks below marked trees too, which restores lost content.
	UploadThoroughly(ctx context.Context, bundle *Bundle, roots []Ref) (*Upload, error)
	// Retain makes blobs that exist as durable as an upload would, but not what is below
	// them. It returns those that do not exist.
	Retain(ctx context.Context, refs []Ref) (receipts []Receipt, missing []Ref, err error)
	// Suggest says that an upload's trees are whole. Once the cache has proved that, it marks them, and
	// later uploads of the same period skip them. It is a hint: leaving it out costs only time.
	Suggest(ctx context.Context, upload *Upload)
}

// An Upload is the evidence that content is durable.
type Upload struct {
	// Sent counts the blobs whose bytes were sent.
	Sent     int
	Receipts []Receipt // one for each cache node that was relied on
	Trees    []Digest  // the directories and recipes that were not yet known to be whole, if marks would help
	Backdate Period    // as in its Terms
}

// JoinUploads returns the evidence of two uploads with the same Terms as one. That fails if a node has restarted
// between them. It also fails if the first relied on a lone node that has since gained a peer, since the sum would
// hide that the first made one copy.
func JoinUploads(first, second *Upload) (_ *Upload, ok bool) {
	receipts, consistent := MergeReceipts(slices.Concat(first.Receipts, second.Receipts))
	return &Upload{
		Sent: first.Sent + second.Sent, Receipts: receipts, Trees: slices.Concat(first.Trees, second.Trees),
		Backdate: second.Backdate,
	}, consistent && (len(first.Receipts) != 1 || len(receipts) == 1)
}

// A Receipt counts only while its incarnation is the node's current one: a node
// that has restarted since may have lost its disk. Nor does it count long
// after its period, with which the node has stamped the blobs.
type Receipt struct {
	Node        string
	Incarnation uint64
	Period      Period
	Tally       uint64 // how much the node had written by then
	Backdate    Period // as in the call's Terms
}

// ErrUnavailable reports that too few cache nodes could be used for too long.
var ErrUnavailable = errors.New("the cache is unavailable")

// A MissingError lists blobs that are not there.
type MissingError struct{ Refs []Ref }

func (e *MissingError) Error() string {
	if len(e.Refs) == 1 {
		return fmt.Sprintf("%s is missing", e.Refs[0].Digest)
	}
	return fmt.Sprintf("%s and %d more blobs are missing", e.Refs[0].Digest, len(e.Refs)-1)
}

// A Presumption lets a Store report a blob as missing without proof: while some cache nodes are silent, and
// the others lack the blob but cannot rule out that those have it. Calls without one wait instead.
type Presumption struct {
	// OnSilence, if set, gets the number of nodes that were silent about each missing blob, even with proof.
	OnSilence func(nodes int)

	// OnlyWideWhile, if not nil, has calls wait for a single node, and for several unless it reports true.
	OnlyWideWhile func() bool

	Made atomic.Bool // some call has done so
	Wide atomic.Bool // and passed over several nodes
	// Weak says that a durable blob could be on the silent nodes alone: they are in several failure domains, or another
	// node's disk shows a sign of loss. Without it, only a disk that was rolled back unseen makes the presumption wrong.
	Weak atomic.Bool
}

// Note records that a call has presumed.
func (p *Presumption) Note(wide bool) {
	if p.Made.Store(true); wide {
		p.Wide.Store(true)
	}
}

type presumptionKey struct{}

// WithPresumption returns a context for calls that have p, which may be nil.
func WithPresumption(ctx context.Context, p *Presumption) context.Context {
	return context.WithValue(ctx, presumptionKey{}, p)
}

// PresumptionOf returns a call's Presumption, or nil.
func PresumptionOf(ctx context.Context) *Presumption {
	p, _ := ctx.Value(presumptionKey{}).(*Presumption)
	return p
}

// A ChangedError reports a Blob whose bytes vanished, or no longer match its Ref.
type ChangedError struct{ Origin string }

func (e *ChangedError) Error() string {
	return e.Origin + " changed or vanished while it was being read"
}
