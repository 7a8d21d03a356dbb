package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// Up to this much, sending bytes is cheaper than a round trip to ask about them.
	blindBytes = 256 << 10
	blindBlobs = 64
	// So many files go unasked whatever their size.
	blindFiles = 8
	// blindTreeBytes bounds fresh trees that go unasked however many they are. A rebuild begins with about 300 KB.
	blindTreeBytes = 1 << 20
	// lookAhead is how many trees a question may name, to cover levels that it has not come to.
	lookAhead = 64
)

// Upload implements content.Store. It descends a level or a few in each round trip into
// the trees that are not marked as whole, and then writes all that is missing at once.
//
// The request to a slow node may still be reading a large blob after Upload has returned.
func (c *Client) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return c.upload(ctx, bundle, roots, false)
}

// UploadThoroughly is Upload that trusts no mark, and has nodes read their copies
// back. It restores what was lost with more than one cache node.
func (c *Client) UploadThoroughly(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return c.upload(ctx, bundle, roots, true)
}

func (c *Client) upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref, thorough bool) (*content.Upload, error) {
	usual := !thorough && !bundle.Fresh
	tiny := usual && isTiny(bundle, roots)
	for {
		copies := c.latest.Load().copies()
		u := &upload{client: c, bundle: bundle, thorough: thorough, marked: map[content.Digest]bool{}}
		if err := u.descend(ctx, roots, usual && !tiny); err != nil {
			return nil, err
		}
		if err := u.send(ctx); err != nil {
			return nil, err
		}
		if tiny {
			u.trees = nil // the next such upload asks for no marks either, so they are not worth a suggestion
		}
		// If a node restarted meanwhile, the ledger would refuse its earlier receipt. If
		// a lone node has gained a peer, the ledger could not tell that the first blobs have one copy.
		if receipts, consistent := u.receipts.list(); consistent && copies == c.latest.Load().copies() {
			return &content.Upload{
				Receipts: receipts, Trees: u.trees, Sent: int(u.sent.Load()), Backdate: content.TermsOf(ctx).Backdate,
			}, nil
		}
	}
}

type upload struct {
	client   *Client
	bundle   *content.Bundle
	thorough bool
	receipts receipts
	sent     atomic.Int64 // blobs
	bytes    atomic.Int64 // of those, if it is urgent

	marked  map[content.Digest]bool // has the trees that were asked about
	trees   []content.Digest        // not known to be whole
	pending []content.Ref           // those trees, and the leaves below them
}

// isTiny reports whether roots, with all that is below them, are worth sending blind.
func isTiny(bundle *content.Bundle, roots []content.Ref) bool {
	queue, bytes := slices.Clone(roots), int64(0)
	for i := 0; i < len(queue) && worthSendingBlind(len(queue), bytes); i++ {
		if blob := bundle.Get(queue[i].Digest); blob != nil {
			if bytes += blob.Size; blob.Below != nil && bytes <= blindBytes {
				queue = append(queue, blob.Below()...)
			}
		}
	}
	return worthSendingBlind(len(queue), bytes)
}

// descend fills pending.
func (u *upload) descend(ctx context.Context, roots []content.Ref, trustMarks bool) error {
	seen := map[content.Digest]bool{} // trees only: a map that grows to hold every file costs more than the walk
	for level := roots; len(level) > 0; {
		u.pending = slices.Grow(u.pending, len(level))
		var trees []content.Ref
		for _, ref := range level {
			size, isTree, ok := u.bundle.Peek(ref.Digest)
			switch ref.Size = size; {
			case !ok || ref.Digest == content.Empty.Digest:
			case size > content.MaxBlobBytes:
				return fmt.Errorf("%s has %d bytes, and the limit is %d", originOf(u.bundle.Get(ref.Digest)), size, content.MaxBlobBytes)
			case !isTree:
				u.pending = append(u.pending, ref)
			case !seen[ref.Digest]:
				seen[ref.Digest], trees = true, append(trees, ref)
			}
		}
		// The last few files are not worth a round trip of their own.
		if trustMarks && !isTiny(u.bundle, trees) {
			if err := u.askMarks(ctx, trees); err != nil {
				return err
			}
		}
		trees = slices.DeleteFunc(trees, func(tree content.Ref) bool { return u.marked[tree.Digest] })
		for _, tree := range trees {
			u.trees = append(u.trees, tree.Digest)
		}
		// Listing what is below a recipe's pages is slow, and of no use once all of the bundle has been found.
		if u.pending = append(u.pending, trees...); len(u.pending) == u.bundle.Len() {
			if u.pending = distinct(u.pending); len(u.pending) == u.bundle.Len() {
				return nil
			}
		}
		level = u.below(trees)
	}
	u.pending = distinct(u.pending)
	return nil
}

// below lists what trees refer to. The pages of a recipe can name the same headers millions of times.
func (u *upload) below(trees []content.Ref) []content.Ref {
	const many = 1 << 18
	var lists [][]content.Ref
	count, room := 0, many
	for _, tree := range trees {
		below := u.bundle.Get(tree.Digest).Below()
		if lists, count = append(lists, below), count+len(below); count > room {
			lists = [][]content.Ref{distinct(slices.Concat(lists...))}
			count, room = len(lists[0]), max(many, 2*len(lists[0]))
		}
	}
	return slices.Concat(lists...)
}

// askMarks enters trees in marked. The top of a checkout is narrow and changes with every commit, so it takes one question.
func (u *upload) askMarks(ctx context.Context, trees []content.Ref) error {
	var asked []content.Ref
	for level := slices.Clone(trees); len(level) > 0; level = u.subtrees(level, lookAhead-len(asked)) {
		level = slices.DeleteFunc(distinct(level), func(tree content.Ref) bool { _, known := u.marked[tree.Digest]; return known })
		asked = append(asked, level...)
	}
	unmarked, err := u.client.absent(ctx, asked, scrutiny{marked: true, uploading: true}, &u.receipts)
	for _, tree := range asked {
		u.marked[tree.Digest] = true
	}
	for _, tree := range unmarked {
		u.marked[tree.Digest] = false
	}
	return err
}

// subtrees returns the trees just below a level, or nil if there are more than limit.
func (u *upload) subtrees(level []content.Ref, limit int) (below []content.Ref) {
	for i := 0; i < len(level) && limit > 0; i++ {
		for _, ref := range u.bundle.Get(level[i].Digest).Below() {
			if size, isTree, _ := u.bundle.Peek(ref.Digest); isTree && size > 0 {
				if below = append(below, content.Ref{Digest: ref.Digest, Size: size}); len(below) > limit {
					return nil
				}
			}
		}
	}
	return below
}

// distinct drops repeats in place, and keeps the order.
func distinct(refs []content.Ref) []content.Ref {
	seen := make(map[content.Digest]bool, len(refs))
	return slices.DeleteFunc(refs, func(ref content.Ref) bool {
		before := len(seen)
		seen[ref.Digest] = true
		return len(seen) == before
	})
}

// isLight reports whether refs are worth sending blind.
func isLight(refs []content.Ref) bool { return worthSendingBlind(len(refs), sizeOf(refs)) }

func sizeOf(refs []content.Ref) (bytes int64) {
	for _, ref := range refs {
		bytes += ref.Size
	}
	return bytes
}

func worthSendingBlind(blobs int, bytes int64) bool {
	return blobs <= blindBlobs && bytes <= blindBytes
}

// send writes what is missing of pending. Each batch is asked about just before
// it is sent, and in random order, so that many clients with the same new files
// share the work instead of repeating it.
func (u *upload) send(ctx context.Context) error {
	batches := cutBatches(u.pending)
	rand.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	// A step's few output files are nearly always new, and a node asks for a large one's bytes only if it lacks them.
	// So are the directories that an evaluator has merged, which are many and small.
	areMerged := u.bundle.Fresh && len(u.trees) == len(u.pending) && sizeOf(u.pending) <= blindTreeBytes
	blind := !u.thorough && (isLight(u.pending) || len(u.trees) == 0 && len(u.pending) <= blindFiles || areMerged)
	turns := newRamp()
	return inParallel(ctx, len(batches), func(ctx context.Context, index int) error {
		if blind {
			return u.write(ctx, batches[index])
		}
		missing, err := u.missing(ctx, batches[index])
		switch {
		case err != nil || len(missing) == 0:
			return err
		case len(batches) < rampBatches || u.thorough || isLight(missing) || chunk.Large(missing[0].Size):
			return u.write(ctx, missing)
		default:
			return turns.send(ctx, missing, u.missing, u.write)
		}
	})
}

func (u *upload) missing(ctx context.Context, refs []content.Ref) ([]content.Ref, error) {
	return u.client.absent(ctx, refs, scrutiny{verify: u.thorough, uploading: true}, &u.receipts)
}

func (u *upload) write(ctx context.Context, refs []content.Ref) error {
	u.sent.Add(int64(len(refs)))
	spareBytes := int64(spareSourceBytes)
	if u.bundle.Fresh {
		spareBytes = spareOutputBytes
	}
	urgent := content.IsUrgent(ctx) && u.bytes.Add(sizeOf(refs)) <= spareBytes
	return u.client.write(ctx, u.bundle, refs, urgent, &u.receipts)
}

// receipts is a set that is safe for concurrent use.
type receipts struct {
	mu  sync.Mutex
	all []content.Receipt
}

func (r *receipts) add(receipt content.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, held := range r.all {
		if held.Node == receipt.Node && held.Incarnation == receipt.Incarnation {
			r.all[i].Period, r.all[i].Tally = min(held.Period, receipt.Period), max(held.Tally, receipt.Tally)
			return
		}
	}
	r.all = append(r.all, receipt)
}

// list returns one receipt a node, and whether no node has restarted between two.
func (r *receipts) list() (list []content.Receipt, consistent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return content.MergeReceipts(r.all)
}
