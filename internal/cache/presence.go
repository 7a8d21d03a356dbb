package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// censusTime is the lull after which Census does without a node.
const censusTime = 2 * time.Second

// Sizes implements content.Store.
func (c *Client) Sizes(ctx context.Context, digests []content.Digest) ([]int64, error) {
	sizes := make([]int64, len(digests))
	var refs []content.Ref
	var places []int
	for i, digest := range digests {
		if digest != content.Empty.Digest {
			refs, places = append(refs, content.Ref{Digest: digest}), append(places, i)
		}
	}
	q, how := question[int64]{goal: quorum.Find, refs: refs, doubted: content.PresumptionOf(ctx) != nil}, scrutinyOf(ctx)
	if how.verify = content.ReadsBack(ctx); how.verify { // a second node would read the same objects
		q.doubted, q.grace = false, bucketGrace
	}
	outcomes, err := askInBatches(ctx, c, q, how)
	if err != nil {
		return nil, err
	}
	var early []content.Ref
	for i, o := range outcomes {
		if sizes[places[i]] = o.value; !o.held {
			sizes[places[i]] = -1
		} else if how.isEarly(refs[i].Digest) {
			early = append(early, content.Ref{Digest: refs[i].Digest, Size: o.value})
		}
	}
	if len(early) == 0 {
		return sizes, nil
	}
	_, missing, err := c.Retain(ctx, distinct(early))
	gone := map[content.Digest]bool{}
	for _, ref := range missing {
		gone[ref.Digest] = true
	}
	for i, digest := range digests {
		if gone[digest] {
			sizes[i] = -1
		}
	}
	return sizes, err
}

// Glance asks one owner of each blob, once, and returns the blobs that it lacks. Another node may have those.
// For a caller with content.Terms.Relying, a copy with an earlier stamp counts as none.
func (c *Client) Glance(ctx context.Context, digests []content.Digest) (unseen []content.Digest, _ error) {
	refs := make([]content.Ref, 0, len(digests))
	for _, digest := range digests {
		if digest != content.Empty.Digest {
			refs = append(refs, content.Ref{Digest: digest})
		}
	}
	how := scrutinyOf(ctx)
	outcomes, err := askInBatches(ctx, c, question[int64]{goal: quorum.Check, refs: refs, glancing: true}, how)
	for i, o := range outcomes {
		if !o.held || how.isEarly(refs[i].Digest) {
			unseen = append(unseen, refs[i].Digest)
		}
	}
	return unseen, err
}

// ConfirmMissing returns content.ErrUnavailable if a node has a copy of one of these missing blobs that it cannot read for now.
// To whoever can make a blob again, that is as good as none.
func (c *Client) ConfirmMissing(ctx context.Context, refs []content.Ref) error {
	var unreadAt sync.Map
	note := func(node string, digest content.Digest) { unreadAt.Store(digest, node) }
	outcomes, err := askInBatches(ctx, c, question[int64]{goal: quorum.Find, refs: refs}, scrutiny{unread: note})
	for i, ref := range refs {
		if node, ok := unreadAt.Load(ref.Digest); ok && !outcomes[i].held {
			return fmt.Errorf("%w: only %s has %s, and its bucket or its disk gives errors",
				content.ErrUnavailable, node, ref.Digest)
		}
	}
	return err
}

// A scrutiny says which copies count.
type scrutiny struct {
	marked, verify, uploading bool
	// unread, if not nil, is told of each copy that cannot be read for now.
	unread func(node string, digest content.Digest)
	// early, if not nil, gets the digest of each copy whose stamp is earlier than the caller's terms call for.
	early *sync.Map
}

// scrutinyOf is that of a caller who asks for no receipts.
func scrutinyOf(ctx context.Context) (how scrutiny) {
	if content.TermsOf(ctx).Relying {
		how.early = new(sync.Map)
	}
	return how
}

func (s scrutiny) isEarly(digest content.Digest) (early bool) {
	if s.early != nil {
		_, early = s.early.Load(digest)
	}
	return early
}

// absent returns the blobs that a quorum does not vouch for, and collects receipts for the others.
func (c *Client) absent(ctx context.Context, refs []content.Ref, how scrutiny, receipts *receipts) ([]content.Ref, error) {
	outcomes, err := askInBatches(ctx, c, question[int64]{goal: quorum.Check, refs: refs, receipts: receipts}, how)
	var absent []content.Ref
	for i, o := range outcomes {
		if !o.held || o.value != refs[i].Size {
			absent = append(absent, refs[i])
		}
	}
	return absent, err
}

// askInBatches pursues q with Has requests. The values are sizes.
func askInBatches(ctx context.Context, c *Client, q question[int64], how scrutiny) ([]outcome[int64], error) {
	outcomes := make([]outcome[int64], len(q.refs))
	batches, backdate := slices.Collect(slices.Chunk(q.refs, questionBlobs)), uint32(content.TermsOf(ctx).Backdate)
	return outcomes, inParallel(ctx, len(batches), func(ctx context.Context, index int) error {
		part := q
		part.refs = batches[index]
		part.ask = func(ctx context.Context, f *flight) (answer[int64], error) {
			digests := make([]byte, 0, len(f.Blobs)*len(content.Digest{}))
			for _, blob := range f.Blobs {
				digests = append(digests, batches[index][blob].Digest[:]...)
			}
			response, err := f.node.Has(ctx, &wire.HasRequest{
				Digests: digests, Receipt: q.receipts != nil, Marked: how.marked, Verify: how.verify, Uploading: how.uploading,
				Backdate: backdate, TellEarly: how.early != nil,
			})
			for _, i := range response.GetEarly() {
				if how.early != nil && int(i) < len(f.Blobs) {
					how.early.Store(batches[index][f.Blobs[i]].Digest, nil)
				}
			}
			a := answer[int64]{
				values: response.GetSizes(), incarnation: response.GetIncarnation(),
				period: content.Period(response.GetPeriod()), tally: response.GetTally(),
			}
			a.zone, a.replies = response.GetZone(), make([]quorum.Reply, len(a.values))
			a.unread = q.goal == quorum.Find && how.unread == nil && slices.Contains(a.values, chunk.Unread)
			for i, size := range a.values {
				a.replies[i] = c.replyOf(size >= 0, response)
				if size == chunk.Unread && how.unread != nil && i < len(f.Blobs) {
					how.unread(f.node.name, batches[index][f.Blobs[i]].Digest)
				}
			}
			return a, err
		}
		found, err := part.pursue(ctx, c)
		copy(outcomes[index*questionBlobs:], found)
		return err
	})
}

// Reachable returns nil as soon as enough nodes to confirm a write have answered. ctx bounds the wait.
// Every builder calls it every second, so it asks no more nodes than it must, and first those that answered last time.
func (c *Client) Reachable(ctx context.Context) error {
	v, err := c.view()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := slices.Clone(v.serving.nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	var quick []*node
	if last := c.quickest.Load(); last != nil {
		quick = *last
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return slices.Index(quick, b) - slices.Index(quick, a) })
	answers, answered := make(chan *node, len(nodes)), []*node(nil)
	heard := func(node int) bool { return slices.Contains(answered, v.serving.nodes[node]) }
	for more := time.After(0); v.serving.domains(heard) < v.copies(); {
		select {
		case <-more:
			for i := 0; i < v.copies() && len(nodes) > 0; i, nodes = i+1, nodes[1:] {
				go func(n *node) {
					if _, err := n.Has(ctx, &wire.HasRequest{}, grpc.WaitForReady(true)); err == nil {
						answers <- n
					}
				}(nodes[0])
			}
			more = time.After(minHedgeDelay)
		case n := <-answers:
			before := v.serving.domains(heard)
			if answered = append(answered, n); v.serving.domains(heard) == before {
				answered = answered[:len(answered)-1] // its zone has answered
			}
		case <-ctx.Done():
			return fmt.Errorf("%w: %d of %d cache nodes answer", content.ErrUnavailable, len(answered), len(v.serving.nodes))
		}
	}
	c.quickest.Store(&answered)
	return nil
}

// List reads on in a node's log, and gives up after a lull of patience. Only a cache node may call it.
func (c *Client) List(ctx context.Context, name string, request *wire.ListRequest, patience time.Duration) (*wire.ListResponse, error) {
	n := c.named(name)
	if n == nil {
		return nil, errOutdated
	}
	ctx, cancel := n.whileMoving(ctx, patience)
	defer cancel()
	return wire.NewCachePeerClient(n.connection).List(ctx, request)
}

// ExchangeClaims tells all nodes the name of the caller's claim in the bucket, and returns those of the nodes that
// answer and are sure of their bucket. Only a cache node may call it.
func (c *Client) ExchangeClaims(ctx context.Context, own string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, censusTime)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	claims := map[string]string{}
	for _, n := range c.latest.Load().all.nodes {
		calls.Go(func() {
			response, err := wire.NewCachePeerClient(n.connection).Locate(ctx, &wire.LocateRequest{Claim: own})
			if err == nil && !IsUnsure(response) {
				mu.Lock()
				defer mu.Unlock()
				claims[n.name] = response.GetClaim()
			}
		})
	}
	calls.Wait()
	return claims
}

// IsUnsure reports whether a node has yet to learn that its bucket is the cluster's.
func IsUnsure(place *wire.LocateResponse) bool {
	return place.GetAnchor() != "" && place.GetClaim() == ""
}

func (c *Client) named(name string) *node {
	nodes := c.latest.Load().all.nodes
	if i := slices.IndexFunc(nodes, func(n *node) bool { return n.name == name }); i >= 0 {
		return nodes[i]
	}
	return nil
}

// Owned returns the sizes of those blobs that a node owns under a revision of the list, and durably holds with
// these stamps or later ones. It returns nil if the node does not answer.
func (c *Client) Owned(ctx context.Context, name string, revision uint64, blobs []content.Stamp) []int64 {
	n := c.named(name)
	if n == nil {
		return nil
	}
	ctx, cancel := n.whileMoving(ctx, censusTime)
	defer cancel()
	digests, periods := wire.PackStamps(blobs)
	response, _ := n.Has(ctx, &wire.HasRequest{Digests: digests, Stamps: periods, OwnedUnder: &revision})
	return response.GetSizes()
}

// Census asks every node once, and returns which durably hold each blob with its stamp
// or a later one, and whether all answered. With nil stamps, any copy counts that can be read.
func (c *Client) Census(
	ctx context.Context, refs []content.Ref, stamps content.StampSet,
) (holders []placement.Holders, complete bool) {
	digests, periods := wire.PackStamps(stamps.Of(refs))
	if stamps == nil {
		periods = nil
	}
	all := c.latest.Load().all
	answers := make([][]int64, len(all.nodes))
	var calls sync.WaitGroup
	for i, n := range all.nodes {
		calls.Go(func() {
			ctx, cancel := n.whileMoving(ctx, censusTime)
			defer cancel()
			response, _ := n.Has(ctx, &wire.HasRequest{Digests: digests, Stamps: periods})
			answers[i] = response.GetSizes()
		})
	}
	calls.Wait()
	holders, complete = make([]placement.Holders, len(refs)), true
	for node, sizes := range answers {
		if len(sizes) != len(refs) {
			complete = false
			continue
		}
		for i, size := range sizes {
			if size == refs[i].Size {
				holders[i].Add(all.listed[node].Zone)
			}
		}
	}
	return holders, complete
}
