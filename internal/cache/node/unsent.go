package node

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// MaxReadBytes bounds the answer to one Read.
	MaxReadBytes = 32 << 20

	connectionShare = 16
	// An answer of up to uncountedBytes costs about as much as a call that waits.
	uncountedBytes = 32 << 10
)

// newBudget returns a node's one budget for small writes, streams of large blobs, and answers to reads.
func newBudget() *inflight.Budget { return inflight.New(MaxTransitBytes, connectionShare, KeptBytes) }

// boundUnsent has reads wait for room before they touch the disk.
func boundUnsent(budget *inflight.Budget) []grpc.ServerOption {
	return []grpc.ServerOption{grpc.StatsHandler(budget), grpc.ChainUnaryInterceptor(awaitSendRoom)}
}

func awaitSendRoom(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	read, ok := request.(*wire.ReadRequest)
	if !ok {
		return handler(ctx, request)
	}
	var bytes int64
	for _, size := range read.GetSizes() {
		bytes += int64(chunk.Length(size, read.GetChunk()))
	}
	if read.GetBelow() {
		bytes = max(bytes, maxGatheredBytes)
	}
	if bytes > MaxReadBytes {
		return nil, status.Errorf(codes.InvalidArgument, "one read may ask for %d bytes at most", MaxReadBytes)
	}
	if bytes <= uncountedBytes {
		return handler(ctx, request)
	}
	release, err := inflight.AccountOf(ctx).Send(ctx, bytes)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	answer, err := handler(ctx, request)
	if err != nil {
		release()
		return nil, err
	}
	return inflight.Held{Message: answer, Release: release}, nil
}
