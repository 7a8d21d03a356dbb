package gateway

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/content/spool"
)

// A budget bounds the bytes of blobs that a gateway holds for its clients. Past it, uploads are not read, and
// downloads take turns. See journal/bytes-in-flight.md.
//
// gRPC reads all that arrives, up to a window for each call, whether or not the call takes it. So a call that is not
// waiting for its client counts as a whole window, and while too much is counted, the connections of such calls are not
// read. None of those calls needs its connection to get on, so that always ends.
type budget struct {
	incoming atomic.Int64
	mu       sync.Mutex
	eased    sync.Cond // incoming or a connection's part has fallen, or a connection has closed

	outgoing *semaphore.Weighted
	waiting  atomic.Int64 // downloads, for outgoing
	unsent   *inflight.Budget
}

const (
	maxIncomingBytes = 96 << 20
	maxOutgoingBytes = 128 << 20
	// A connection that holds no more than lightBytes is always read, so others' uploads do not hold up its small calls.
	lightBytes = 1 << 20
)

func newBudget() *budget {
	b := &budget{outgoing: semaphore.NewWeighted(maxOutgoingBytes), unsent: inflight.New(maxUnsentBytes, 1, 0)}
	b.eased.L = &b.mu
	return b
}

func (b *budget) wake() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.eased.Broadcast()
}

// A meteredConn is a client's connection. It stands for its own address, which is how a call finds it.
type meteredConn struct {
	net.Conn
	unsent  *inflight.Account
	budget  *budget
	held    atomic.Int64
	written atomic.Int64
	closed  atomic.Bool
}

type meteredAddr struct {
	net.Addr
	conn *meteredConn
}

func (c *meteredConn) RemoteAddr() net.Addr { return meteredAddr{c.Conn.RemoteAddr(), c} }

func (c *meteredConn) mustWait() bool {
	return c.held.Load() > lightBytes && c.budget.incoming.Load() > maxIncomingBytes && !c.closed.Load()
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	if b := c.budget; c.mustWait() {
		b.mu.Lock()
		for c.mustWait() {
			b.eased.Wait()
		}
		b.mu.Unlock()
	}
	return c.Conn.Read(buffer)
}

func (c *meteredConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	c.written.Add(int64(n))
	return n, err
}

func (c *meteredConn) Close() error {
	c.closed.Store(true)
	c.budget.wake()
	c.unsent.Close()
	return c.Conn.Close()
}

// A holding is what one call counts for.
type holding struct {
	conn  *meteredConn
	bytes int64
}

func holdingOf(ctx context.Context) *holding {
	caller, _ := peer.FromContext(ctx)
	address, _ := caller.Addr.(meteredAddr)
	return &holding{conn: address.conn}
}

func (h *holding) set(bytes int64) {
	change, b := bytes-h.bytes, h.conn.budget
	h.bytes = bytes
	h.conn.held.Add(change)
	if before := b.incoming.Add(change) - change; change < 0 && before > maxIncomingBytes {
		b.wake()
	}
}

// A meteredUpload counts for nothing while it waits for its client. After its last message, it counts for what its
// spool has in memory.
type meteredUpload struct {
	grpc.ServerStream
	held     *holding
	received int64
}

func (u *meteredUpload) RecvMsg(message any) error {
	u.held.set(0)
	if err := u.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	carrier, _ := message.(*chunk.Carrier)
	request, _ := carrier.Message.(*bytestream.WriteRequest)
	if u.received += int64(len(carrier.Data)); request.GetFinishWrite() {
		u.held.set(min(u.received, spool.MemoryBytes))
	} else {
		u.held.set(streamWindow)
	}
	return nil
}
