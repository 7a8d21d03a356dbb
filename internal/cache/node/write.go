package node

import (
	"context"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/node/additions"
	"github.com/quarrylabs/quarry/internal/cache/shares"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A writeRequest is that of small blobs, or the first message of a large one.
type writeRequest interface {
	GetUser() []byte
	GetBackdate() uint32
	GetRefusable() bool
}

// chargeFor begins the charge of a write, and returns the present period too.
func (n *node) chargeFor(ctx context.Context, request writeRequest) (*charge, content.Period) {
	period, stamp := n.stampFor(request.GetBackdate())
	c := &charge{accounts: n.accounts, stamp: stamp}
	c.judge, c.judgeRest = (*shares.Usage).ForAcceptedBuild, (*shares.Usage).ForAcceptedBuild
	if request.GetRefusable() {
		c.judge, c.judgeRest = (*shares.Usage).ForNewBuild, (*shares.Usage).ForRestOfBlob
	}
	c.user = rpc.Caller(ctx).Payer(string(request.GetUser()))
	return c, period
}

// stampFor returns the present period, and the stamp for a caller who may have asked for an earlier one.
func (n *node) stampFor(backdate uint32) (period, stamp content.Period) {
	period, horizon := n.calendar()
	if backdate == 0 {
		return period, period
	}
	return period, min(max(content.Period(backdate), horizon), period)
}

// Write implements wire.CacheServer.
func (n *node) Write(ctx context.Context, request *wire.WriteRequest) (*wire.WriteResponse, error) {
	digests, ok := wire.UnpackDigests(request.GetDigests())
	if !ok || len(digests) != len(request.GetBlobs()) || !fitInBatch(request.GetSizes(), len(digests)) {
		return nil, errMalformed
	}
	if n.bucket != nil && !request.GetOnce() {
		return nil, chunk.ErrWriteOnce
	}
	if err := n.awaitRecording(ctx); err != nil {
		return nil, err
	}
	if len(digests) == 0 {
		if err := n.blobs.Ready(); err != nil {
			return nil, toStatus(err)
		}
	}
	charge, period := n.chargeFor(ctx, request)
	blobs := make([]storage.Blob, len(digests))
	for i, data := range request.GetBlobs() {
		blobs[i] = storage.Blob{Digest: digests[i], Data: data, Stamp: charge.stamp}
	}
	for i, size := range request.GetSizes() {
		blobs[i].Size = int(size)
	}
	for _, blob := range blobs {
		if n.store == nil || !n.store.Has(content.Ref{Digest: blob.Digest, Size: int64(blob.Length())}) {
			charge.begin(blob.Digest, int64(len(blob.Data)))
		}
	}
	added := additions.Sum(charge.blobs)
	if added == 0 { // so a build that stores nothing new is never refused
		charge.judge = nil
	}
	err := charge.add(added, func() error { return n.blobs.Write(ctx, blobs, priorityOf(request.GetBulk())) })
	if charge.end(err) != nil {
		return nil, toStatus(err)
	}
	return n.receipt(period), nil
}

// fitInBatch reports whether those can be the sizes of a write's blobs. It bounds the work of unpacking them.
func fitInBatch(sizes []int64, blobs int) bool {
	var total int64
	for _, size := range sizes {
		if total += size; size <= 0 || chunk.Large(size) || total > MaxRequestBytes {
			return false
		}
	}
	return len(sizes) == 0 || len(sizes) == blobs
}

func priorityOf(bulk bool) storage.Priority {
	if bulk {
		return storage.Bulk
	}
	return storage.Foreground
}
