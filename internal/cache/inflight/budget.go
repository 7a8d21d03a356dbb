// Package inflight is a server's one budget for the bytes that are on their way to and from its callers.
//
// gRPC queues an answer without limit and lets its handler return, so a call waits for room before it makes its answer.
//
// Invariants:
//   - Each direction may have two thirds of the budget, so neither can shut the other out.
//   - An answer is begun only while its connection holds less than a share of the room that is still free. So each
//     stalled reader gets less than the last, and one that holds nothing waits only when all is taken.
//   - The answers that are being made or sent exceed their room by less than one answer.
//   - Room comes back when gRPC frees the answer, and in the two cases where it drops one
//     unfreed: the connection ends, or the call is cancelled just as the answer is queued.
package inflight

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"
)

// A Budget can be a gRPC stats.Handler, and so learn of connections and of queued answers. That costs every call some
// microseconds. A server may instead keep an Account for each connection, and release an answer whose call has ended
// by the time that it is queued.
type Budget struct {
	eachWay, share int64

	mu                 sync.Mutex
	incoming, outgoing int64
	waiting            []*claim // oldest first, and at most one answer for each account
}

// An Account is one connection's answers.
type Account struct {
	budget *Budget
	turn   chan struct{} // held by its call that is first in line
	held   int64
	closed bool
}

type claim struct {
	*Account // nil for incoming bytes
	bytes    int64
	granted  chan struct{}
}

type accountKey struct{}

// New returns a budget of one and a half times eachWay. A connection's answers may take one part in share of what is
// free.
func New(eachWay, share int64) *Budget { return &Budget{eachWay: eachWay, share: share} }

func (b *Budget) free(used int64) int64 {
	return min(b.eachWay-used, b.eachWay*3/2-b.incoming-b.outgoing)
}

// Admit takes room for incoming bytes that cannot wait, if fits says so of the room that is free. Free gives it back.
func (b *Budget) Admit(bytes int64, fits func(free int64) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !fits(b.free(b.incoming)) {
		return false
	}
	b.incoming += bytes
	return true
}

// Free follows Admit.
func (b *Budget) Free(bytes int64) { b.change(func() { b.incoming -= bytes }) }

// Receive waits for room for incoming bytes. It leaves a quarter of eachWay to those that cannot wait.
func (b *Budget) Receive(ctx context.Context, bytes int64) (release func(), err error) {
	return b.await(ctx, &claim{bytes: bytes, granted: make(chan struct{})})
}

// Send is that of the call's Account, for a server whose stats.Handler the budget is.
func (*Budget) Send(ctx context.Context, bytes int64) (release func(), err error) {
	return ctx.Value(accountKey{}).(*Account).Send(ctx, bytes)
}

// Open returns the Account of a new connection.
func (b *Budget) Open() *Account { return &Account{budget: b, turn: make(chan struct{}, 1)} }

// Close takes back all that a connection held. It may be called more than once.
func (a *Account) Close() {
	a.budget.change(func() { a.closed, a.held, a.budget.outgoing = true, 0, a.budget.outgoing-a.held })
}

// Send waits until the connection may hold that many more bytes of answers. release may be called more than once.
func (a *Account) Send(ctx context.Context, bytes int64) (release func(), err error) {
	c := &claim{a, bytes, make(chan struct{})}
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return a.budget.await(ctx, c)
}

func (b *Budget) await(ctx context.Context, c *claim) (release func(), err error) {
	b.change(func() { b.waiting = append(b.waiting, c) })
	release = sync.OnceFunc(func() { b.change(func() { b.withdraw(c) }) })
	select {
	case <-c.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

func (b *Budget) withdraw(c *claim) {
	select {
	case <-c.granted:
		if c.Account == nil {
			b.incoming -= c.bytes
		} else if !c.closed {
			c.held, b.outgoing = c.held-c.bytes, b.outgoing-c.bytes
		}
	default:
		b.waiting = slices.DeleteFunc(b.waiting, func(other *claim) bool { return other == c })
	}
}

// change edits the budget, and then grants the claims that fit.
func (b *Budget) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	b.waiting = slices.DeleteFunc(b.waiting, func(c *claim) bool {
		switch {
		case c.Account == nil && c.bytes+b.eachWay/4 <= b.free(b.incoming):
			b.incoming += c.bytes
		case c.Account != nil && !c.closed && c.held*b.share < b.free(b.outgoing):
			c.held, b.outgoing = c.held+c.bytes, b.outgoing+c.bytes
		default:
			return false
		}
		close(c.granted)
		return true
	})
}

// TagConn implements stats.Handler.
func (b *Budget) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, accountKey{}, b.Open())
}

// HandleConn implements stats.Handler.
func (*Budget) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		ctx.Value(accountKey{}).(*Account).Close()
	}
}

// TagRPC implements stats.Handler.
func (*Budget) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

// HandleRPC implements stats.Handler.
func (*Budget) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if queued, ok := event.(*stats.OutPayload); ok {
		if answer, held := queued.Payload.(Held); held && ctx.Err() != nil {
			answer.Release()
		}
	}
}

// Held is a message that has room in a Budget. The server's codec must end its bytes with a buffer from Last.
type Held struct {
	Message any
	Release func() // may be called more than once
}

// pooledBytes is a capacity at which gRPC hands a buffer back to its pool. It never does with a tiny one.
const pooledBytes = 2 << 10

// Last returns a buffer of about that size for fill to append the message's last bytes to. gRPC frees it when it has
// sent the others, or has dropped them.
func (h Held) Last(size int, fill func([]byte) []byte) mem.Buffer {
	buffer := mem.DefaultBufferPool().Get(max(size, pooledBytes))
	*buffer = fill((*buffer)[:0])
	return mem.NewBuffer(buffer, onFree{do: h.Release})
}

// onFree is the pool of one buffer.
type onFree struct {
	mem.NopBufferPool
	do func()
}

func (p onFree) Put(buffer *[]byte) {
	mem.DefaultBufferPool().Put(buffer)
	p.do()
}
