package rpc

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// tlsRecordBytes is the most that one record of TLS holds.
const tlsRecordBytes = 16 << 10

// A gatherer lies below TLS, which would make a system call, a packet and a wake-up of the reader for each record.
// Bytes leave in the order in which it got them, also if TLS writes of its own accord meanwhile.
type gatherer struct {
	net.Conn
	mu      sync.Mutex
	records *[]byte // nil unless it gathers
}

func (g *gatherer) Write(data []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.records == nil {
		return g.Conn.Write(data)
	}
	*g.records = append(*g.records, data...)
	return len(data), nil
}

// A gatheredConn is TLS over a gatherer. One Write may run at a time.
type gatheredConn struct {
	net.Conn
	below   *gatherer
	writing atomic.Bool
}

func (c *gatheredConn) Write(data []byte) (int, error) {
	if len(data) <= tlsRecordBytes {
		return c.Conn.Write(data)
	}
	c.writing.Store(true)
	defer c.writing.Store(false)
	g, records := c.below, mem.DefaultBufferPool().Get(len(data)+len(data)/16)
	defer mem.DefaultBufferPool().Put(records)
	g.mu.Lock()
	g.records, *records = records, (*records)[:0]
	g.mu.Unlock()
	n, err := c.Conn.Write(data)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.records = nil
	_, sending := g.Conn.Write(*records)
	return n, cmp.Or(err, sending)
}

// Close, like that of TLS, does not wait to take leave behind a Write.
func (c *gatheredConn) Close() error {
	if c.writing.Load() {
		return c.below.Close()
	}
	return c.Conn.Close()
}
