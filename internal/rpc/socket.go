package rpc

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
)

// TLS makes a system call for each record of 16 KiB, and those calls bound a
// connection's speed. The types here put many records into one.
const (
	recordBytes      = 16 << 10
	writeBufferBytes = 240 << 10
	readBufferBytes  = 64 << 10
)

type bulkTLS struct {
	credentials.TransportCredentials
}

func newBulkTLS(config *tls.Config) bulkTLS { return bulkTLS{credentials.NewTLS(config)} }

func (b bulkTLS) Clone() credentials.TransportCredentials {
	return bulkTLS{b.TransportCredentials.Clone()}
}

func (b bulkTLS) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s := newSocket(raw)
	return s.under(b.TransportCredentials.ClientHandshake(ctx, authority, s))
}

func (b bulkTLS) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	s := newSocket(raw)
	return s.under(b.TransportCredentials.ServerHandshake(s))
}

// A socket lies under TLS.
type socket struct {
	net.Conn
	reader *bufio.Reader

	mu      sync.Mutex // TLS also writes while it reads
	records *[]byte    // gathered, or nil to write at once
}

func newSocket(raw net.Conn) *socket {
	return &socket{Conn: raw, reader: bufio.NewReaderSize(raw, readBufferBytes)}
}

func (s *socket) under(secure net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	return bulkConn{secure, s}, info, nil
}

func (s *socket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *socket) Write(record []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records == nil {
		return s.Conn.Write(record)
	}
	*s.records = append(*s.records, record...)
	return len(record), nil
}

func (s *socket) gather(room int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = buffers.Get(room)
	*s.records = (*s.records)[:0]
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(*s.records)
	buffers.Put(s.records)
	s.records = nil
	return err
}

// A bulkConn lies over TLS. One goroutine at a time may write.
type bulkConn struct {
	net.Conn
	socket *socket
}

func (c bulkConn) Write(data []byte) (int, error) {
	if len(data) <= recordBytes {
		return c.Conn.Write(data)
	}
	c.socket.gather(len(data) + recordBytes)
	n, err := c.Conn.Write(data)
	return n, cmp.Or(err, c.socket.flush())
}

// Close leaves out the farewell of TLS, which would wait behind a write to a paused peer.
func (c bulkConn) Close() error { return c.socket.Close() }
