package cache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/marks"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// suggestWait is how long an uploader tries to hand in its suggestion.
	suggestWait = 250 * time.Millisecond
	// markPatience is the lull after which a proof's last questions and its marks do without a node. A limit on their
	// whole time would have a busy node throw away every proof that it has finished.
	markPatience = 5 * time.Second
)

var errRestarted = errors.New("a cache node has restarted since it gave a receipt")

// Suggest implements content.Store. It hands the trees to one node, which proves them in the background.
func (c *Client) Suggest(ctx context.Context, upload *content.Upload) {
	if upload == nil || len(upload.Trees) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, suggestWait)
	defer cancel()
	request := &wire.SuggestRequest{Digests: wire.PackDigests(upload.Trees), Backdate: uint32(upload.Backdate)}
	_, _ = question[struct{}]{
		goal: quorum.Find, refs: []content.Ref{{Digest: upload.Trees[0]}},
		ask: func(ctx context.Context, f *flight) (answer[struct{}], error) {
			_, err := f.node.Suggest(ctx, request)
			return answer[struct{}]{replies: []quorum.Reply{quorum.Yes}}, err
		},
	}.pursue(ctx, c)
}

// Unmarked implements marks.Store.
func (c *Client) Unmarked(ctx context.Context, trees []content.Ref) ([]content.Receipt, []content.Ref, error) {
	var receipts receipts
	unmarked, err := c.absent(ctx, trees, scrutiny{marked: true}, &receipts)
	return receipts.all, unmarked, err
}

// Mark marks those of the trees that it can prove to be whole. Only a cache node may call it.
func (c *Client) Mark(ctx context.Context, trees []content.Digest) error {
	proof, err := marks.Prove(ctx, c, trees)
	if half := len(trees) / 2; half > 0 && errors.Is(err, marks.ErrTooLarge) {
		return errors.Join(c.Mark(ctx, trees[half:]), c.Mark(ctx, trees[:half])) // an upload lists the deepest last
	}
	if err != nil || len(proof.Trees) == 0 {
		return err
	}
	nodes := c.latest.Load().serving.nodes
	if err := confirm(ctx, nodes, proof.Receipts); err != nil {
		return err
	}
	stamp := min(proof.Period(), cmp.Or(content.TermsOf(ctx).Backdate, proof.Period()))
	request := &wire.MarkRequest{Digests: wire.PackDigests(proof.Trees), Period: uint32(stamp)}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, n := range nodes {
		mark := func() { // repair carries marks to those that miss them
			ctx, cancel := n.whileMoving(ctx, markPatience)
			defer cancel()
			_, _ = wire.NewCachePeerClient(n.connection).Mark(ctx, request)
		}
		if n.suspect.Load() { // it may be the only one with the trees, but is not waited for
			go mark()
		} else {
			calls.Go(mark)
		}
	}
	return nil
}

// confirm does for a proof what the ledger does for a build: it shows that no node has lost a copy before the second was made.
func confirm(ctx context.Context, nodes []*node, receipts []content.Receipt) error {
	receipts, consistent := content.MergeReceipts(receipts)
	for _, receipt := range receipts {
		i := slices.IndexFunc(nodes, func(n *node) bool { return n.name == receipt.Node })
		if i < 0 {
			return errOutdated
		}
		ctx, cancel := nodes[i].whileMoving(ctx, markPatience)
		response, err := nodes[i].Has(ctx, &wire.HasRequest{Receipt: true})
		if cancel(); err != nil {
			return err
		}
		consistent = consistent && response.GetIncarnation() == receipt.Incarnation
	}
	if !consistent {
		return errRestarted
	}
	return nil
}
