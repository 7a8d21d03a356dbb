package cache

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// farRoundTrip is the least at which a reader has a node walk a tree for it. Nearer, that saves less than it risks,
// since no other node stands in for a slow one. No busy node in the same room seems that far.
const farRoundTrip = 40 * time.Millisecond

// gather delivers what one far node finds of some directories and those below them, and returns the rest of refs.
// The node has no say: each directory is named by its own bytes, and whatever is left out is fetched as usual.
func (c *Client) gather(
	ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error,
) ([]content.Ref, error) {
	nodes := c.latest.Load().serving.nearest(c.roster.Zone())
	n := nodes[rand.IntN(len(nodes))]
	if n.suspect.Load() || n.connection.RoundTrip() < c.far {
		return refs, nil
	}
	ctx, cancel := n.whileMoving(ctx, relayPatience)
	defer cancel()
	digests, sizes := wire.PackRefs(refs[:min(len(refs), readBlobs)])
	response, _ := n.Read(ctx, &wire.ReadRequest{Digests: digests, Sizes: sizes, Below: true})
	delivered := map[content.Ref]bool{}
	for _, data := range response.GetChunks() {
		ref := content.RefOf(data)
		if _, err := content.DecodeDirectory(data); err != nil || delivered[ref] {
			continue
		}
		if err := receive(ref, data); err != nil {
			return nil, err
		}
		delivered[ref] = true
	}
	return slices.DeleteFunc(slices.Clone(refs), func(ref content.Ref) bool { return delivered[ref] }), nil
}

// TakeAsFar has the client behave as if every node were far away, for tests. Call it before any read.
func (c *Client) TakeAsFar() { c.far = 0 }
