package node

import (
	"context"
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
)

// ask puts a question to the store. To stamp a blob in a bucket is to copy it, and all its owners get the question at
// once. So the others ask one of them for that, and then look for its copy. If they find none, they make it themselves.
// A peer's question is never passed on, so two nodes with different lists cannot pass one back and forth.
func (n *node) ask(ctx context.Context, question storage.Question) ([]int64, error) {
	if n.bucket == nil || !question.Keep || rpc.Caller(ctx).Role == trust.RoleCache {
		return n.blobs.Ask(ctx, question)
	}
	question.Leaves = func(digest content.Digest) bool { return n.cache.Renewer(digest) != n.name }
	sizes, err := n.blobs.Ask(ctx, question)
	if err != nil {
		return nil, err
	}
	rest := storage.Question{Keep: true, Uploading: question.Uploading}
	shares := map[string][]content.Digest{}
	for i, blob := range question.Blobs {
		if sizes[i] == storage.Left {
			renewer := n.cache.Renewer(blob.Digest)
			rest.Blobs, shares[renewer] = append(rest.Blobs, blob), append(shares[renewer], blob.Digest)
		}
	}
	if len(shares) == 0 {
		return sizes, nil
	}
	var calls sync.WaitGroup
	for renewer, digests := range shares {
		calls.Go(func() { n.cache.AskToRenew(content.Backdated(ctx, rest.Blobs[0].Period), renewer, digests) })
	}
	storage.ProgressOf(ctx).AwaitCaller() // those calls end at a lull of their own
	calls.Wait()
	storage.ProgressOf(ctx).Note()
	found, err := n.blobs.Ask(ctx, rest)
	if err != nil {
		return nil, err
	}
	for i := range sizes {
		if sizes[i] == storage.Left {
			sizes[i], found = found[0], found[1:]
		}
	}
	return sizes, nil
}
