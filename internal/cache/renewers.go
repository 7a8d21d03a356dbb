package cache

import (
	"context"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// renewerRest is how long a node that has failed to renew blobs is not asked to.
const renewerRest = 30 * time.Second

// Renewer names the node that should copy a blob into a bucket's present period: the first in line that has not lately failed to.
func (c *Client) Renewer(digest content.Digest) string {
	serving := c.latest.Load().serving
	for _, i := range serving.table.AppendOrder(nil, digest) {
		if failed := serving.nodes[i].failedToRenew.Load(); failed == nil || time.Since(*failed) > renewerRest {
			return serving.nodes[i].name
		}
	}
	return ""
}

// AskToRenew has a node stamp blobs, and returns once it has, or has failed. Only a cache node may call it.
func (c *Client) AskToRenew(ctx context.Context, name string, digests []content.Digest) {
	n := c.named(name)
	if n == nil {
		return
	}
	moving, cancel := n.whileMoving(ctx, censusTime)
	defer cancel()
	request := &wire.HasRequest{
		Digests: wire.PackDigests(digests), Receipt: true, Backdate: uint32(content.TermsOf(ctx).Backdate),
	}
	if _, err := n.Has(moving, request); err != nil && ctx.Err() == nil {
		n.failedToRenew.Store(new(time.Now()))
	}
}
