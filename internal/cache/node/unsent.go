package node

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// gRPC queues an answer without limit and lets its handler return, so reads wait for room before they touch the disk.
//
// Invariants:
//   - A read starts only while its connection holds less than a share of the room that is
//     still free. So each stalled reader gets less than the last, and one that holds nothing
//     waits only when all is taken.
//   - The answers that are being read or sent exceed the room by less than one read.
//   - Room comes back when gRPC frees the answer, and in the two cases where it drops one
//     unfreed: the connection ends, or the call is cancelled just as the answer is queued.
const (
	// MaxReadBytes bounds the answer to one Read.
	MaxReadBytes = 32 << 20
	// MaxUnsentBytes is the room for answers to reads that have not yet left a node.
	MaxUnsentBytes = 1 << 30

	connectionShare = 16
	// An answer of up to uncountedBytes costs about as much as a call that waits.
	uncountedBytes = 32 << 10
)

// A sendRoom is a gRPC stats.Handler, which is how it learns of connections and of queued answers.
type sendRoom struct {
	mu      sync.Mutex
	free    int64
	waiting []*claim // oldest first, and at most one for each account
}

// An account is one connection's use of a sendRoom.
type account struct {
	turn   chan struct{} // held by its read that is first in line
	held   int64
	closed bool
}

type claim struct {
	*account
	bytes   int64
	granted chan struct{}
}

type accountKey struct{}

// A heldAnswer is an answer for sharingCodec, which sees to it that release is called.
type heldAnswer struct {
	*wire.ReadResponse
	release func() // may be called more than once
}

func boundUnsent(bytes int64) []grpc.ServerOption {
	room := &sendRoom{free: bytes}
	return []grpc.ServerOption{grpc.StatsHandler(room), grpc.ChainUnaryInterceptor(room.intercept)}
}

func (r *sendRoom) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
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
	release, err := r.take(ctx, bytes)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	answer, err := handler(ctx, request)
	if err != nil {
		release()
		return nil, err
	}
	return heldAnswer{answer.(*wire.ReadResponse), release}, nil
}

// take waits until the call's connection may hold that many more bytes.
func (r *sendRoom) take(ctx context.Context, bytes int64) (release func(), err error) {
	c := &claim{ctx.Value(accountKey{}).(*account), bytes, make(chan struct{})}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.change(func() { r.waiting = append(r.waiting, c) })
	release = sync.OnceFunc(func() { r.change(func() { r.withdraw(c) }) })
	select {
	case <-c.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

func (r *sendRoom) withdraw(c *claim) {
	select {
	case <-c.granted:
		if !c.closed {
			c.held, r.free = c.held-c.bytes, r.free+c.bytes
		}
	default:
		r.waiting = slices.DeleteFunc(r.waiting, func(other *claim) bool { return other == c })
	}
}

// change edits the room, and then grants the claims that fit.
func (r *sendRoom) change(edit func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit()
	r.waiting = slices.DeleteFunc(r.waiting, func(c *claim) bool {
		if c.closed || c.held*connectionShare >= r.free {
			return false
		}
		c.held, r.free = c.held+c.bytes, r.free-c.bytes
		close(c.granted)
		return true
	})
}

func (*sendRoom) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, accountKey{}, &account{turn: make(chan struct{}, 1)})
}

func (r *sendRoom) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		a := ctx.Value(accountKey{}).(*account)
		r.change(func() { a.closed, r.free = true, r.free+a.held })
	}
}

func (*sendRoom) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (*sendRoom) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if queued, ok := event.(*stats.OutPayload); ok {
		if answer, held := queued.Payload.(heldAnswer); held && ctx.Err() != nil {
			answer.release()
		}
	}
}
