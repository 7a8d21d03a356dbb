package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/wire"
)

// When every builder wants the same blob, the answers share one copy of each chunk, from the disk to the socket.
// And its owners send all but the first readers to other nodes, each of which fetches the chunk once for many.
const (
	minSharedBytes = 128 << 10
	maxSharedBytes = 64 << 20
	sharedTime     = time.Second
	// popularReads is how many readers an owner serves in that time before it refers them on.
	popularReads = 16
	// minReferringNodes leaves enough others to be worth the detour.
	minReferringNodes = 2 * placement.Owners
)

type chunkName struct {
	content.Ref
	index int64
}

type sharedChunk struct {
	data  []byte
	reads atomic.Int64
}

type sharedChunks = otter.Cache[chunkName, *sharedChunk]

func newSharedChunks() *sharedChunks {
	return otter.Must(&otter.Options[chunkName, *sharedChunk]{
		MaximumWeight:    maxSharedBytes,
		Weigher:          func(_ chunkName, c *sharedChunk) uint32 { return uint32(cap(c.data)) },
		ExpiryCalculator: otter.ExpiryWriting[chunkName, *sharedChunk](sharedTime),
	})
}

// share returns a chunk, which it reads only if no other call has just done so. It returns nil if read finds none.
func share(ctx context.Context, chunks *sharedChunks, name chunkName, read func() ([]byte, error)) *sharedChunk {
	shared, _ := chunks.Get(ctx, name, otter.LoaderFunc[chunkName, *sharedChunk](func(context.Context, chunkName) (*sharedChunk, error) {
		if data, err := read(); err == nil && data != nil {
			return &sharedChunk{data: data}, nil
		}
		return nil, otter.ErrNotFound
	}))
	return shared
}

// readShared answers a read of one big chunk, or returns nil. It never says no: another call's miss proves nothing now.
func (n *node) readShared(ctx context.Context, ref content.Ref, request *wire.ReadRequest) *wire.ReadResponse {
	name := chunkName{ref, request.GetChunk()}
	if n.store == nil || chunk.Length(ref.Size, name.index) < minSharedBytes {
		return nil
	}
	shared := share(ctx, n.held, name, func() ([]byte, error) {
		reader := n.store.NewReader()
		defer reader.Close()
		return reader.Chunk(ref, name.index)
	})
	if shared == nil && request.GetReferred() {
		shared = share(ctx, n.relayed, name, func() ([]byte, error) {
			chunks, err := n.cache.Chunks(ctx, []content.Ref{ref}, name.index)
			return chunks[0], err
		})
	}
	switch {
	case shared == nil:
		return nil
	case request.GetMayRefer() && shared.reads.Add(1) > popularReads && len(n.roster.Members().Caches) >= minReferringNodes:
		return &wire.ReadResponse{Refers: true}
	}
	return &wire.ReadResponse{Chunks: [][]byte{shared.data}}
}
