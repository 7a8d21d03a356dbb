package node

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A caller is one connection's calls.
type caller struct {
	gone chan struct{} // closed once the connection has ended

	inTransit int64 // bytes of its small writes; the transit's lock guards it

	mu    sync.Mutex
	calls map[*storage.Progress]bool
}

type callerKey struct{}

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// callers is the gRPC stats.Handler that gives each connection its caller.
type callers struct{}

func (callers) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, callerKey{},
		&caller{gone: make(chan struct{}), calls: map[*storage.Progress]bool{}})
}

func (callers) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		close(callerOf(ctx).gone)
	}
}

func (callers) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (callers) HandleRPC(context.Context, stats.RPCStats)                       {}

// watchCalls must come after boundUnsent: a read that waits for room waits for the link.
func watchCalls() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.StatsHandler(callers{}),
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			ctx, end := watch(ctx)
			defer end()
			return handler(ctx, request)
		}),
	}
}

// watch gives a call a storage.Progress, for its caller's pulse.
func watch(ctx context.Context) (_ context.Context, end func()) {
	c := callerOf(ctx)
	ctx, progress := storage.WithProgress(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls[progress] = true
	return ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.calls, progress)
	}
}

func (c *caller) stalled() (longest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for progress := range c.calls {
		longest = max(longest, progress.Stalled())
	}
	return longest
}

// Pulse implements wire.CacheServer.
func (*node) Pulse(stream grpc.BidiStreamingServer[wire.PulseRequest, wire.PulseResponse]) error {
	go func() { // it ends with the call
		for err := error(nil); err == nil; {
			_, err = stream.Recv()
		}
	}()
	for c, account := callerOf(stream.Context()), inflight.AccountOf(stream.Context()); ; {
		response := &wire.PulseResponse{
			Stalled:    c.stalled().Microseconds(),
			TryWriting: account.NeedsTrial(inflight.In), TryReading: account.NeedsTrial(inflight.Out),
		}
		if err := stream.Send(response); err != nil || !sleep(stream.Context(), chunk.PulseInterval) {
			return err
		}
	}
}
