package node

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxRequestBytes bounds one message to a cache node.
	MaxRequestBytes = 8 << 20
	// MaxTransitBytes bounds the announced sizes of the small writes that a node has begun to receive.
	MaxTransitBytes = 1 << 30
)

// A transit is the room for small writes that are on their way.
type transit struct {
	mu   sync.Mutex
	used int64
}

// boundTransit turns writes away at their header: by the time of a handler or
// an interceptor, gRPC has the whole message in memory. Clients try again.
func boundTransit() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.InTapHandle(new(transit).admit), grpc.MaxRecvMsgSize(MaxRequestBytes)}
}

func (t *transit) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	if call.FullMethodName != wire.Cache_Write_FullMethodName {
		return ctx, nil
	}
	c, size := callerOf(ctx), min(chunk.Announced(call.Header), MaxRequestBytes)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.used+size > transitLimit(size, c.inTransit) {
		return ctx, chunk.ErrTransitFull
	}
	t.used, c.inTransit = t.used+size, c.inTransit+size
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.used, c.inTransit = t.used-size, c.inTransit-size
	})
	return ctx, nil
}

// transitLimit is how far a write may fill the room, if its connection holds so much already. Slow uploaders
// refill at once what they free, so they must leave some for each other connection, and the last for others' writes of a few files.
func transitLimit(size, held int64) int64 {
	switch {
	case size <= chunk.UnannouncedBytes && held < MaxTransitBytes/2:
		return MaxTransitBytes
	case held == 0:
		return MaxTransitBytes * 7 / 8
	}
	return MaxTransitBytes / 2
}
