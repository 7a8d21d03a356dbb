// Package inflight is a server's one budget for the bytes that are on their way to and from its callers.
//
// gRPC queues an answer without limit and lets its handler return, so a call waits for room before it makes its answer.
//
// Invariants:
//   - Each direction may have two thirds of the budget, so neither can shut the other out.
//   - An answer is begun only while its connection holds less than a share of the room that is still free. So each
//     stalled reader gets less than the last, and one that holds nothing waits only when all is taken.
//   - The answers that are being made or sent exceed their room by less than one answer.
//   - A connection's second and later streams share half of the streams' room.
//   - Slow links can fill all that, and no transfer is ever thrown out. So each direction has a further, kept room for
//     connections that have just shown a quick link. What they hold there costs the others nothing.
//   - Room comes back when gRPC frees the answer, and in the two cases where it drops one
//     unfreed: the connection ends, or the call is cancelled just as the answer is queued.
package inflight

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"
)

// A Way is a direction, as the server sees it.
type Way int

// The two ways.
const (
	In Way = iota
	Out
)

// A Budget can be a gRPC stats.Handler, and so learn of connections and of queued answers. That costs every call some
// microseconds. A server may instead keep an Account for each connection, and release an answer whose call has ended
// by the time that it is queued.
type Budget struct {
	eachWay, share, keptEachWay int64

	mu      sync.Mutex
	ways    [2]room
	further int64    // bytes of streams that are not their connection's first
	waiting []*claim // oldest first, and at most one for each account and way
}

// A holding is bytes in the common room, and in the kept one.
type holding struct{ common, kept int64 }

type room struct {
	holding
	turnover
}

// An Account is one connection's part of a Budget.
type Account struct {
	budget    *Budget
	ways      [2]flow
	streaming bool // it has a first stream
	closed    bool
}

type flow struct {
	holding
	standing
	turn chan struct{} // held by its call that is first in line
}

type claim struct {
	*Account
	way     Way
	bytes   int64
	granted chan struct{} // nil for one that cannot wait

	holding
	first, further bool // for a stream in the common room
}

type accountKey struct{}

// New returns a budget of one and a half times eachWay, and keptEachWay more for the quick links of each direction.
// A connection's answers may take one part in share of what is free.
func New(eachWay, share, keptEachWay int64) *Budget {
	return &Budget{eachWay: eachWay, share: share, keptEachWay: keptEachWay}
}

func (b *Budget) free(way Way) int64 {
	return min(b.eachWay-b.ways[way].common, b.eachWay*3/2-b.ways[In].common-b.ways[Out].common)
}

// Open returns the Account of a new connection.
func (b *Budget) Open() *Account {
	return &Account{budget: b, ways: [2]flow{{turn: make(chan struct{}, 1)}, {turn: make(chan struct{}, 1)}}}
}

// AccountOf returns the Account of a call, at a server whose stats.Handler is a Budget.
func AccountOf(ctx context.Context) *Account { return ctx.Value(accountKey{}).(*Account) }

// Close takes back all of a connection's answers. It may be called more than once.
func (a *Account) Close() {
	a.budget.change(func() {
		a.closed = true
		a.add(Out, a.ways[Out].holding, -1)
	})
}

func (a *Account) add(way Way, bytes holding, sign int64) {
	for _, sum := range []*holding{&a.ways[way].holding, &a.budget.ways[way].holding} {
		sum.common, sum.kept = sum.common+sign*bytes.common, sum.kept+sign*bytes.kept
	}
}

// Admit takes room for incoming bytes that cannot wait: in the common room if fits says so of what is free there, or
// else in the kept one. It returns nil if there is none.
func (a *Account) Admit(bytes int64, fits func(free int64) bool) (release func()) {
	b, c := a.budget, &claim{Account: a, way: In, bytes: bytes}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !c.take(fits(b.free(In))) {
		a.ways[In].refused = time.Now()
		return nil
	}
	return func() { b.change(func() { a.add(In, c.holding, -1) }) }
}

// Receive waits for room for a stream. It leaves a quarter of eachWay to bytes that cannot wait.
func (a *Account) Receive(ctx context.Context, bytes int64) (release func(), err error) {
	return a.await(ctx, In, bytes)
}

// Send waits until the connection may hold that many more bytes of answers. release may be called more than once.
func (a *Account) Send(ctx context.Context, bytes int64) (release func(), err error) {
	return a.await(ctx, Out, bytes)
}

func (a *Account) await(ctx context.Context, way Way, bytes int64) (release func(), err error) {
	b, f := a.budget, &a.ways[way]
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c := &claim{Account: a, way: way, bytes: bytes, granted: make(chan struct{})}
	b.change(func() { b.waiting, f.asked = append(b.waiting, c), time.Now() })
	release = sync.OnceFunc(func() { b.change(c.withdraw) })
	select {
	case <-c.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// change edits the budget, and then grants the claims that fit.
func (b *Budget) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	b.waiting = slices.DeleteFunc(b.waiting, (*claim).grant)
}

func (c *claim) grant() bool {
	b := c.budget
	if c.way == Out && c.closed || !c.take(c.fitsCommon()) {
		return false
	}
	if c.way == In && c.common > 0 {
		if c.first, c.further, c.streaming = !c.streaming, c.streaming, true; c.further {
			b.further += c.bytes
		}
	}
	c.ways[c.way].asked = time.Time{}
	close(c.granted)
	return true
}

func (c *claim) fitsCommon() bool {
	b := c.budget
	if c.way == Out {
		return c.ways[Out].common*b.share < b.free(Out)
	}
	return c.bytes+b.eachWay/4 <= b.free(In) && (!c.streaming || b.further+c.bytes <= b.eachWay*3/8)
}

// take reports whether the claim has got room. It turns to the kept room only if the common one has none for it.
func (c *claim) take(fitsCommon bool) bool {
	switch {
	case fitsCommon:
		c.common = c.bytes
	case c.fitsKept():
		c.kept = c.bytes
	default:
		return false
	}
	c.add(c.way, c.holding, 1)
	return true
}

func (c *claim) withdraw() {
	b := c.budget
	select {
	case <-c.granted:
	default:
		c.ways[c.way].asked = time.Time{}
		b.waiting = slices.DeleteFunc(b.waiting, func(other *claim) bool { return other == c })
		return
	}
	if c.way == Out && c.closed {
		return
	}
	c.add(c.way, c.holding, -1)
	b.ways[c.way].turn(c.common)
	if c.streaming = c.streaming && !c.first; c.further {
		b.further -= c.bytes
	}
}

// TagConn implements stats.Handler.
func (b *Budget) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, accountKey{}, b.Open())
}

// HandleConn implements stats.Handler.
func (*Budget) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		AccountOf(ctx).Close()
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
