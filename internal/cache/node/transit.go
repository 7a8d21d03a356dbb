package node

import (
	"context"

	"golang.org/x/sync/semaphore"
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

// boundTransit turns writes away at their header: by the time of a handler or
// an interceptor, gRPC has the whole message in memory. Clients try again.
func boundTransit() []grpc.ServerOption {
	room := semaphore.NewWeighted(MaxTransitBytes)
	admit := func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if call.FullMethodName != wire.Cache_Write_FullMethodName {
			return ctx, nil
		}
		size := min(chunk.Announced(call.Header), MaxRequestBytes)
		if !room.TryAcquire(size) {
			return ctx, chunk.ErrTransitFull
		}
		context.AfterFunc(ctx, func() { room.Release(size) })
		return ctx, nil
	}
	return []grpc.ServerOption{grpc.InTapHandle(admit), grpc.MaxRecvMsgSize(MaxRequestBytes)}
}
